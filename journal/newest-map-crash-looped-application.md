# The newest map ended a direct subscriber at every start

Status: the crash loop is fixed for a client with a cache; the first crashes remain. Found by a model that read
`docs/poison.md` against the brief.

## Symptom

With a bug that only the library has, a record ended the application, and then each restart, until its repair.

## Cause

A direct connection indexes the newest map in the application's process. Only a cached map had a mark.

## Fix

The cache has the mark `indexing-newest` while a process indexes its first map from the cluster. A process that finds it
tries each newest map in a forked child until one passes, and meanwhile keeps its cached map with `index_failed`. As for
an agent, a record thus causes at most two crashes. Cost: one `mkdir` and one `rmdir` for each process. After a crash,
the event loop waits for the trials, for at most a fifth of its time.

A model testing the library found that the first version retried a failing `fork()` without end. After a mere SIGKILL, an
application without memory for a child never got a map again. The third trial without a result now counts as passed,
unless an earlier one of that process has crashed.

## What remains

The first two crashes, every crash without a cache or where `fork()` is forbidden or keeps failing, and a crash in
placement. None of these options was built:

| Option | Objection |
| --- | --- |
| A child for each epoch | [50 to 150 ms for each GiB](past-map-trials.md) of the application, at every delivery |
| One child that follows the map | A second copy of the map, and up to one of the application's memory. A program whose seccomp filter kills at `fork()` works today. It cannot place every PG in advance |
| Signal handlers that abandon the call | They would also resume after the application's own heap corruption, possibly with a lock of `malloc` held, and a storage daemon would go on writing |

## Test

`test_newest_map_does_not_end_a_restarted_application_again`, and the expected failure beside it, in
`tests/integration/test_library_crashes.py`. `TheNewestMapIsIndexedIfForkKeepsFailing` in
`tests/unit/client/crash_guard_test.cc`.

A model auditing the release saw the first fail without the trial, and the last without the limit of three inconclusive ones.
