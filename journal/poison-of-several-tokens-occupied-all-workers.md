# The poison of several tokens occupied all of a gateway's workers

**Found by** a model that read the open items of [admission-and-fairness.md](admission-and-fairness.md).

**How it showed.** In a unit test with faulting jobs of four principals, the queue gave them all three workers. A valid command
then waits for one of them, and an endless loop takes up to 0.5 s.

**Cause.** The last idle worker was withheld only from a principal that already had one.

**Fix.** The flows whose latest batch crashed or trapped count as one for that rule. A batch without a fault ends this.

**Cost.** A principal with poison may wait although one worker is idle.

**What remains.** The first fault of each principal is not known in advance. A new leader's full budget of fault tokens
was [fixed later](new-leader-forgot-fault-tokens.md).

**Tests.** `FairQueueTest.PoisonOfManyPrincipalsLeavesAWorkerForTheOthers`.
