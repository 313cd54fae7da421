---
state: partly fixed
---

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

**The third fix: gossip is paced.** Each server sent all that it was given to all its peers at once, and votes queued behind that. At 30 Mbit/s, 2.5 MB stopped the simulated chain for 8 s.
A member that kept uploading stopped it for as long as that lasted. Priorities do not help, since neither a message that is being sent nor a socket's buffer can be overtaken.

- Peers now acknowledge gossip, once for each 8 KiB or more. Only a window is in flight: what the link has been seen to carry in its shortest round trip and 50 ms more, and at least 32 KiB (`gossip/pace.rs`).
  The slowest peer that a quorum needs sets the pace, so f peers can neither stop it nor speed it up. Without any acknowledgement 32 KiB a second still go.
- A transaction that does not fit the window goes in pieces. Each piece has the digest of the whole, so that lost messages cannot splice two transactions into a forgery.
- Lanes take turns (`gossip/outbox.rs`). What waits for gossip waits in the mempool, under its limits.
- A leader carries only one window of a lane's transactions that it has not gossiped yet. The rest wait for their gossip.
- A lane that signs one transaction in two ways is throttled at once. Only the holder of the key can make that evidence.
- A transaction that is too long for its lane's share of a block is passed over. Before, a throttled lane's small writes waited behind its large one for the next trial.
  No order among a member's unconfirmed transactions was ever promised.

None of this is a rule of voting. It changes only when gossip is sent, and what a leader chooses to propose.

| Seven simulated servers at 16 Mbit/s, while a member uploads to each for 20 s | Blocks of 80, before | After | Another member's longest wait |
|---|--:|--:|--:|
| Large transactions | 0 | 72 | 2 s |
| Small ones | 0 | 74 | 1 s |
| Large ones, signed differently for each server | 0 | 49 | 2 s |
| The same, without the throttle for two signatures | 0 | 31 | 6 s |
| So many that no voter has room for gossip | not run | 43 | 5 s |

On 12 real servers at 30 Mbit/s, the first attack left 53 blocks in 26 s before, and 96 after. While a member uploaded 1 MB a second to each, there were 10 blocks in 28 s before, and writes took up to 8 s.
After, there were 47 in 26 s, and writes took up to 3 s. Those are single runs on a busy machine, of a release build before and a test build after.

The tests are those rows, from `relay::a_member_that_keeps_uploading_more_than_the_links_carry_does_not_stop_the_chain` on, and `an_honest_members_large_transactions_cross_slow_links_without_costing_a_round`.
`gossip/tests.rs` and `gossip/pace.rs` have lost pieces and lying peers, and `ordering: a_throttled_lanes_small_writes_pass_its_large_one` has the last point.
`relay::a_member_cannot_make_leaders_lose_their_rounds` was the expected failure. It now passes even without the pacing, presumably because its small transactions pass the large ones, and then hide nothing.

**What pacing costs.** Servers from before and after do not understand each other's gossip. A server holds up to 512 KiB of pieces for each peer. With a round trip of 80 ms, gossip uses only two thirds of a slow link, and in a model 37% of one of 1 Gbit/s. On the slow one,
five large transactions took 12.5 s where the link needs 7.3 s. A window starts small and doubles with each round trip, so a server's first large transaction waits for about four.
If a route becomes over 50 ms longer, its window falls to 32 KiB. At first it stayed there until a restart, as an independent review noticed. Now the shortest of 255 late acknowledgements in a row
becomes the route's length (`gossip_regains_its_pace_after_a_route_has_become_longer`). The simulations of full links take about twice as long to run.

**The fourth fix: voters keep the gossip that they cannot take.** A member could still make voters ask, by keeping each server's lane full of other transactions, or by signing differently for each.
Every voter had heard those transactions, and had thrown them away.

- A server now keeps up to 2.2 MB of each peer's gossip that its mempool could not take, until that is ordered or expires (`pending/overflow.rs`). It does the same with what a final block left out.
  This serves only to put blocks together. It is never proposed, and its signatures count as unchecked. A peer displaces only its own.
- A server gossips at most 1.1 MB of a lane ahead of its blocks, so both of a member's lanes fit. On a quick link it is four windows if that is more, since asking is cheap there.

No rule of voting and no format changed. A block that is put together still counts only if its head commits to those very bytes.
The simulations of full lanes and of differing signatures went from 42 and 46 blocks of 80 to 79, and another member's longest wait from 6 and 2 s to 1 s.
The tests are `a_member_that_makes_voters_ask_for_its_transactions_does_not_slow_the_chain`, which was the expected failure, `nor_does_one_whose_signatures_differ_slow_it`, and the unit tests of both limits.
It costs 2 MB of reserve for each validator, so the least memory among twelve rose from 1,344 MB to 1,368. A lane's small writes can wait for their own server's turn as leader while 1.1 MB of that lane wait for a block.

