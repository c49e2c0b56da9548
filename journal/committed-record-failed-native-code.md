# A record that failed native code was committed

**Found by** a model that read `docs/poison.md` against the brief.

**How it showed.** In the test build, a fence with `inject.epoch.stray_write` was `applied`, and ended every replica twice. With
`inject.index.abort` the members held the feed until an operator deleted the record, so every daemon turned stale. Other steps lost
snapshots, backups or the expiry of a fence. Nothing on the members ran the library's placement.

**Cause.** Only the module ran before a result was chosen. The canary and the quarantine act on committed records.

**Fix.** The executor runs the other processes' code on a command's writes before it reports the result
(`apps/clustermapd/write_check.cc`). A failure there is a fault of the worker, which result agreement already turns into the
rejection `sandbox_failure` once it has recurred on a new worker of a majority. No message or record changes, so members of 0.4
install the same outcomes. A timer on CPU time ends a loop: 0.5 s, plus 0.5 ms for each write and 1 µs for each byte.

| Option | Result |
| --- | --- |
| Index the whole speculative map in the executor | Finds bugs that need two records. But a bad record that is already committed would fail every command, its own deletion too, and each new executor would scan the map. [Built later](write-check-ignored-the-map.md) |
| Place a written pool on the real daemons | Takes milliseconds that no fuel limit counts, so a flood would delay fences. Built later, with a budget |
| A map of only the command's records, with placeholders | Chosen |

The first build failed every command: a new `RecordSet` calls `getrandom`, which the executor's seccomp filter now allows, with
`setitimer`.

**Cost.** It is on the commit path. CPU time of the executor in µs, one run each at a load average of 110:

| | 0.4 | Now |
| --- | --: | --: |
| One fence | 114 | 270 |
| Each of 1,000 fences in a batch | 6.4 | 12 |
| One new daemon | 201 | 477 |
| Each of 1,000 new daemons in a batch | 31 | 46 |

One executor runs all commands of a member, so the peak rate of single commands falls.

**What remained** until [the next fix](write-check-ignored-the-map.md). The check misses a bug that needs the records of several commands, a deletion or a process's state, and records
that no command wrote. The canary and the quarantine handle those as before. Their tests now use `unchecked.STEP.KIND`, which is the
same injected bug outside the workers. Code outside the steps has no quarantine. Of that code, the check now runs the
admission of each written client, daemon and agent, and the list of relays, at a cost that is linear in the writes.

Checking deletions was rejected: a bug that depends on a key would then forbid the deletion that repairs it.

**Tests.** `test_write_check.py`, of which 14 cases fail on 0.4 and one more failed before the check of admissions.
Three strict expected failures there show what remains, one of them a relay's crash loop outside the steps.

A model that did not write the change found the fault test's hold as strict with `unchecked`: the same abort reaches the
canary, under the same faults and checks.
