# A report of an earlier interval counted again

Found by a model testing the storage guards. The case of erasure shards was a lead from reading.

**Symptom.** A PG moved away and back within 15 s. Its first primary's old report counted again, and an unforced replace
erased the only copies of 300 objects. Likewise, two daemons that had swapped their shards still counted as complete.

**Cause.** The check compared a report with the current mapping and its sender's boot, and with nothing in between.

**Fix.** The controller retains 30 s of versions of placement. A check walks each affected PG back to its report's epoch,
and counts only the daemons that were acting throughout, for an erasure pool at one index. An erasure also walks the other
PGs, to find those that were on its daemons meanwhile. A report from before the oldest version does not count. The survey
calls no PG clean whose mapping it has seen change since the report.

| Rejected option | Why |
| --- | --- |
| Discard a report after any change of its PG | One new replica would block a stop that the other two make safe |
| Let a later report of another daemon supersede it | The interval in between may never be reported, and one daemon could void the reports of all PGs |
| Place every PG in every version | About 40 ms for each reweight of the reference map, by the survey's figures, even if nobody asks |

**Cost.** The history's memory on each member. An erasure that has no other risk takes one pass of the placement filter for
each change of a daemon since the reports. A move and its reversal between two surveys still show as clean in `/v1/usage`
until the next report; the guards do not rely on that.

**Tests.** `test_report_does_not_count_after_its_pg_has_left_and_returned` and
`test_erasure_shard_counts_only_at_the_index_at_which_it_was_reported` in `test_guard_copies.py`, and
`SurveyTest.PastPlacementsAreThoseOfEveryVersion`.
