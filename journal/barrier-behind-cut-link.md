# One cut link between followers failed their barriers

Found by a model testing the clients.

**Symptom.** All members had quorum and every daemon held the epoch, but barriers on two followers timed out, and named the
other's daemons as pending.

**Cause.** A replica sent its roles' messages only over the direct link to the other member.

**Fix.** It sends them through the leader while that member is unreachable. This also covers the check of features.

A follower of 0.4 answers only over its direct link to a query's source, and a leader of 0.4 drops such messages. The
intermediary therefore names itself as the source of a relay query and passes the answers on. Under a leader of another
release, it is another member of this release.

**Open.** In two cases the barrier gets 504, and one at the leader succeeds:

- The asking member runs 0.4. It sends only over its own links, and tells nobody which are cut. Repeating each of its queries from
  the leader was rejected, because that doubles the relays' answers throughout every upgrade.
- Every member that the asking one reaches runs 0.4. Such a replica passes a peer's routed message only to its own roles.

**Tests.** The tests of a "member that only the leader reaches" in `tests/integration/test_silent_roles.py`, with both expected failures.

An independent model cut a link in four combinations of five members and restarted the asking gateway. No barrier passed a silent daemon.
