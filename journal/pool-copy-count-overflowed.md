# A damaged pool record overflowed the count of PG copies

**Found by** `fuzz.record`, which failed once in CI. Its seed is fixed, but its inputs differ between runs, probably because libFuzzer
also mutates with the operands of comparisons, which include addresses.

**Cause.** The totals multiplied `pg_count` and `size` as `int64_t`. No command writes values that overflow it, but the totals also
subtract a stored record, which may be damaged. That was undefined behaviour.

**Fix.** The product is unsigned, as the total is.

**Test.** `fuzz.record.pool_copy_count_overflow` replays the input.
