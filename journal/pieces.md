---
area: proofs
summary: Large answers in pieces, each ended by a cursor of the server's choice
---

# Pieces: answers of any size, from servers that choose their own index

## The problem

One reply has a budget, so a large answer, or one that no index suits, needs several. The phone knows no keys, each page may
come from another server, and writes go on meanwhile. The pages must still fit together with no gap and no overlap.

## Options

These were reasoned through, not built.

| Page by | Why not |
|---|---|
| a key of the index | the phone would have to understand keys, and every server use one index |
| rank in the trie, from the counts | later pages are proven under later headers, where ranks have moved |
| the primary key, always | in the audit index ids are scattered, so each page would open the whole range again |
| the query's own order, always | `ORDER BY memo` has no summaries to prune by, so no page would ever fit |

## What was chosen

**A cursor is a condition.** The server names an order of plain columns and a position in it, and proves all that matches
up to there. The phone adds "after that cursor" to its next request. It keeps one cursor for each order that it has been
given, so every server may cut along whatever its index suits. The server tries the query's order first, which lets the phone
pass rows on at once; then the index's; then the primary key's, which always makes progress because its bounds are never
cut short.

**A limit is the same thing.** The server names the last row, and the verifier checks that the page is full. So it judges
each seal as it reads it, in one pass, with no heap.

**Later pages are "as of" the first.** A row that was replaced meanwhile is found in the history, with its `_until` shown as
NULL, so it looks as it did.

## What it costs

The first page is tried whole before it is cut, and a cut page is searched before it is written: up to three visits to a
node where one would do. A liar can send true but tiny pages, so the client takes the next page elsewhere after one.
