# An empty member restarts its download when a sender of release 0.4 changes

Status: fixed, except after a restore. Found by a model testing catch-up in a mixed cluster.

An empty member lost its link for 4.5 s during a download from release 0.4. It logged `history_superseded`, moved its partial
store to `data/before-restore-TIME/` and downloaded 10 MB again, although there had been no restore. A crash of the sender has
the same effect. The download then completes, and no data is lost.

A sender of release 0.4 does not identify its history, so `SnapshotExchange::handle_chunk` counted each as another origin. That
check protects against a sender that has [missed a restore](snapshot-mixed-two-histories.md).

A restore sets the round of the ballot to the Unix time in seconds, so a last entry with a round below 10^8 shows a history without
a restore. All such senders, of either release, now count as one origin. An upgraded member that 0.1 had restored no longer does.

**Still open.** The ballots of two restored histories may be arbitrarily close, so each restored sender of 0.4 remains its own origin.

The test is `test_empty_member_continues_its_download_from_another_sender`, whose case `restored` is an expected failure.

An independent model killed senders of both releases under load, and changed between the histories of up to two restores by 0.4
with each pair of releases. No download mixed two states or histories.
