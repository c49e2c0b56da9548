# An import with an edited line overwrote a later change

**Found by** a model testing [the fix for credentials](edited-import-restored-a-client.md), which left it open.

**Symptom.** An import stopped, and an operator changed an attribute, a flag, an override, a maintenance or a host's rack that one of its
batches had set. After an edit of a line in another applied batch, the repetition applied every batch, reverted that change and exited with 0.

**Cause.** The file counted as unrelated, and only common batches with credentials, daemons, pools or fences stopped it. A common batch
that had been in flight was not examined at all, whatever its kind, because the log did not show it as applied.

**Fix.** The import first resolves the request in flight, if the file has its batch. It then makes a dry run of each common batch of the
other kinds. If one would change the map or fail, it changes nothing and exits with 2, with the same choices as for credentials. Refusing
every common batch was rejected: generated files often begin alike, and a batch without effect reverts nothing.

**Cost.** One dry run for each common batch. An unrelated file whose common batch has an effect needs a `--request-id`.

**Limit.** The manual requires unchanged earlier lines, because an edited batch cannot be told from a new one. Its other lines are repeated,
and so are batches that an inserted or deleted line has shifted. A file that passes the dry runs is a new import from then on.

**Tests.** `test_import_resumption.py`: `test_common_batch_overwrites_a_later_value_only_on_request`,
`test_edit_of_an_applied_line_reverts_no_later_change` and `test_edit_before_a_batch_that_was_in_flight_does_not_repeat_it`.
`test_file_that_shares_one_batch_with_an_abandoned_import_is_applied_completely` required the overwriting, and now changes only the record
of the other batch. The first of the new tests has its former input.
