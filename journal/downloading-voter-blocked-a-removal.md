# A voter that downloaded a snapshot blocked a removal

**Found by.** The model whose [check of stalled voters](stalled-voters-counted-as-responsive.md) caused it.

**Symptom.** A removal that needed such a voter got `would_lose_quorum`, even with `force`. Release 0.4 counts it as responsive.

**Cause.** The check required a synced entry, and that voter gets none until it has the snapshot.

**Fix.** A downloading member syncs its store twice a second, and reports in `MemberStatus` whether that works. It then counts
for removals and key denials. One of release 0.4 reports nothing, and counts only with `force`. Counting every member that needs
a snapshot was rejected, because a stalled disk makes its member need one.

**Cost.** Those syncs. As in 0.4, no write succeeds between such a removal and the end of the download.

**Test.** `RemovalDuringDownload` in `tests/simulation/scenarios/removal_during_catch_up_test.cc`. It has no voter of 0.4.
