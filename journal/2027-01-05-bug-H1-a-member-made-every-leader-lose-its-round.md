# H1: one member made every leader lose its round (partly fixed)

**How it showed.** A member sent 2.5 MB to each of 12 servers, once. On uplinks of 100 Mbit/s no block was made for over five minutes.

**Cause.** A block only names its transactions. The member made its own impossible to find by name, so all 11 voters asked the leader, which could not send 25 MB within its round.
The transactions stayed pending, and the next leader proposed the same ones. Signing a transaction differently for each server makes the voters ask in the same way.

**Fix.** For each round that was lost since its block's parent, a leader halves the bytes that it takes from each lane of the mempool, down to 4 KiB.
This does not depend on why the voters must ask. It is the leader's own choice, so no rule of voting and no format changed.

**Tests.** `simulation: relay::a_member_cannot_stop_the_chain_with_transactions_that_every_voter_must_ask_for`, and `a_member_that_keeps_uploading_such_transactions_cannot_stop_the_chain`.
Both fail without the fix. On 12 real servers with those uplinks, the first write after the attack took 1.0 s, and the chain had its usual pace within 5 s.

**Cost.** After three dead leaders in a row, a member's bytes beyond 256 KiB wait for one more block.

**Still open.** Each new block ends the count, so on links that are too slow for even one large transaction the member costs several rounds before every block, for as long as its transactions live.
`relay::a_member_cannot_make_leaders_lose_their_rounds` shows that at 30 Mbit/s, and is expected to fail. Faulty leaders could also end the count with empty blocks (read only).
Timeouts that grow (P8) would let such a block through, so the rest of this fix should be designed with them.

**A wrong guess.** The prototype counted a member's two lanes together. A thief with a staff key could then have crowded out the revocation of that key.

**Review.** An independent review read the fix, and found nothing beyond what is listed as open.
