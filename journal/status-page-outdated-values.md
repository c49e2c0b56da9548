# The status page showed outdated values as current

**Found by** a model reading the code.

**Symptom.** A section with selected text stopped updating while the page's time advanced. A fault's count was that of the
faults which the page had fetched, at most 200 at first.

**Cause.** Neither state was visible.

**Fix.** Such a section is dimmed, and its heading says why. Once a page of faults does not reach back to a known one, the counts
say "at least". The count of subscribers is not green while a relay is silent or the member is stale.

**Cost.** None.

**Tests.** `test_page_shows_a_silent_relay_and_that_it_has_not_counted_every_fault`, and the check of the selection in
`test_status_page.py`.
