# A finalization and a budget passed their checks for lack of evidence

**Found by** a model testing the operator's tools.

**Symptom.** Right after a gateway's restart, a finalization was applied although a relay of an earlier release was connected.
A budget that exceeded a stopped member's memory was applied by a member that had restarted since.

**Cause.** Both checks looked for an objection among what this gateway process happened to have heard.

**Fix.** A finalization asks every relay process, and needs all their answers and every gateway's warnings. It waits 2 s for a
relay of the map that is absent, which may be in a failover. A raise of the budget needs the limits of every member, and waits
3 s for them, so that it works right after a start.

**Cost.** A finalization is refused while a member's relay process or gateway hangs. A raise is refused while a member has been
down since the asked one started; removing that member ends the refusal.

**Tests.** The last three of `test_silent_roles.py`.
