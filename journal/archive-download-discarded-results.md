# Members that together had every request id could not complete each other

Suspected by a model that tested the archive, and reproduced on stores by a model that fixed consensus.

**Symptom.** Two members with different gaps both lacked request ids for ever once their sender was gone, so they would have
accepted no write. A complete peer with a larger `retained_results` did not help either. No answer was wrong.

**Cause.** A receiver adopted its sender's trimming at once. It thereby dropped its own older results, and then needed the whole
archive of a peer that had trimmed at least as far.

**Fix.** A store's archive now always covers all that the store has trimmed. What a sender has trimmed remains a gap, which rows
from any peer fill. The last page of an archive that covers the gap closes it. Gaps are filled from the newest one, because the
sender goes on trimming: with the archive first, each pass would end before a new gap.

**Cost.** A second snapshot restarts the download of the archive.

**Tests.** `StoreThatHasTrimmedLessSuppliesTheDeferredArchive` and `MemberKeepsItsOwnResultsUntilItHasTheWholeArchive` in
`deferred_history_test.cc` failed before. The first replaces a test that asserted the old limit.
