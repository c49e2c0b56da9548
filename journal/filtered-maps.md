# A VM host takes a filtered map, in rounds

Status: current. [Filtered maps](../docs/filtered-maps.md) describes the result.

## Problem

In [a cell](where-the-time-goes.md), release 0.5 took 510 and 1,250 ms at the 99th percentile, because its agents were short of CPU.
Each woke for two copies of every epoch, and held the records of every client. A VM host of a region should need at most 64 MiB,
20 KiB/s and 0.01 cores.

## Method

`python3 -m limits vm-host`: one member, two rack relays, and one agent with 30 VM clients, on the fleet's map. The load has the reference
shares of commands with Zipf keys, in batches of 10, so it makes fewer epochs than single commands would, which favors the whole map.
The daemons have never booted, so their records lack addresses. The agent without filters ran beside the new one in the same runs, below the same relays.
The other variants had runs of their own, alternating. Every run ends by comparing each host's records with a direct subscriber's.

The machine was overloaded by builds (a load of about 130 on 32 cores), so the bytes and the memory are reliable, and the CPU times only
comparable. Each cell has the range of three runs. The delay is from a command's answer to a client of the host.

## Each change's gain

In a cell, at 1,000 commands/s, for 15 to 20 s:

| Variant | Peak MiB | KiB/s | Packets/s | Cores | Delay p99, ms |
| --- | --- | --- | --- | --- | --- |
| The whole map | 71 to 74 | 226 to 228 | 222 to 228 | 0.019 to 0.021 | 6 to 9 |
| Filtered, without rounds (`filtered_interval_ms = 0`) | 22 to 24 | 73 to 76 | 230 to 242 | 0.020 to 0.022 | 5 to 12 |
| With rounds, and whole values | 20 | 38 | 40 | 0.010 to 0.011 | 27 to 29 |
| **With rounds, and only the changed words** | 23 to 27 | 30 | 40 | 0.011 | 27 to 29 |
| The same with one rack relay, so without a mirror | 18 to 19 | 15 to 16 | 30 | 0.007 to 0.008 | 51 to 59 |

The filter alone saves memory and bytes, but no CPU time: the wakeups cost that. Rounds halve it, for about 20 ms of delay.

In a region, at 3,000 commands/s, for 60 s:

| | The whole map | Filtered | Target |
| --- | --- | --- | --- |
| Memory: least; peak, MiB | 204 to 207; 332 to 337 | 37 to 40; **79 to 84** | 64 at the peak |
| Input, KiB/s | 447 to 571 | **57 to 58** | 20 |
| Cores | 0.054 to 0.057 | **0.023 to 0.024** | 0.01 |
| Download without a cache | 42 MiB | 4.2 MiB | |
| Download after 30 s offline | 42 MiB | 275 to 284 KiB | What changed |
| 14 hosts, a third of a rack, start without caches | | Fresh in 0.9 to 1.0 s | 30 s |

The last row ran for one rack. Each rack's snapshots come from its own relays, but the members' first redirections of a whole fleet were not measured.

## The three misses

None is a limit of the hardware. Each follows from the 1,300 writes/s to placement and address fences, which every VM host takes.

- **Input.** Half of it is the mirror's copy, as the last row of the first table shows. It stays, because it halves the wait, and a stalled relay then delays
  no host, which is what the tail of 8,250 hosts depends on. One copy, about 29 KiB/s, would still miss.
- **Memory.** The live records take under 40 MiB. The rest is the store's garbage, up to each section's size, and the copy during a compaction. A lower garbage
  limit would trade this miss for more CPU time, and was not tried.
- **CPU.** The profile is flat. Searches of the record tree take 16%, and no other function over 5%. Prefetching the keys of a range gained nothing
  (0.0232 to 0.0242 cores, against 0.0232 to 0.0241 beside it), and was removed.

Meeting them needs fewer common records, such as only the pools that a host's clients may use.

## Decisions

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What a range holds | The final state of all that its epochs wrote, so it applies to any epoch inside it | The difference between its ends. Two relays cut their ranges differently, so a mirror's would rarely apply |
| What a relay keeps | A log of keys and word masks | More deltas: 30 s of a region exceed the 8 MiB |
| How code sees a filtered map | As one without the access section, with an interest beside it | A partial section, in which every old lookup would take a missing record for absent |
| A new client | The relay sends all records of the interest again, a few KiB | The difference of two interests, for which two links would have to agree on the previous one |
| Snapshots | One without clients for all agents, held back until a range completes it | One for each agent, which a relay would encode 40 times |
| Other hosts' fences of hosts and sites | Every host takes them | Filtering them. They are few, and an instance's assignment may name another host than its agent's |

## What failed

- A range can pass over the epoch of a confirmation, which then proves nothing. The agent therefore asks again at once.
- Seed 1001291 of the feed's simulation: a snapshot was in transit when the interest changed, so the relay sent a second one of the same epoch, and the agent
  took that for a regression. After `set_interest`, a link may now repeat epochs.
- The trial helper's deltas have no epoch number. Comparing a delta's base epoch made it rebuild the indexes instead of updating them, so it passed
  a delta that then ended the application. Only a range's base is compared now.
