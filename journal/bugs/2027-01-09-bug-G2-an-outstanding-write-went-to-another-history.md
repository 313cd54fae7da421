---
state: partly fixed
---

# G2: a write for a copy of a network was sent to the original

**How it showed.** The manual warned of copies, and an independent test of old disks showed the loss. A `DELETE` on a staging copy was interrupted. `troth outcome` for the real network then reported a fork, after the real network had executed the `DELETE`.

**Cause.** The copy has the same id, so it shares the home's outbox. The client sent the transaction with its first request, and learnt of the fork only from the reply.

**The fix.** `LightClientOn::resend` first has a server prove that it continues the home's newest header. `settle` uses it, and so does `submit` of a transaction that is outstanding, in every SDK.

**Tests.** `troth: forks::an_outstanding_write_of_one_history_is_not_sent_to_another`.

**Cost.** One more round trip for each transaction that is sent again. A first send costs the same as before.

**What is left.** A copy is still the same network. Anyone who holds a transaction that was signed for it can send it to the original until it expires. Only a number for each history, under every signature, would end that.

**Review.** An independent review found that the first fix left out the native `submit`, which resumed imports and the bindings use. That fix also gave every first write of `troth sql` the extra round trip, since the command sent through `settle`. Both are mended.

**Wrong guesses.** The test at first passed without the fix, since its write expired with its timeout of 3 s. It now has a life of ten minutes, and fails on 0bbf725c.

**[Named histories](../2027-01-10-a-name-for-each-history.md).** Under rules 4 a transaction is signed for one history, so none passes a declared restart. The test is `histories::a_second_restart_from_one_backup_begins_a_third_history_and_no_transaction_passes_between_them`. A copy that runs on a plain vouching keeps the name.
