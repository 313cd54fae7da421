# H1: one member made every leader lose its round (partly fixed)

**How it showed.** A member sent 2.5 MB to each of 12 servers, once. On uplinks of 100 Mbit/s no block was made for over five minutes.

**Cause.** A block only names its transactions. The member made its own impossible to find by name, so all 11 voters asked the leader, which could not send 25 MB within its round.
The transactions stayed pending, and the next leader proposed the same ones. Signing a transaction differently for each server makes the voters ask in the same way.

**Fix.** For each round that was lost since its block's parent, a leader halves the bytes that it takes from each lane of the mempool, down to 4 KiB.
This does not depend on why the voters must ask. It is the leader's own choice, so no rule of voting and no format changed.

**Tests.** `simulation: relay::a_member_cannot_stop_the_chain_with_transactions_that_every_voter_must_ask_for`, and `a_member_that_keeps_uploading_such_transactions_cannot_stop_the_chain`.
Both fail without the fix. On 12 real servers with those uplinks, the first write after the attack took 1.0 s, and the chain had its usual pace within 5 s.

**Cost.** After three dead leaders in a row, a member's bytes beyond 256 KiB wait for one more block.

**The second fix.** Each new block ends that count, so the member could still cost several rounds before every block. With timeouts that grow (P8) it could instead make every round slow.
So a voter now notes whose transactions it had to ask for, when they were over 64 KiB and took over half a round's timeout to come (`relay/slow_asks.rs`). Once that has happened with f + 1 leaders,
it gives that lane only 64 KiB in its own blocks, except in one trial round in n + 1. That lasts for 2f + 2 trials after the evidence. Faulty leaders alone can neither start nor prolong it.
It costs an honest member on such links a wait of up to n rounds for each large transaction.

`relay::a_member_whose_transactions_came_late_from_several_leaders_spoils_few_rounds` and `a_member_that_signs_differently_for_each_server_and_keeps_uploading_spoils_few_rounds` fail without it.
At 30 Mbit/s the chain then makes 27 blocks in 10 s, where it made 11, and 40 with no attack.

**Still open.** A member's gossip can fill slow links, since each server that it gives a transaction to sends it to all. At 30 Mbit/s, 2.5 MB stopped the simulated chain for 8 s, and rounds were
lost for 6 s more until the voters knew the member. While a member uploaded 1 MB a second to each server at 100 Mbit/s, the chain made 17 blocks in 10 s, and 5 without the second fix.
Real servers send votes ahead of gossip, which the simulation does not. `relay::a_member_cannot_make_leaders_lose_their_rounds` shows it, and is expected to fail.
Gossip that announces a large transaction before it sends it has not been tried.

**A wrong guess.** The prototype counted a member's two lanes together. A thief with a staff key could then have crowded out the revocation of that key.

**Review.** An independent review read the first fix, and found nothing beyond what is listed as open.
A review of the second found two ways around it, by reading, and closed them.

- *Many keys.* A voter blamed the owner of the one key with the most late bytes. A member could spread its bytes over its staff's keys, so that an honest member with one larger late transaction was throttled in its place.
  Bytes are now counted by lane, from 32 samples, and a lane is blamed only for over 64 KiB of its own. The test is `slow_asks: a_member_cannot_shift_the_blame`.
- *Revoked keys.* A member could revoke a key while its transactions waited, and nobody was blamed for them. A key that was revoked lately now counts for its former owner, by the lookup that charges the member's quota. Only that lookup has a test, in `junk.rs`.

A throttled lane keeps its order, so its small writes also wait behind a large one for the next trial.
