# A down majority waited for an isolated minority (A17, K64)

**Found by.** Models testing the witnesses and the storage daemons.

**Symptom.** After a failure of the whole data network, the racks that reached each other again stayed down for 600 s if the side that had
stayed up was still isolated.

**Cause.** Only up daemons form a side, and a down daemon that reports up ones counted as isolated.

**Fix.** A report holds no boot if its sender reaches a majority of the witnesses and its target has lacked one for 3 s. The majority boots
and then cuts the minority off. Letting down daemons form a side would mark the minority down first, even if `noup` holds the others.

**Cost.** None. After a failure of over 60 s the witnesses may have moved to the side that stayed up. That side then has the majority.

**Test.** `DownMajorityBootsWhileOnlyAnIsolatedMinorityIsUp` in `tests/unit/liveness/missing_heartbeat_test.cc`.
