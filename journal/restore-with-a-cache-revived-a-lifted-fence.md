# A restore with a cache revived a lifted fence

**Found by.** A model testing the fixes of repeated restores.

**Symptom.** A member stopped between the addition of a fence and its removal. A restore with a later cache and that
member's directory added the fence again.

**Cause.** The cache's range of commands ended at its newest version, and a removal leaves no version.

**Fix.** The range also covers the chosen commands of every store of the cache's history whose epoch is earlier. It
excludes the rest of that store's log, whose indexes another leader may have used for a fence that the cache lacks.

**Cost.** None.

**Test.** `tests/integration/test_restore_branches.py`: `test_store_that_is_older_than_the_cache_adds_no_lifted_fence`.
