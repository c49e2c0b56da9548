# The cell on separate machines

## Question

Does release 0.6 get an epoch to all 260,000 subscribers of a cell within 100 ms at 1,000 commands/s, and does it keep its limits
during a burst and the loss of the leader's site? [Release 0.5](where-the-time-goes.md) took 510 and 1,250 ms.

One machine cannot answer this. A run with the whole map, 290 agents and 40 relays used 50 GiB and did not keep up with its load on
a shared machine, and the cell has 8,534 agents and 428 relays. Filtered maps should let a machine of 8 cores hold four racks instead of
two, so the run uses 55 machines for the fleet, five members and one for the load: 61 instead of 113.
