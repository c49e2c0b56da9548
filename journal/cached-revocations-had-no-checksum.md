# The cache's list of revocations had no checksum

**Found by.** A model testing the clients, by reading.

**Symptom.** A file with a changed bit was accepted. With too high an epoch, a subscriber without the topology section would
ignore every later list, also after a restart.

**Cause.** The file was the bare message.

**Fix.** It begins with a SHA-256. A damaged file counts as absent, and the next list replaces it.

**Cost.** The format changes. No release has that file.

**Test.** `MapCacheTest.DamagedRevocationsAreNotUsed`.
