---
state: partly fixed
---

# FC6: a validator that moved back kept its dead address on the chain

**Found by** an independent test of the operator's tools.

**How it showed.** A founder moved, and later returned to its first address with its first settings. `troth status` called the dead address, and with two such validators of four it said that the chain had halted. The fourth to do so never rejoined.

**Cause.** Settings without `[advertise]` left the announced address as it was, and an announced address overrules a listed one.

**Fix.** Such a validator calls both its listed and its announced URL every 5 s, and knows itself by the challenge in the reply. If only the listed one reaches it, three times in a row, it advertises its listed addresses, on the chain and by gossip. If neither does, it warns.

Announcing the listed addresses without that check would have been less code. But the first settings may also be restored at the new address, which works today and would then have cut the validator off.

**Test.** `simulation: finding_peers::validators_that_get_their_first_settings_back_announce_where_they_are`. All four restart with their first settings, three at their first addresses and one at its new one.

**Cost.** The validator starts its engine again once.

**What is left.** For the 15 s or more that those calls take, the status still calls the dead address, and may say that the chain has halted.
The validator needs `[advertise]` after all if it cannot reach its own URL, as behind some routers, if only its address for peers had moved, or if its `network.json` lists the dead URL.
One whose listed URL reaches it only locally, and whose announced one only from outside, would wrongly announce the former.

`a_validator_that_cannot_reach_itself_announces_that_it_has_moved_back` is expected to fail. Such a validator sees the same settings and the same two failed calls whether it has moved back or only got its first settings back, so no rule of its own can be right in both cases.
Only its peers can tell. They would have to call both URLs for it, and f + 1 would have to agree. That needs a new message, and was not built.

**Review.** An independent review asked for the three calls in place of one.
