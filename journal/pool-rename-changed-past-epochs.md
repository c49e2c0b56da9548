# The rename of a pool changed past epochs

Found by a model testing reports.

**Symptom.** After a rename, a watch with `name=volumes` that resumed from an earlier epoch omitted that pool's changes and the
rename, and returned those of the pool that took the name. A past grant showed other access under the same hash.

**Cause.** Records refer to pools by id, and the gateway named them from the current map.

**Fix.** The gateway names each pool as of the epoch, and a filter matches a rename by both names. It learns renames and
deletions from its feed. For epochs before its start it scans the history backward, once and only as far as a request needs. A
pool whose `version` is not above those in the epoch needs no scan. Storing the names with each epoch would not have covered
the existing history.

`clustermapctl undo`, also that of 0.4, writes previous items back, and with past names it would reach another pool. An
unfiltered request with `previous_items` therefore keeps the current names, unless it has `pool_names=epoch`.

**Cost.** After a gateway's start, the first read of an old epoch that concerns a since changed pool waits for the scan.
Renames in epochs that release 0.1 stored may be missed, because those have no previous records.

**Test.** `tests/integration/test_past_pool_names.py`.
