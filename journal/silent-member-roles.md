# Health was `ok` while a member's relay process hung

**Found by** a model testing the operator's tools, and for the controller and the gateway by a model reading the code.

**Symptom.** With the members' relay processes stopped, every direct subscriber was stale and lacked a fence. Health had no
warning, and the status page said "0/0 subscribers are current. Nobody lags."

**Cause.** A process that missed three polls was forgotten with its subscribers, and only the relays of the map were expected
to answer. Likewise, the warnings of the leader's controller and of another member's gateway simply expired.

**Fix.** Each relay process states how many its member runs, so a gateway notices one that is missing, also after its own
restart. It warns with `relay_unreachable` and lists the member among the slowest. A silent controller or gateway is
`role_silent`. Keeping a silent process's subscribers in the total was rejected, because those that move would count twice.
The total instead stays at least what it was at that process's last answer.

**Cost.** One field in each answer to a poll. A subscriber that ends together with its relay counts as not current for 30 s.
The supervisor [restarts a hung process](hung-role-was-not-restarted.md).

**Tests.** The first two of `test_silent_roles.py`.
