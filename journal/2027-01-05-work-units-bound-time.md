---
area: sql
summary: Everything that execution does is charged, and a search looks for what is charged too little
---

# Work units bound time

**Decision.** Everything that execution does is charged, by the bytes and the nodes that it touches. A search looks for what is charged too little.
The limits stay at 600,000 units for a transaction and 2,000,000 for a block.

Times are CPU time on one thread, hashing included, with all data in memory. The machine had 32 cores and a load of 50 to 140, which can double them.

## The problem

An independent review stopped the chain with one legal transaction. A small condition's charge was rounded down to nothing before it was multiplied by the length of
the row, so 21,000 short `LIKE`s on a row of 65 KB took 4.7 s. The charges had been fitted to a list of 25 transactions that we had thought of.

A deadline would have hidden this, but only a leader can have one. Validators that disagree about a deadline disagree about the state. So the charges themselves must hold.

## The search

`crates/database/examples/costliest` describes a schema, its rows and a hand-made transaction by a few dozen numbers. It keeps the worst case of each kind of transaction and
mutates those. A fuzzer of bytes was not tried: the costly cases need 600,000 rows with related keys, which no mutation of bytes would make.

| Worst case found | Before | After |
|---|--:|--:|
| CPU time for a unit | 58,000 ns | 681 ns |
| CPU time of a transaction | 3,035 ms | 497 ms |
| Memory for a unit | 7,564 bytes | 126 bytes |
| Memory of a transaction | 327 MiB | 74 MiB |

The figures before are from 320 cases. They are too kind, because the search stops growing a transaction once it takes a second. The figures after are from 1,320 cases.
Between the two, primary keys were limited to about 255 bytes, which halves the deepest path. With the longer keys and nearly these charges, the most memory was 193 MiB.

The worst case is now an ordinary one: a full transaction of short rows with scattered keys, with a scan after every 80, in a table of 600,000.
It leaves no margin under 500 ms on so busy a machine, and it has not been measured on a quiet one.

## What was charged too little

| Path | Found by | Now |
|---|---|---|
| `LIKE` on a row found by its key | the review | The price is added up in 256ths of a unit, and rounded once |
| A look-up of a long row | the review | A unit for each 32 bytes of the key and of the row |
| Long constants | the review | By their bytes, at every node and row |
| CHECKs and rules over sums | reading; the search reached 2,956 ms | At every row that comes or goes, by the same prices |
| One row written under each of 200 deep paths | reading; the search reached 1,789 ms for 30,805 units | By the nodes on the paths, also if the transaction is rolled back |
| Look-ups down many deep paths | the search: 1,598 ns a unit | By each one's own depth |
| Integer keys that make 14,000 subtrees 42 nodes tall | the search: 721 ms | Twice the price for a node that is much taller than its rows need |
| Going through 1,000 tables for each row | reading | Worked out once, with the schema |

## Charging for paths

| Option | Outcome |
|---|---|
| By the trie's height | Not built for writes, and taken out of look-ups. One member could make everybody's writes dear |
| Follow each change's path as it is made | Not built. Ordinary writes would pay for a second descent, and 5,000 rows under one path would pay for it 5,000 times |
| Count the new nodes after the changes are applied | It was how scans paid. It does the work before charging for it, and cannot tell whose nodes they are |
| **Count the distinct nodes on a transaction's paths, but only if the trie's height says that its other charges might not cover them** | Chosen. The count opens no subtree of under 512 rows |

The first version forgot which nodes it had counted, and charged a look-up in full for a path that the one before had just followed. Both made ordinary
transactions under one deep path too dear, and existing tests caught both.

## Ordinary transactions, and the review's

On 2M entries, with the units for a transaction's bytes, which do not count against its limit:

| Units | Before | After |
|---|--:|--:|
| 1,000 ordinary writes | 226,951 | 240,290 |
| 5,000 rows in one INSERT | 519,927 | 536,227 |
| The same with random ids | 523,034 | 539,334 |

In a profile of these and like blocks, the new accounting took about 2% of the time.

The review's transaction was sent to 12 servers on one machine, with a life of 20 s. Before, no block was finalised for 19.8 s, until it expired, and a minute had 157 blocks.
After, it was rejected within a second, the longest gap was 0.5 s, and a minute had 239 blocks.

## What is not done

- Units do not count waits for the disk.
- Reading ahead was bounded by rows, not by their depth. [That has since been fixed](bugs/2027-01-06-bug-J4-reading-ahead-for-failing-transactions-took-seconds.md).
- The search runs one transaction in a block, and grants no keys. It shows that costly transactions are hard to find, not that there are none.
