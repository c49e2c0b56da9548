# The upgrade test required an attachment that the library refuses

`test_members_are_added_and_removed_in_a_mixed_cluster` timed out once in an upgrade from 0.2. With its wait cut to 12 s, 6 of 36
runs failed. In each, the same two new libraries were connected directly instead of through their agent, which a relay of 0.2 fed.

## Cause

A relay from before 0.4 signs its agents' credentials, and a library since 0.4 refuses those and connects directly, as the
changelog of 0.4 says. The test passed only once a connection to a member, usually the agent's standby, had replaced the credential.

## Fix

The test accepts a direct session only from a new library that reports this refusal, and only while a relay or a member of 0.2 or
0.3 runs. The upgrade from 0.4 and every check after a complete upgrade are unchanged.
Afterwards 18 of 18 runs passed, two of them with that refusal in the library's status.
A model that did not write the change found that it hides no broken promise.
