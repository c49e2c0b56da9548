# A past map could end the application

**Found by** a model that read [past-map-trials.md](past-map-trials.md), which admitted it.

**How it showed.** With no free descriptor, `fetch_past_map` of an epoch with an injected abort ended the process with SIGABRT.

**Cause.** If `pipe2` or `fork` failed, the trial counted as passed.

**Fix.** A trial that cannot start fails the call with `unavailable`, and names the system call and its error.

The first version also failed it where a seccomp filter forbids `fork`. Such a daemon could then never peer, although 0.4 documents
that setup, so it still runs without a trial (`crash_guard_test.cc`).

**Cost.** Past maps from before a process's start fail while it lacks memory, processes or descriptors.

**What remains.** Epochs that the same code has indexed during the life of the process are not tried, although indexing computes no
placement. A crash in the placement of `fetch_past_intervals` there ends the process once.

Trying every visit of a map was built: `PastMaps::index_epochs` ignores `safe_epochs` for a request with `visit_map`, and the visit
of a checkpoint moves out of the constructor of `Reconstruction`. It contained an injected abort, and was undone. The example store
asks for intervals at least twice for each PG that peers, and each call then forks, at 50 to 150 ms for each GiB of the daemon.
`test_checker_detects_a_store_without_read_leases`, which needs peering to end within a map's freshness, failed after 240 s and then
did not end in 50 s, at a load average near 200. A build without the change took 36 s beside the second run. A fix needs one
long-lived child that follows the map.

**Tests.** In `test_subscriber_poison.py`: `test_a_past_map_fails_while_no_child_can_be_started`, and the expected failure
`test_the_placement_in_a_later_epoch_is_tried_in_a_child`.
