# An empty member restarts its download when a sender of release 0.4 changes

Status: open. Found by a model testing catch-up in a mixed cluster.

An empty member lost its link for 4.5 s during a download from release 0.4. It logged `history_superseded`, moved its partial
store to `data/before-restore-TIME/` and downloaded 10 MB again, although there had been no restore. A crash of the sender has
the same effect. The download then completes, and no data is lost.

A sender of release 0.4 does not identify its history, so `SnapshotExchange::handle_chunk` counts each as another origin. That
check protects against a sender that has missed a restore. No fix was tried: it needs other evidence that two senders have the
same history.

The expected failure is `test_empty_member_continues_its_download_from_another_sender[old]`.
