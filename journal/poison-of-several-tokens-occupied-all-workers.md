# The poison of several tokens occupied all of a gateway's workers

**Found by** a model that read the open items of [admission-and-fairness.md](admission-and-fairness.md).

**How it showed.** In a unit test with faulting jobs of four principals, the queue gave them all three workers. A valid command
then waits for one of them, and an endless loop takes up to 0.5 s.

**Cause.** The last idle worker was withheld only from a principal that already had one.

**Fix.** The flows whose latest batch crashed or trapped count as one for that rule. A batch without a fault ends this.

**Cost.** A principal with poison may wait although one worker is idle.

**What remains.** The first fault of each principal is not known in advance. A new leader starts each flow with a full budget of
fault tokens. That admits `fault_burst` tokens and one further fault for each flow and election, and no command causes an election.

**Tests.** `FairQueueTest.PoisonOfManyPrincipalsLeavesAWorkerForTheOthers`, and the expected failure
`test_a_new_leader_keeps_the_fault_limit_of_a_principal` in `test_limits.py`.
