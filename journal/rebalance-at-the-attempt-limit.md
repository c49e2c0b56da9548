# A rebalance respects the limit of open attempts

**Problem.** `simulate --feed --first-seed 1003233` failed with "rack0a has 8 links". The bound of 7 is a feeding link, a
standby and five attempts. A short isolation started a search, which opened five attempts. The feed then recovered, and a
rebalance opened a sixth, because only the other goals checked the limit.

**Decision.** The bound is right, and the limit now holds for every goal: a rebalance waits until an attempt has ended.
Closing the earlier attempts instead would discard handshakes that may still yield a standby. The seed is in the test suite.
