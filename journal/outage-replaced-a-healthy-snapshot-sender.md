# An outage of the receiver replaced a healthy snapshot sender

Status: current. Found by a model testing the fix of [a faulty source](catch-up-kept-a-faulty-source.md).

An empty member lost its own link for 8 s during a download, and then replaced the leader as a silent sender. A new sender
starts the map again. These peers ran release 0.4, so the member also abandoned the 10 MB of history that it had received.

The sender's timeout included the time in which the receiver reached nobody. It now runs only while the sender is reachable,
as one with a hung disk is. The core still proposes another sender in place of an unreachable one.

`SlowLink.OutageOfTheReceiverDoesNotReplaceItsSender` fails without the fix.
