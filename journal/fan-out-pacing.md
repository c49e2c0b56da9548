# Pacing and packet loss

Status: superseded by [One delivery delay and two control loops](delivery-delay.md). Commit: 4e86809.

## Problem

Across virtual machines, a burst of 12,800 writes overflowed the sender's transmit queue even at 2 epochs per second.
[Fan-out across separate machines](separate-machines.md) has the runs cited here.

## Options

1. **Spread each round over 75% of the interval.** At 2,000 subscribers per machine, together with the shorter seal,
   retransmissions fell from 206 to 15 per second and p99 from 583 to 224 ms. With rounds that fit the interface's
   queue, and [on loopback](fan-out.md), it gained nothing. Kept, because no run showed a cost beyond the noise.
2. **Rely on TCP when the link is saturated.** Wrong: at 4,000 subscribers per machine p50 was 13 s, paced or not.
   Each connection sends one packet per round, which no congestion window forbids.
3. **Stretch the intervals on loss.** One subscriber in 16 is sampled with `TCP_INFO`. Over 1% loss in 300 ms multiplies
   the intervals by 1.25, and they decay by 5% per second. With linear retransmission timeouts and compression, which
   were not measured apart, p50 fell to 326 ms. Kept. The cost is a slow return: about 40 s from the maximum.

## False signals

After a full restart on loopback, where nothing is lost, 73% of the writes were slowed. Retransmitted SYN-ACKs had
counted as loss; without them, 15-35%. The rest were tail loss probes to busy subscribers; without the retransmissions
that the peer reports as duplicates, 0%. A peer that has stopped acknowledging is not sampled, so a failed rack does not
count as congestion.
