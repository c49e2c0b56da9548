# The mark of an abandoned incarnation

Status: current. Commit: 0dc3f06.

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
`lost_data`, and does not clear it either. The rule applies only once the running process has finished a round of that
kind, first or second.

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

## What it does not recognize

An abandoned incarnation still counts as a loss if it is seen before such a round, equals the live one with a higher write
sequence, or follows a second unseen suspect start. The member cannot tell these from a real loss. They stop recovery only while
other lost disks complete a majority.
