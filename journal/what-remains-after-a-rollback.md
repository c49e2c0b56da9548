# What remains of A35, A2, S6 and S2 has no proof (T30 to T34)

**Found by** a model that reviewed the remainders of these fixes. Each has an expected failure, and none was fixed in this release.

| Id | What happens | Why the argument is no proof | A fix to try |
| --- | --- | --- | --- |
| T30 | Until `epoch_proofs` is required, one hello with a daemon's key stops the members, also in a new cluster | An invented claim equals a true one of release 0.6. That holds only for a cluster that must admit such programs | Require the feature from the first start, and at a finalization that finds no earlier release. That locks those libraries out by default |
| T31 | 32 claims with false proofs, from any keys, displace the claims of clients and marks in a relay process. Shown in a unit test only | A relay cannot check a proof, but a member can | Rank unlisted keys last and rotate among the others, or let a member's relay have its replica check them |
| T32 | A restore is complete without the fence of a shorter branch, if its daemons have only marks of 0.6 or are over 2,048 epochs behind (listed as S6) | The source store has the older hashes, and an answer without a hash could count as unverified | Look the answers of up daemons up in the archived source |
| T33 | A backup of one branch precedes the snapshot of a cache of the other. The restore gives no warning, and answers the retry of a discarded fence with `applied` | The inputs have nothing to compare only because a cache keeps no hashes from before its snapshot | Keep a log of hash prefixes in each cache |
| T34 | The first start of this release runs on a store of 0.6 from another cluster, if the member id is equal. It then records its own cluster id there, so the store's real member refuses it | The member's other files show its generation, or its store's identity | Compare the generations, with the exceptions for an interrupted restore |

In T34, members of different generations still form no quorum.
