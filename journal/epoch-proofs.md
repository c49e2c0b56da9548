# Each epoch carries a proof

## Problem

A claim could not be verified. So only daemons, agents and relays could make one, any of their keys could stop the cluster (A35),
and a VM client or a bare high-water mark could not expose a rollback (A2).

## Options

| Option | Verdict |
| --- | --- |
| A member signs each epoch with its TLS key | The verifier needs the certificate of a member that is unreachable in exactly this case, so each epoch would carry it |
| A proof in the confirmations only | They lag by up to a second, and the last epochs before the crash are the ones that are lost |
| A record in the map | Passes through old programs, but cannot cover the hash that covers it, so a claim of another hash could still be invented. It also adds a write to every epoch |
| **A MAC beside the hash, under a replicated key** | Chosen. A rolled-back member has the key, because it is older than every epoch with a proof |

The MAC is HMAC-SHA-256 of the generation, the epoch and the hash, cut to 12 bytes. It can only be guessed online, at 160 claims a
second for each relay, and it fits in a `std::string` without an allocation. A mark needs no generation, because its proof is valid in one only.

The key is random at a first start and at a restore. A finalization must compute the same key on every member, so it hashes the
request id and the hashes of all tokens. It is in the system section, which backups hold too, as they do those hashes.

Libraries of 0.5 and 0.6 check the size of an epoch's roots in shared memory. The proof is therefore at the end of the header,
where an older agent leaves zeros.

A relay cannot check a proof. It ranks the claims that need one below all others, so clients cannot displace a daemon's claim.

## What remains

- An earlier release has no proofs, and a stolen key can pretend to be one. Its true claim and the invented one are the same bytes,
  so one of the two must be answered wrongly. They count until the operator requires `epoch_proofs`, which locks those releases out.
- For the same reason, a VM client or a bare mark of an earlier release makes no claim.
- 32 lying clients of one relay process can displace the claims of its other clients and of marks ([T31](what-remains-after-a-rollback.md)).
