# An acting set stayed longer than a lowered size

Found by a model testing placement.

**Symptom.** After `size` fell from 4 to 2, a temporary acting set kept its four daemons.

**Cause.** The length was checked only when a daemon requested a set.

**Fix.** The controller's cleanup shortens the set once its primary has reported the PG active in the current interval. It
keeps complete daemons first, then up ones. Truncating it in `pool.update` was rejected, because the module does not know
which daemons have the data, and could drop the only complete copies.

**Cost.** Until that report, the set stays too long. A storage system that sends no reports must request a new set itself.

**Test.** `ActingSetTest.SetIsShortenedToALowerSizeAndKeepsItsCompleteCopies`.
