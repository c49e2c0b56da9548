# A listening member greeted as fresh

**Symptom.** The power-loss scenario failed once: for 8 s, two members' greetings said `stale: false` at epoch 1487, although 1488 was
acknowledged. Their admissions and confirmations were stale, so no subscriber reported a fresh map.

**Cause.** While a bare majority listened for claims, its greetings cleared `stale` on purpose: a subscriber that has another relay sends
no hello to a stale one, and so makes no claim. The scenario sees it only if the power is cut between an acknowledgement and the next sync
of a survivor. A subscriber without a relay also took the greeting's list of relays for current.

**Options.** A new field would be exact, but programs of 0.5 do not read it, and their claims prevent a loss. The subscribers that need the
exception already identify themselves, in 0.5 too, with the probe in their ClientHello, and use `stale` only to decide on a hello.

**Rule.** A probe's greeting answers the probe. Every other greeting has the relay's staleness. `test_only_a_reboot_waits_for_the_operator`
fails without it.
