# A hung canary stopped the feed, and health stayed `ok`

**Found by** a model testing the operator's tools.

**Symptom.** With a member's canary stopped, its subscribers were stale indefinitely. Health was `ok`, and `member wait`
succeeded.

**Cause.** The supervisor noticed only exits. Health reported a member's relay process only if it was silent, not if it was
stale.

**Fix.** The main event loop of every role sends the supervisor a heartbeat, and the supervisor kills a role after 30 missed
ones. It counts its own ticks, so a pause of the whole machine kills nothing. Each kill doubles that role's limit, so that a
slow callback cannot cause endless restarts. A voting member's stale relay process is `relay_stale`.

**Cost.** One byte per second and process. A role that hangs before its event loop starts, or only in another thread, is not
restarted, because opening a store and a stalled disk may take any time.

**Test.** `test_supervisor.py`: `test_hung_roles_are_restarted_and_a_hung_canary_is_reported`.
