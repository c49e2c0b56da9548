# CI exceeded its time budget

**Found by** a CI run, which took 2,441 s up to its last step; the budget is 40 minutes on 32 cores.

**Cause.** The steps ran one after another. On an idle machine, clang-tidy takes 374 s and the ASan build 215 s with all cores busy,
while the tests on real clusters take about 970 s and mostly wait.

**Fix.** `.ci/run` runs the linters, the ASan build and the builds of 0.2 and 0.3 beside those tests, under `SCHED_IDLE`.
`scripts/build` and `scripts/install-packages` take a lock, since both branches call them. No check was removed.

**Cost.** A linter's finding is reported only after the tests, and the tests share caches and memory bandwidth with the compilers.
