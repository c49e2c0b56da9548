# A finalization was refused for a relay that had just been upgraded

Status: current. Found by an intermittent failure of the upgrade test from 0.2.

## Symptom

`can_finalize` was true, and the finalization then got `upgrade_blocked` for a relay whose old process had already
ended.

## Cause

A relay's release travels in its parent's report every second, and health lags by two more polls. The check refused at
the first such report.

## Fix

It refuses only if a relay is still reported as outdated after 4 s. Cost: a true refusal takes that long. The existing
test's scripted relay now keeps reporting during the request, as a real one does.

## Test

`test_finalization_passes_just_after_an_outdated_relay_has_stopped` in `tests/integration/test_outdated_relay.py`.

A model that did not write the change found the existing test as strict for a running relay, and its original version
passed once on the fix. That version's relay was connected but silent. Its parent drops such a report after 5 s, as
before, so a relay that was paused shortly before the request can now expire during the wait of 4 s.
