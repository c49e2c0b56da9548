# The controller keeps ahead of its notices

Status: current.

## Problem

In a region, release 0.5 took 21 s and 8 epochs to mark a tenth of the daemons down, and 36 s to give their PGs acting sets.

## Method

`PYTHONPATH=bench:tests python3 -m controller SCENARIO` runs three real members. A mock relay sends the notices of all
daemons, with a status report for every PG every 5 s, and checks each mark-down and acting set. The machine was shared, at
a load average of 70 to 250 on 32 cores. **Only the row with three figures has three alternating runs.** The others are
single runs, so a difference below a factor of two says little.

## Each change

| Change | Figure | Before | After |
| --- | --- | --- | --- |
| Keep each boot's command, list none while a batch is open, and give each listing at most half of the time | 40,000 boots | Unfinished after 100 s | 7.3 s |
| A batch holds 8,000 failures instead of 1,000 | A site's 3,400 daemons: epochs | 5, 5, 5 | 3, 3, 3 |
| | Its last epoch, s | 4.43, 4.45, 4.36 | 4.40, 4.42, 4.36 |
| | Another principal's slowest commit, ms | 113, 135, 102 | 225, 196, 158 |
| A witness that goes down at once need not be reached for a complete proof | A tenth that includes one witness | 5.4 s, 4 epochs | 2.5 s, 3 epochs |
| The queue of notices about PGs pauses for 0.3 ms between slices | Acting sets after the mark-out | 62.9 s | 24.6 s |
| Hash tables for the requests and the timers | The same | 24.6 s | 26.6 s |
| `PlacementHistory` looks changed keys up by their hashes | The same | 26.4 s | 9.5 s |
| A full batch of acting sets does not wait 250 ms | The same | At least 17 s for 70 batches, by calculation | Included in all rows above |

## What failed

- **The queue alone did not keep the backlog out of the socket.** The loop reads 16 KiB per iteration, and ran one slice in
  each. Epochs waited behind notices, and batches stopped for over 2 s at a time. Hence the pause.
- **Wrong guess:** that the repeated requests' tree lookups were the next limit. They led the profile of the overloaded
  process, but removing them gained nothing. Each request was compared with the key sets of all earlier batches, which is quadratic.
- A shorter wait or a later third batch for a site was not tried: the 2 s and the schedule are promised.

## Results

With placement version 2. The second run shared its cores with a build, at a load average of 250.

| Scenario | Target | First run | Second run |
| --- | --- | --- | --- |
| A tenth of a region is down | 3 s, 4 epochs | 2.48 s, 3 epochs | 2.70 s, 3 epochs |
| Another principal's slowest commit meanwhile | | 277 ms | 388 ms |
| Their PGs have acting sets | 10 s | **11.2 s** | **Unfinished** when the whole run's 70 s ended |
| A cell's site is down, and its leader was killed | 5 s, 4 epochs | 4.55 s, 3 epochs | **5.24 s**, 3 epochs |
| 40,000 boots | | 6.5 s | 10.9 s |

The schedule puts the last batch 2.1 s after the first, so the floors are 2.1 s and, with a site's 2 s of waiting for opposing
reports, 4.1 s. A tenth with two witnesses takes a site's time. The rest is the execution of one command for each daemon,
which also delays the other commits; one command for a list of daemons would shorten both. The controller prepares a batch
of acting sets only after the previous one is committed, so overlapping the two is the next step there.
