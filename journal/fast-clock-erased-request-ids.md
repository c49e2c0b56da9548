# One fast clock erased the request ids of a majority

Found by a model testing the core. With three of five members running and one clock 40 days ahead, all three deleted their
archive of request ids, and the retry of an old grant readmitted a revoked client.

**Cause.** Trimming measured ages from the last result's timestamp, which is an upper bound of the
[cluster time](cluster-time.md). The hour of protection against floods had the same mistake.

**Fix.** Both also use the lower bound, `Retention::expiry_time_ms`. While it is unknown, no result ages.

**Test.** `HistoryTest.TimestampOfAFastClockAgesNoResult`.
