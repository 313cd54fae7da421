---
area: sql
summary: Conflicts by ranges, running balances, reading one's own writes, and an ending for every write
---

# Transactions

**The promise:** a transaction commits only if no conflicting write landed between its read height and its commit.
**The difficulty:** a phone reads seconds before it commits, holds no lock, and one fund may take most of all writes.

## Conflicts are judged by ranges
| Option | Why not |
|---|---|
| Locks | A phone that goes quiet, or a hostile member, would hold them |
| Send the versions of the rows that were read | Misses phantoms, and a sum proven from summaries has no rows to name |
| Replay the blocks since the read against its conditions | The cost grows with the wait: 14,400 blocks an hour |
| **Send the conditions** | Chosen |

Every row carries `_since`, every old version `_until`, and summaries bound both. So "did anything in this range change
after height h?" is a scan of the live trie and one of the history, and a subtree that has not changed is never opened.
The row that it finds names its writer, so an abort names the winner. The check sees earlier transactions of its own block.

## What a query reports
The phone decides the ranges, since only it knows what the answer depended on. A writer who reports less than it read
cheats only itself: the schema's rules do not rest on reads.

The first idea was to report the scans that were asked. That is too wide: a page asks for spare rows, a join fetches
partners for rows past the limit, and how far each goes depends on where a server cut its pieces. So the ranges come from
the plan and the answer's last row instead ([footprint.rs](../crates/verify/src/answer/read_set.rs)).

They are still wider than they need be in these cases:
- A conflict is a change to a row, also to a column that was not selected.
- A condition that only the phone can judge, such as `abs(n) < 5`, does not narrow a range. Nor does a LIMIT on groups, or
  on an order by an expression.
- Beyond 64 KiB of join keys, the joined table counts as read at every key.

## Reading one's own writes
Refusing every such query is safe, but `INSERT; SELECT` is what people write. Having a server run the pending statements
would need a proof of execution. So the phone fetches the rows that its UPDATEs and DELETEs touch, runs the statements on
them, and adds the result to each verified piece. Cursors divide any rows, also those that no server holds, so pages,
totals and joins needed no second implementation. It costs one more round trip, and one for each joined table.

A row has no version before it commits. A query that would read one is `invalid`; so is one after more changes than a
request can list. The schema's rules are checked only at the commit, so until then a doomed row is shown like any other.

Random queries test both halves ([transaction.rs](../crates/testkit/tests/agreement/case/transaction.rs)): what a transaction
sees must equal the answer after its commit, and an answer that others changed must not commit. In 1,000 rounds of each,
62 and 122 answers did change (*measured*).

## Not conflicting at all
Inserts, `SET budget = budget - 500` under a CHECK, and `ASSERT` read nothing beforehand. Servers run them at their place
in the block, so they can be rejected but never aborted.

A rule over sums could have been a balance row kept by a trigger. Every donation would then rewrite that row, fill its
history, and abort whoever had read it. Instead a group is added up from the parent state's summaries when a block first
touches it, and kept as a *running balance* while rows come and go. That is why such a rule takes only counts and sums: a
minimum cannot be kept as rows leave. It is checked as each transaction ends, so the order of statements does not matter.

In guards and rules a sum of no rows is 0. With SQL's NULL, a CHECK would come out unknown and pass, and a fund that had
received nothing could pay out anything.

## Trying again
Only an abort is tried again, after a random part of a window that doubles from 0.5 s to 32 s. In a model where one of 100
phones wins each half second, all are through after 761 tries and 100 s. Coming straight back takes 5,050 tries and 50 s,
if the load slows nothing (*computed*, by the test in [backoff.rs](../crates/client/src/write/backoff.rs)).

`troth sql` has no `--retry`. A script cannot compute from what it read, so its numbers come from an earlier look. To send
them again under fresh reads would be the very lost update that the abort prevented.

## Every ending
- **A transaction that only read** is sent with its ranges if there is a key, because `committed` must mean the same for
  all. It can then abort. Without a key it is `ok`: its answers were all true at one height.
- **The expiry follows the timeout,** 5 s before it and at least 10 s. At first it was 60 s against a timeout of 20 s, so a
  lost write always ended as `unknown`. The price is that a stall of over 15 s now expires a write that might have landed.
  Every server must be asked before the expiry, or eleven silent ones would use up a write's life.
- **The signed bytes are on disk before they are sent,** and stay until the outcome has been printed. Keying them by their
  text would have merged two payments that look alike, so only `troth outcome` ever sends them again.
- **A stranger's or a revoked key** gets no receipt, or strangers could fill the state. Once a quorum has refused, the phone
  proves that the key is not listed and says so. The status is still `unknown`: the key might be granted before the expiry.
