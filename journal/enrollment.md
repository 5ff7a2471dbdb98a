# Enrollment, revocation and finding the overlay

A new machine needs a certificate, a revoked one must lose access within a minute, and a starting peer must find the
overlay even while the ring has no majority. The alternatives below were rejected by reasoning, not by measurement.

## A token is a certificate

A bearer secret would need a listener that accepts clients without a certificate, and a ring record for each token.
Instead a token is a short-lived certificate with its key and a role that may only enroll. "No connection without a
certificate" then has no exception. The costs: a token is a few hundred characters long, and cannot be revoked, so its
lifetime is limited to a week.

A test that truncated a token at every length found that one cut inside its address list still parsed. Tokens now end
with a newline.

## One check-in does everything

Pushing revocations by multicast misses a peer that is off or cut off, so a poll is needed anyway. Each peer asks one
ring member every 15 to 20 s. The answer has the revoked keys, a renewed certificate if one is due, and overlay seeds.

A member that is cut off from the majority would answer with old revocations forever. So it says whether it has read
them from a majority in the last 15 s, and otherwise the peer asks the next member. The set only grows and is saved, so
a stale answer or a restart cannot restore access.

## Seeds

Addresses in ring records would need a majority to change, and a commit at each start. Members instead remember the last
16 peers that checked in, and each peer saves 32 of its neighbors for when no member answers.

After a power cut every peer finds no live seed, and each would form its own overlay. The first member in address order
lets one peer do so every 5 s, and names it as a seed to the rest.

Wrong guess: at first all check-ins went to that first member, to save connections. A test killed it and one more, then
started a new peer. The survivor knew no seed, so the peer formed its own overlay and could not read a version by its
ID, which broke P5. A peer's first check-in now goes to every member and later ones to a random member. That costs each
member one connection per peer: with 1,000 peers, an idle member takes 72 MiB.

## Administration uses a member's credentials

Through a peer's socket, root on any workstation could issue tokens or remove members. The `ring` commands instead read
a ring member's key, so file permissions decide who is an administrator, and they work while no peer runs.
