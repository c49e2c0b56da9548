# A rack's relay dropped the boot of a daemon that it had admitted

**Found by** a model testing the fix for [required features](invented-sessions-and-enrolled-agents.md).

**Symptom.** A daemon with its own implementation of the protocol declared all features in its hello, but none in its boot notice.
Through a rack's relay it never booted, and got no error. Release 0.4 booted it.

**Cause.** The admission checked the hello, and the filter for forged boots checked the notice.

**Fix.** Such a notice gets the features of its session. It is dropped only if the session lacks one too.

**Test.** `test_daemon_that_declares_its_features_only_in_its_hello_boots_through_a_rack_relay` in
`tests/integration/test_rack_relays.py`. The oversized boot notice in that file now declares its features, so that only its size
can cause the refusal.
