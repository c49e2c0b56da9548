# A repeated import applied earlier batches again

**Found by** a model testing `clustermapctl`. It repeated a failed import with `--force`, as the error advises. The first batch
was applied again, which restored a revoked client and a replaced key.

**Cause.** A batch's request id is a hash of the batch as sent. `--force` changed it, and so did anything that moves a boundary:
`--batch-size`, or a correction that shortens the line after the limit of 256 KiB. Results belong to a principal, so another
token found none either.

**Fix.** New ids omit `--force`, and lookups try both forms. A resumed import follows the applied batches, and where they end
looks up all 1,000 possible next batches. It keeps the boundaries that it finds. A batch that only creates existing daemons is
never sent, so the search also looks past those. A local log adds the batches that another token applied, and the request in
flight, which the next run cancels. A logged batch must still be in the audit trail, or the import stops. Trusting the log
alone was tried first, and would have skipped batches that a restore had reverted.

Storing the batch size was rejected, because it helps neither another machine nor an import that 0.4.0 began. Ids from a hash of
the file's prefix were rejected too: they need the same search for 0.4.0, and one edited early line would repeat every batch.

**Cost.** A resumed import, or one with `--request-id`, makes up to about 4,000 reads for each batch size that was used, and
4,000 more. A `--batch-size` above 1,000 is now refused instead of lowered.

**Other principals.** Without the local log, another principal's progress was still not found, and its delayed batch could not
be cancelled. Each batch now replaces a checkpoint of its import in the map, by compare-and-swap: the number of applied commands
and their digest. The rejection tells a run the stored checkpoint, and it plans again. A search of the whole audit trail was
rejected: it takes up to 5,000 reads, and stops no delayed batch. This costs two system records for each of the last 10,000
imports, and one rejected command for each resumption.

**Before the finalization.** The module of release 0.4 refuses the field. The tool then finds other principals' batches in the
audit trail, which a resumed import reads completely, and the leader refuses a batch if another of its import follows the index
that the run has read. A checkpoint in an attribute was rejected: an orchestrator cannot write one, and a scope has only 256.
As for [`undo`](undo-was-inexact.md), a cluster without an upgraded voter still admits a delayed batch.

**Tests.** `test_import_resumption.py`, and `test_previous_release_known_issues.py`, where a cluster of only 0.4 is an expected failure.
