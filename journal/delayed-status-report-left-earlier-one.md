# An ignored status report left the earlier one in force

**Found by** a model testing the [age limit of notices](delayed-notices-counted-as-current.md), which caused it.

**Symptom.** A degraded report waited 3.3 s in a paused agent. After its arrival, an unforced `daemon.mark_down` still passed and
left one complete copy.

**Cause.** The controller discarded the report, and kept the clean one that it should have replaced.

**Fix.** A report that is too old to count removes its sender's earlier statements that differ from it. Those PGs are unreported
until the next report, so guards refuse.

**Test.** `test_delayed_report_invalidates_only_the_report_that_it_contradicts` in `tests/integration/test_delayed_notices.py`.
