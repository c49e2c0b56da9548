# CI upgraded only from release 0.2

**Found by** a model that compared the tests with the promises.

**Symptom.** Nothing failed. The changelog promised upgrades from 0.3 too, and no test ran a cluster of 0.3 or 0.4.

**Cause.** `scripts/build-release` still defaulted to the commit of 0.2.

**Fix.** It defaults to 0.4, and `.ci/run` repeats the upgrade tests from 0.3 and 0.2.

**Cost.** Two more builds in CI.

**Test.** `tests/integration/test_release_upgrade.py`.
