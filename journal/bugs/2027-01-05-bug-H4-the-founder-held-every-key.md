---
state: limit
---

# H4: the founder held every key

**How it showed.** An independent review ran the founder's copy of the folders beside the real network. It wrote in a member's name, and
two clients with the true `network.json` verified different headers at one height.

**Cause.** `troth cluster init` made the secret keys of all servers and members, and of TLS.

**Fix.** `cluster init --parties` takes a list of public keys, and writes only `network.json`. `cluster check` and `cluster join` make the same founding
again from the agreed list, schema and rows, and compare all of it. `join` keeps the state that it built, so an operator takes no data or settings from the founder.

- Keys that are weak, or repeated among servers and members together, are refused. A server's peers know it by that same key.
- A founding that is dated in the future is refused, since it would hold up the chain.
- Operators bring their own TLS keys.
- There is no proof of possession. Signatures are never aggregated, a copied key is caught as a repetition, and `check` and `join` need the secret key.
- A founder can still hand out different foundings. Their ids then differ, so the parties must compare ids among themselves.
  No program can tell whether twelve keys belong to twelve parties.

**Tests.** `parties` runs such a network over TLS, and tries forged foundings and unsound keys.

**Cost.** Every party loads the first rows itself. No format changed. `cluster up` and `cluster init --server` still make all keys, for trials.

**A wrong guess.** The first prototype had each party look at `troth_keys` by a query. But the founder builds the tries, and can put a key into the
primary index and leave it out of the index by member. Only building the state again rules that out.

**Review.** An independent review found nothing in `network.json` that `check` does not compare. But a founder could hand out the founding of a rehearsal with the same keys again.
The ids would match, and the rehearsal's headers would be valid at the real network's heights. `join` now leaves a file beside the key, and refuses that network a second time.
An operator who only replaces a folder deletes the file. The test is `parties::a_founder_cannot_hand_out_the_founding_of_a_rehearsal_again`.
