# Misplaced instances were not reported, or not denied (T40, T41)

**Found by** a model checking the fix of A6, with the example store.

**Symptom.** `host fence Y --wait` exited with 0, and an instance on Y that was assigned to X then wrote, if:

1. it got that host while it was attached to an agent of 0.6, or the gateway had restarted since its attachment;
2. it got that host while it was connected directly;
3. its session had ended before the assignment, or before the member's restart (T40).

A direct instance was also admitted on Y if it used `relays` or an empty `agent_socket` (4, read from the code), or lacked the agent's directory (T41).
Release 0.6 named the instances of 1 and T41, because it searched the live sessions.

**Cause.** A denial does not stop a process that has a map, because daemons do not compare hosts. So the coverage must name it. Relays reported a
misplaced session only at its start and its end, and only with an agent's host. The library read `SOCKET.host` only if it would use that agent.

**Fix.** A member's relay also reports a session when a write to its client makes it misplaced, and again every second. The host of a direct hello
counts. A library that uses no agent reads the file beside the default socket.

**Cost.** A lookup in the session table for each written client, and a scan of it after a snapshot. Each relay process repeats at most 200 reports per second. Not measured.

**What remains.** These were listed as outside the fault model, but the runs differ: the service has received the session on Y, or the agent's address.
T40 needs the host in the proof of identity, behind a required feature, so that daemons compare it. Storing each session's host in the gateways would
cover less. T41 needs the agents' addresses at every relay or gateway. Both change the protocol, and neither has been attempted.

**Test.** `test_location_fences.py`: the tests with an agent of the previous release, a direct instance and fixed relays, and the expected failures.
