---
state: fixed
---

# X1: one member had the honest leaders suspended

**How it showed.** In an independent stress test, a member proposed keys as servers, granted them to its staff, wrote with them and revoked them meanwhile. With validators 200 ms apart, each hit suspended an honest leader for minutes, until nobody could write.

**Cause.** A leader proposes before it has executed the newest blocks. What a revoked key has signed is usually paid for by its member. But this key fell back to being a candidate's, for which the rules know no payer, so its bytes were the leader's junk.

**Every way from admissible to no receipt.**

| What happens between the proposal and its execution | Before the fix |
|---|---|
| The transaction expires, or an ancestor includes it | The leader leaves it out |
| Others cost more than they seemed to | The member pays |
| The key is revoked, replaced, barred or expires; the member is dropped or runs out of quota | The member pays, for 128 blocks |
| The server announces itself again, or is dropped | 768 bytes are excused, which is all that a leader takes |
| A key that is also a server's is revoked | **Junk,** also if it signed announcements as a staff key |
| A server's key is granted | **Junk.** Its announcement now counts against the member's allowance, and pushes a large transaction beyond it |
| A proposal lowers the quota of a member that has not paid for 128 blocks, and has used up its account for rejections | **Junk** |
| A verdict is 32 blocks old, and its leader is 120 behind | **Junk,** since that is over 128 |

**The fix.** Who pays is part of the rules, but who is blamed is each voter's own affair, so running networks get this with no vote.
Beside a block's junk, execution reports the newest recent block that granted or revoked a signer's key which is also a server's, or set a signer's quota. Voters excuse a leader's first block with transactions after that.
For its part, a leader fills no block until it has executed every filled block before its own last one, and has rid its mempool of what those made inadmissible. So it needs no second excuse, unless it restarts in between. A leader in the quorum that opened the window has done that already.
A revocation now outdates every earlier verdict of the intake, which replaces the executor's list of revoked keys. A leader stops filling blocks when it is 95 behind.

**What was rejected.**
- Refusing keys with two roles at the intake. Anyone could then disable another member's next key, by proposing it as a server first.
- Excusing such a key for all 128 blocks. A party with a validator and a member could log 128 MiB for 3 MB of quota.
- Charging the member, as the report proposed. That needs new rules, and covers only one row of the table.

**Tests.** `simulation: hostile_member` races a seeded member's statements on slow links. `governance: junk` has the three changes that make junk, and one that must excuse nothing. `ordering` has the two halves of the rule.

**Cost.** A validator that is a whole rotation of leaders behind the quorum proposes an empty block in some turns. With a member's help, a Byzantine leader can log two unpaid blocks for each candidate, which costs that member 3 MB. The log is trimmed, and no row is stored.
Validators that have not been upgraded still suspend honest leaders.

**A second search** went through each variant of `Inadmissible`, and each input of `Ledger::pay_in_vain`. It found four more ways, and none of their fixes needs a vote.

| What happens between the proposal and its execution | Why it was junk | Now | Test |
|---|---|---|---|
| A key with a share expires, while its member's account for rejections has long been empty | The first transaction used up the share. An expired key's height is not updated, so it seemed to have been barred all along. One member could do this alone | No mempool holds a transaction that outlives such a key | `no_mempool_holds_what_the_expiry` |
| A member is dropped just after its quota was lowered | The row that dated the change was gone, and the excuse with it | The drop excuses too | `a_member_is_dropped_just_after_that` |
| A quota is lowered while a signature is being checked | The transaction entered the mempool after the eviction | A new quota outdates earlier verdicts, as a revocation does | `a_quota_is_lowered_long_after` |
| A transaction comes back from a void block that a faulty leader dated ahead | It could expire over an hour after the next block | The leader leaves it out | `a_leader_orders_nothing_that_expires_too_long` |

These make no junk: a new scope, which starts the grace afresh; a change of the schema, since such a transaction gets a receipt; new rules, which allow every older statement at the same least work; and a lower allowance, which the leader sets itself.

Under [rules 3](2027-01-09-bug-N4-a-validators-key-becomes-a-members.md) a revoked key never falls back to being a candidate's. A candidate's first announcement can still meet a grant of its key, so the excuse stays.

**Review of the first fix.** An independent review looked for further ways to junk, found none, and reran the tester's case. It led to one more test, and to announcements being screened again only after a block with transactions.
