# The tests of an unknown field used a declared one

Found by a model reading [an earlier fix](outage-between-proposal-and-commit.md).

**Cause.** `test.next_only` wrote its field into the slot after `expires_at_ms`, which `BlocklistEntry.ttl_seconds` then took.
Readers took the string's offset for a TTL, so the upgrade tests no longer had an unknown field.

**Fix.** It uses the slot after `ttl_seconds`.

**Test.** `NextModuleTest.CurrentVersionReadsARecordWithAnUnknownField` now fails if a declared field takes that slot.
