# A bulk write's 5 s started again at each leader

Found by the fault test's scenario with bulk writes. The manual and the check were then changed instead of the product, which a
model noticed when it compared the checker's history with the promises.

## How it showed

A write that waited for lagging daemons during a transfer of leadership took up to 8.2 s, and ended as `timeout` instead of
`overloaded`, without the reason. In one run, ten writes took over 7 s. The check allowed 10 s.

## Cause

The member that holds the request sends it to the new leader, whose queue took it for a new command.

## Fix

Each forwarded attempt carries the time that it has already waited. The leader subtracts that from the timeout, and keeps each
flow's queue in order of deadlines, because only its front expires. A command still gets 250 ms at the new leader, or one that had
only waited for an election would be refused by an idle cluster. Fences and revocations keep their whole 5 s.

## Cost

One subtraction and one comparison for each command on the commit path, and a field that is absent from most first attempts. A
member or a leader of 0.4 neither sends nor reads it, so the wait starts again as before.

## Tests

`test_wait_of_a_bulk_write_does_not_start_again_at_a_new_leader` in `tests/integration/test_propagation.py` fails without the fix.
`waiting_writes_time_out` has one limit again, with or without a change of leader.

A model that did not write the change found that check and its corruption stricter than before.
