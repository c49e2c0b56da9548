# A removal is acknowledged when its configuration is chosen

**Problem.** `test_member_that_missed_a_replacement_forms_a_quorum_with_the_new_member` timed out in 2 of 13 runs under
load. The leader answered `member.remove` when it installed the result, and proposed the configuration only afterwards.
With one of four voters down, stopping the removed member at the answer left two of four: an outage until a stopped
member returned, without loss. Release 0.5 has the same order in its code; 12 runs of the new cluster test on its programs
did not hit the short window.

**Rule.** An acknowledged removal means that no quorum needs the member. A reply that contains a successful removal, also
for a retry or a cancellation, waits while the replicated `membership_change` is a removal that leaves an odd number of
voters. Only such a removal lowers the majority: three of four remaining voters are also three of five.

| Option | Result |
| --- | --- |
| The test waits for the configuration | Rejected: an operator's script has the same race |
| `Leader` keeps the reply | Rejected: a leader that removes itself is destroyed when the configuration is chosen |
| The origin keeps the reply | Rejected: a removed follower may never learn that the configuration is chosen |
| `Leadership` keeps the reply of every removal | Failed: going from five voters to four then timed out while a voter downloaded a snapshot, and with syncs of 4.4 s |
| `Leadership` keeps it only if the majority falls | Chosen. Such a removal waits for one more commit, and gets the margin for slow disks twice |

If the new majority needs a voter that still downloads a snapshot, the outcome is `unknown` until that ends.
Additions and address updates are answered as before, because they permit stopping no member.

**Evidence.** `removal_acknowledgement_test.cc` has five scenarios with 20 seeds each. All 100 fail without the deferral,
and pass with it.
