# Stalled heartbeats and down witnesses

Status: partly superseded by `missing-heartbeats-are-no-evidence.md`. Two tests failed at a load average of 200 on 32 cores.

## Both halves of an even split went down

The simulation had no daemon whose heartbeats stall while its library sends notices. After 2 s such a daemon's mask is
empty. The failed run predates the rule that masks are judged only against those of the same period, so one empty mask was
outranked by earlier masks of its own side. Stalls of up to 4 s pass with that rule: 600 seeds.

Stalls of all daemons for up to 12 s still marked both sides down, in 2 of 300 seeds. Without a majority, reports count
without a proof, and two kinds of them were no evidence:

| Report | Why it misleads | Rule |
| --- | --- | --- |
| Against an outranked daemon | The target's own reports are dropped, although it may only have recovered later | Only its masks decide |
| By a daemon whose mask lacks its own witness | The library repeats whatever was reported before the stall | It does not count |

The first rule alone was a wrong guess: 2 seeds still failed. A stalled daemon outside the witnesses cannot be told from
one that reaches none, so its reports still count.

## An isolated rack of the example store stayed up, and the others down

The first guess was that the test's proxy collapses under its held connections. A probe showed a delay of 0.46 s just once
near the start, against a heartbeat timeout of 0.5 s, and at most 0.24 s for the next 50 s. That delay marked daemons of the
majority down, which may cost time. But they never returned: the example sent no heartbeats to down daemons, even if
`list_witness_daemons()` named them. So the majority saw at most two of four witnesses, and the isolated rack stayed the
highest side. The simulation probes every listed daemon, and could not show this. `test_store_partitions.py` repeats it
without load.

## A leader change

A new leader collects the masks anew, so a mark-down can take over 10 s. Notices would have to carry the age of a mask.
That is not built, and `leader_change_test.cc` has the expected failure.
