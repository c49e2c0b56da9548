# CI runs its stages side by side

Status: current.

## Problem

CI took 44 minutes on 32 cores. pytest ran whole files on eight workers, which mostly waited, and every stage compiled and linted everything again.

## What each change gave

All figures are single runs on a machine of 32 cores that also built other checkouts.

| Change | Effect |
| --- | --- |
| 32 workers, and one test as the unit unless a module's fixture is shared | The suite of 0.5 took 6:08, without a failure and without the tests that need another release |
| The harness reads `/proc` | pgrep took 70 ms of CPU for each call, and ten calls for each cluster's exit |
| ccache with paths relative to the checkout | A fresh clone builds in 34 s instead of 209 s |
| A cache of clang-tidy's passes, by the hash of every input | A source takes about 25 s of CPU, so a cold run needs about ten minutes of the whole machine. An unchanged source costs nothing |
| A planted bug recompiles only the objects that read its file | 77 bugs are in CI, where none was |

A change to a widely included header or a `.proto` file still misses both caches. Such a run, or one on a new machine, takes over 25 minutes.

## What failed

- **A precompiled header** saved 20 to 40% of a file's compilation. It embeds absolute paths, so checkouts would share no cache. Not taken.
- **Shared clusters** were not built. A cluster starts in 1.4 s with 2.7 s of CPU, and tests that share one cannot be spread over the workers.
- **All workers in one session.** Linux's autogroup shares the CPUs among sessions, and each node has its own. All workers and compilers
  together got the share of one node, so the proxies and daemons that run in a test's threads stalled for seconds, and `nice` changed nothing.
  Tests of partitions and of pacing failed at a load of 200. Each worker now has its own session. With 24 workers, warm runs took 11:47 and 9:40, but the
  clusters still saturated the machine and exposed races in four tests. There are now 16, which has not been timed.
- **Relative paths broke the module's dependency files.** CMake resolved them against another directory, so every build linked the programs again,
  also while tests ran them.
- **A background stage ignores SIGINT**, and its children inherit that. The script restores the default.
- **Rare planted bugs** needed up to 2,400 seeds. Three now start at the seed that finds them, and continue from there if the simulation changes.
  Four run a unit test instead. The simulation found `recovery_adopts_only_the_chosen_prefix` at seed 2,395. It was stopped without finding
  `step_8_read_ignores_the_votes_of_followers` after about four minutes of CPU, and `snapshot_keeps_the_confirmation`, which seed 1,313 found in 0.5, after about one.
