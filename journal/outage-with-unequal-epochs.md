# PGs stalled for a whole outage if their daemons held different epochs (S40)

**Found by** a model that killed all members under 200 commands/s.

**Symptom.** 1 to 8 of 8 PGs served nothing until a member returned, within three outages in each of four runs.

**Cause.** Rules 1 and 2 of the manual made a primary wait for its clients' and its peers' epochs, and the last epoch had no source left.

**Fix.** Both rules needed less than they asked for. The barrier needs each request to be *authorized* on the granter's epoch, not the primary to hold it. A primary that
lags therefore asks the acting daemon with the newest epoch, for each request. A client needs the primary to hold only the fences that it depends on,
so it sends that epoch beside its newest. A denial by an older map than the client's is no answer, and the client repeats the request.

| Option | Why not |
| --- | --- |
| The library takes an epoch from a peer | A new call in three languages and in the agent, and any daemon's key could feed invented epochs to the others |
| A stale primary ignores its peers' epochs | A barrier exempts a PG through one daemon that has confirmed, so a fenced instance would write after it |
| Relays hold an epoch back until all have it | Some message is always the last |

**Cost.** A lagging primary makes one more call for each request. It now keeps its lease until it is marked down, so its successor waits up to 2 s for that, where
the PG stalled for the 3 s before. A PG whose interval the last epochs change still waits, because peering needs a commit. So does a client that started
in an epoch which its primary lacks. Programs that follow the old rules are safe, and still stall.

**Test.** `test_pg_serves_if_the_last_epoch_has_missed_its_primary_and_obeys_that_epoch`. The reproduction then served every PG in 42 of 42 outages.
