---
area: proofs
summary: A materialized view is an entry among its table's indexes, is derived and never copied, and lets a proof show only the greatest groups
---

# Materialized views

## The problem

An auditor's first questions needed every row. At 17M of Openhand's entries, the ten greatest payees and the number of distinct payees each took over 20 MB of proof, and 35 of the
151 audit questions exceeded their result by over 50 KB. An index cannot help, since the greatest group can lie anywhere in it.

## What we built

Validators keep one row for each group, in a trie whose summaries bound every figure. The server chooses a view, and the verifier translates its own scan into a scan of that trie
([over.rs](../crates/model/src/query/over.rs)). The planner only adds a permission, `Totals::wanted`, so a plan gives the same rows from any proof.

| Question at 17M rows | Bytes before | With the default views |
|---|--:|--:|
| The ten greatest payees | over 20,000,000 | 6,845 |
| Distinct payees | over 20,000,000 | 1,163 |
| The donations to one country | over 20,000,000 | 1,641 |
| The ten funds that raised most in a month | 573,169 | 2,117 |
| A fund's donations by day for two weeks | 884,436 | 11,362 |
| Questions within their result and 50 KB | 116 | 129 |

With [four more views](../examples/openhand/more-views.sql), 135 fit. A fund's distinct donors then take 1,860 bytes instead of 663,215, and its greatest payees 7,330 instead of 2,229,283.
But a write takes 663 units, and one transaction can no longer insert 2,000 entries, so those are not among the defaults.

These are bytes of verified proofs with 900 added for each header, from a database without consensus and with sequential ids.

## Choices

**A view is an entry in its table's `indexes`, and not a hidden table.** The first design gave it a table id, and a special index number in a proof. Then every read range, guard, write,
state sync, backup and listing would have had to refuse or skip it, and forgetting one would let a transaction abort on it. As an index it has no id to name, and it gets its state, its condition, its trie's number,
its job and its drop from code that exists. The table of its groups is computed from the definition, so six views add 1,488 bytes to the catalogue. The price is that it counts among the 32 indexes,
and that code which walks `indexes` must ask `is_view`. `ready_indexes` does that for every search.

That price was paid once. `Tables::change` also maintains the one unfinished index, and so it put ten of the table's own rows into a half-built view. The test that compares each height of a build with a bulk load found it.

**A block changes a group's row at most twice.** Replacing the row for each write would cost a look-up, a delete and an insert, or at least 40 units for each view, however busy the group.
Instead the first change in a block pays for the path, later ones add to figures in a hash table for one unit, and sealing writes the result.

| Openhand's writes, one row in each | Work units without views | With the six | Processor time of execution, µs |
|---|--:|--:|---|
| Blocks of 1,250 | 271 | 410 | 92 and 116 without; 135, 163, 144 and 152 with |
| Blocks of 100 | 279 | 719 | 203 without; 380 and 367 with |

The times are from a machine with a load of over 100, and leave out signatures, gossip and saves. They suggest that execution grows by about 45%, and not by the third that we had aimed for.
Small blocks suffer most, since nearly every group is then changed for the first time. A view's rows all have version 0, so none joins a tail, and each change rewrites its segment's base.
Nothing reads a view's segments ahead yet, as is done for primary keys.

**A proof says whether it is narrowed.** The verifier could have narrowed whenever that is possible. But a saved answer is planned again under the catalogue that came with it, and that may have
its first view although the client's did not. One byte removes the doubt.

**The server uses a view only where an index would take over 8 KiB.** The code for views is in the browser's second download, so the first grew by 894 bytes, and the second by 17,100.
We first also kept every ungrouped total on the index that was plainly made for it, to save pricing. That was wrong: a fund's total over a week took 115,728 bytes from `entries_audit`, and two questions missed their target.

**`EXPLAIN` suggests a view only if it can leave groups out, or if no index would help.** An index also serves the past and the rows.

**A backup's update adds only what has changed.** It walks the primary tries by their summaries of `_since` and `_until`. A state sync and a repair read the table's primary trie once for all its views.
A load adds up each batch and merges equal keys, so it needs no further pass. Loading 17M rows took 265 s of processor time without views, and 299 s and 374 s with them, on that crowded machine.

## Left out

Medians, `min` and `max`, conditions with arithmetic on a key, and views of the past. A compound query's later steps name a height, so they use a view only while that is the server's newest.

## An independent review

- **The verifier held.** Reading `Requirement::over`, `piece_of_view` and the order of ties found nothing. A new test puts 1,500 random totals inside subqueries, unions, windows, `DISTINCT ON`,
  `EXISTS` and correlated subqueries, with odd bounds in `HAVING`, and each has the rows that it has without views.
- **`troth dump` listed a dropped view** with an empty name, since it was written beside this change. It now uses `listed_views`.
- **Fewer rows fit in a transaction.** Beside 200,000 rows, one transaction inserted 2,000 payments of random funds, payees and countries without views.
  With them 1,300 fitted if they were dated within a month, and 1,000 if within 900 days. Each of the importer's full batches of 1,500 would be rejected once, so beside views it now sends 700.
- **The first download** went 1,238 bytes over its ceiling. Deferring the messages of failed answers and the lowering of arithmetic paid for that.
  Deferring all of `Lowering::expression` did not work, since the planner tries it on the two columns of every join.
- **Faults held.** The seeded test of features passed on a new network, and on one that Troth 0.2.1 founded, upgraded one validator at a time and voted to rules 4.
  Views were built there across a reboot, a pause, a crash, a restore and changes of committee. An earlier run of that second seed timed out under rules 3, on a machine with a load of 600.
- **The cost in processor time is still open.** Reading ahead would hide waits and save no work, and dropping a view would lose questions that the target of four in five at 80M rows is computed to need.
  The benchmark and the demo now have the views, so the next run on a quiet machine will show their share of a whole row.
