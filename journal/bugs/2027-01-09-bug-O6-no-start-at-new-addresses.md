---
state: fixed
---

# O6: a network could not start at new addresses once it had announced others

**Found by** an independent test of the operator's tools.

**How it showed.** A backup was restored on new machines, with the new addresses in every file, and no validator got a link.

**Cause.** The address in the state overruled all others, and only a running chain could change it.

**Fix.** What a validator signs from its `[advertise]` travels by gossip, and overrules the state until the chain has run for a minute.
Two running copies of one folder sign different addresses. So a peer keeps to one while that goes on signing, prefers the one that the chain names, and takes no hint while its own chain runs.

**Tests.** `finding_peers::validators_that_all_move_at_once_find_each_other_despite_the_addresses_on_the_chain`, and those in `roster/hints.rs`.

**What is left.** A validator that has ever announced an address needs an `[advertise]` from then on. New entries in `peers` alone do not overrule the chain.
