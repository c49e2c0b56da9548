# `clustermapctl` printed a fenced client like an unfenced one

**Found by.** A model testing commands and reads.

**Symptom.** The output after `client assign --none` equalled that after `client unassign`.

**Cause.** An empty list and an absent field were both printed as `-`, or omitted.

**Fix.** `instance_ids` is printed as `<none>` or `<all>`.

**Cost.** None. The JSON output is unchanged.

**Test.** `test_output_distinguishes_no_permitted_instance_from_all` in `tests/integration/test_record_history.py`.