**Why the simulations were slow.** `a_member_that_signs_differently_for_each_server_and_keeps_uploading_spoils_few_rounds` took 140 s of CPU, and once ran into the test runner's limit on a busy machine.
A profile put 62% of that in fractions of big integers, and much of the rest in their allocation. The engine's simulated network works out the rates of all 132 connections again whenever any message starts or ends.
The lab now has the same model of an uplink in plain integers (`simulation/uplinks.rs`), and that test takes 30 s, with the same workload, limits and seed.
The new model shows the fault as the old one did: the figures from before the fourth fix were taken with it. Simulations without a limit on uplinks are not touched.

**Still open.** A faulty server can pass each of a member's transactions on to one peer only. Rounds are then lost until f + 1 leaders have been late, and in each trial.
`relay::a_member_and_a_faulty_server_together_do_not_slow_the_chain` shows it, and is expected to fail: 9 blocks were made in the first 10 s, in place of 37.
By reading, two members together can still overfill what a voter keeps, and one can hide a transaction behind four whose ids begin alike. A leader could propose only what a quorum has announced that it holds.
That was not built: every server would announce every transaction, and one whose announcements were lost would still need a trial.

**A wrong guess.** The prototype counted a member's two lanes together. A thief with a staff key could then have crowded out the revocation of that key.

**Review.** An independent review read the first fix, and found nothing beyond what is listed as open.
A review of the second found two ways around it, by reading, and closed them.

- *Many keys.* A voter blamed the owner of the one key with the most late bytes. A member could spread its bytes over its staff's keys, so that an honest member with one larger late transaction was throttled in its place.
  Bytes are now counted by lane, from 32 samples, and a lane is blamed only for over 64 KiB of its own. The test is `slow_asks: a_member_cannot_shift_the_blame`.
- *Revoked keys.* A member could revoke a key while its transactions waited, and nobody was blamed for them. A key that was revoked lately now counts for its former owner, by the lookup that charges the member's quota. Only that lookup has a test, in `junk.rs`.

**Review of the pacing.** An independent tester found that a rolling restart could leave a server's gossip at 32 KiB a second. Gossip waited until one peer had room for half the window of another.
Peers that had just come back had small windows, and those that then went down kept their large ones, so that room never came. Liars could have done the same by their silence.
On 12 real servers, an import of 12 MB then took 54 s and 61 s, against 10 s without the first outage. No peer now needs room for more than half of its own window, and the second import is as fast as the first (single runs on a busy machine).
The test is `gossip_keeps_its_pace_when_some_peers_come_back_and_others_go_down`. The table above is from before that change. Over five seeds its last row has 22 to 43 blocks before, and 34 to 37 after, and it had 23 once other changes had been merged.
A first version made each peer wait for half of its own window even if that was the larger. `nor_does_one_that_keeps_signing_differently_for_each_server` then failed, since one write waited 6 s where 5 s are allowed.
The version that was kept differs only where gossip would have been held back, and passed with six seeds of six. But the code from before this review also gave 6 s with one of those seeds, so that wait is part of what is still open,
and an unrelated change can bring it about. Presumably the write went to a leader whose uplink was still full of its answers in a trial.

An import of 60 MB, while two of seven servers at a time were paused or killed, took 28 s with pacing and 30 s without, and lost nothing. Reading found no way for a lying peer's pieces or acknowledgements
to take unbounded memory, or to get an honest peer or member blamed.

An independent tester of the fourth fix read it for memory without a bound, for unchecked signatures that get proposed, and for a lane that is never gossiped again, and found none.
Without the kept gossip, its two tests fail with 37 and 46 blocks of 80. All 13 simulations of limited uplinks end alike under the old model and the new one.
Under the new model, seven of them fail if the pacing and the fourth fix are taken out, six of those with no block at all. By reading, it is kinder in one way: a message to a dead server takes none of the uplink.
Faulty peers that flooded real servers with gossip did not raise their memory much: see [the runs under a memory cap](../2027-01-06-the-runs-under-a-memory-cap.md).

## Two attempts at the rest

A leader cannot know that others hold what it has only heard by gossip. So we let it propose at most 64 KiB of such transactions from a lane, and left the rest to the server that took them from the client.
Both forms are in the commit "Try cheaper proposals of heard transactions, and another payer for unfitted ones". These figures are from seven simulated servers.

| That limit applies | Blocks in the attack's 10 s, where 37 came before | Ten honest writes of 200 KB in a row, on fast links |
|---|--:|--:|
| never | 9 | 5 s |
| always | 40 | 18 s |
| to a lane whose transactions came late from one leader | 32 | not run |

Both pass the expected failure, and neither was kept. The first slows every large write on every network. With the second, one faulty leader can do that to an honest member, on any links and with no member's help.
In both, a large write is never proposed if its server lags or has died. The second would be worth finishing if a server that is offered a held transaction again gossiped it as its own.
