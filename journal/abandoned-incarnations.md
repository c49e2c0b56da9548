# The mark of an abandoned incarnation

Status: current. Commit: f653849.

## Problem

Seed 93021 was the only one of 100,000 that failed on 9045218, in its liveness check. Of three members, member 1 is rolled
back, and starts the suspect incarnation G = K + 2^20, whose only message is delayed by 3 s. It is rolled back again with its
progress file, which nobody can notice, recovers as intact in incarnation K + 1, and leads. Then member 2 loses its disk. The
delayed mark arrives and is ahead of member 1's disk, so two of three members count as having lost data, and no recovery ends.
Member 1 had lost nothing.

| Option | Verdict |
| --- | --- |
| The mark of a recovering member counts as no data | It supersedes the mark that proves a real loss, so a second wipe would go unnoticed |
| Intact members skip as far as suspect ones | A suspect member would no longer exceed an incarnation that voted with a bare majority |
| Recognize from its number that an incarnation never voted | **Chosen** |

## Rule

A disk records C, its latest incarnation whose second round ended with a voting majority of peers or with all members, not
with a bare majority. A mark is *abandoned* if its incarnation G lies in a later block of 2^20 than C, and G < C + 2^20. It
still makes the member suspect, so the member recovers again and its next incarnation exceeds G. It only does not set
`lost_data`, and does not clear it either. The mark that G replaced is compared with the disk in its place.

## Why the disk lacks no vote of G

1. An intact start adds 1, so it stays in its block. G is in a later block, so it is, or descends from, a suspect start.
2. A suspect start after C's recovery has a first round with a voting majority of peers, or with all members while no majority
   has lost data. One of them has synced C, so the start chooses at least C + 2^20. G is lower, so it started before C.
3. A suspect member votes only after a second round of the same kind, in which those peers sync its incarnation. C's second round
   would then have seen a mark ahead of its disk, and would not have ended. So that start never voted, and no intact start followed it.

## What failed in review

The first version had no condition on the running process, and passed 100,000 seeds. The review found that G *replaces*, at the
peers, the mark that would expose a later rollback within C. A member that saw only G would then miss a real loss. After a full
round, the process has either adopted a voting majority's logs, or compared its disk with every member's mark before G
replaced any, so a later G hides nothing.

Nothing that Paxos relies on changes: the rule affects only whether a member counts toward a majority that has lost data.
C is written with the next write, and a missing or older C only makes the rule apply less often. Step 1 fails at one start
in 2^20, which would miscount that one member.

## Three more cases

We first listed these as indistinguishable from a real loss. That was wrong: the review reproduced the first as a permanent
`data_lost` with two of five disks replaced, and without any delayed message. Each now has a test that fails without its fix.

| The abandoned mark | Fix |
| --- | --- |
| Arrives before a full round, as in a full restart | Every member keeps, and sends, the highest mark of an earlier block beside each mark. G then hides nothing, and the full round is needed only for a sender of an earlier release |
| Has the live incarnation's number, and more writes | A confirmed incarnation adds 2^34 to its write sequence |
| Is that of a second start, derived from an abandoned one | The first round waits until the peers have synced the mark that the start is derived from, so the live start derives at least the same number |

The review proposed a second mark, the last one sent while voting, as the only proof of a loss. That fixes all three, but
peers sync an incarnation before it votes, and may hear nothing afterwards. A majority that commits and is then rolled back to
before that start would leave no evidence, where it now stops with `data_lost`.
