# A restarted daemon inherited its predecessor's hang timer

**Found by** a model reading the fix for [hung daemons](hung-daemons-stayed-up.md), which caused it.

**Symptom.** A daemon restarted while the map showed it up. Before its first status report it counted as hung, so a rack that
might itself be cut off marked it down.

**Cause.** Only a boot request of a daemon that was down reset the time and the interval of its status reports.

**Fix.** They pass only to another boot of the same instance.

**Cost.** None.

**Test.** `PeerEvidenceTest.RestartedDaemonDoesNotInheritTheStatusIntervalOfItsPredecessor`.
