# `--ttl 6M` meant six minutes

A lead of a model testing the CLI.

**Symptom.** A fence or a token that was meant to last six months expired after six minutes.

**Cause.** `parse_duration` ignored the case of units. To systemd, `M` is a month.

**Fix.** A capital `M` is refused as ambiguous, unless hours or seconds stand beside it, as in `1H30M`. A model testing
that fix found that `6M12h` still passed, so `M` is also refused before hours, days or weeks.

**Test.** `test_value_syntax` in `tests/integration/test_clustermapctl_table.py`.

Three other leads of that model were no bugs. A watch's `name` may name a record that does not exist yet, and an unknown
`kind` is refused. A plan may have over 1,000 commands, in an order that is safe for several batches. A drain of a failed
daemon under `noout` is not paced, because its PGs cannot become clean before it.
