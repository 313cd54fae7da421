---
area: storage
summary: Pages by weight, with no seals on disk, and a cache keyed by hash
---

# Pages: how a trie lies on disk and in memory

The store that this entry describes has been replaced by [segments with tails](2027-01-05-segments-with-tails.md).

## The problem

Three indexes hold whole rows of about 62 bytes, and the target is 250 bytes a row on disk. A binary trie has two nodes a
row, and a seal is about 60 bytes, so storing every seal would take about 550 (computed). Queries must also read one
version while blocks write the next, with memory that does not grow with the table.

## What was chosen

**Pages by weight.** A node's weight is the bytes of the rows below it. A page holds a node and its descendants within the
same band of weight: up to 2 KB, then 16 times more for each level (at first 32: see [peak.md](peak.md)). The layout follows from the contents alone, so a test
can demand that a bulk load and any sequence of blocks leave *identical stores*. That also shows that no page leaks.

**No seals on disk, except on links.** Reading a page hashes it again, and compares the result with the link that led to
it. So damage is always noticed. (A query that only copies a page's rows now [goes by a checksum](query-cost.md).) Measured at 8M rows: **194 bytes a row** for all three indexes. The price is the cold
read: a `row` query takes about 31 µs when its leaf page is not cached, and 4 µs when it is.

**The cache is keyed by a page's hash.** All versions share it and nothing in it can be stale. The store is keyed by
position and overwritten in place, so a version is a snapshot of the store under the layers of later blocks. Saving every
few seconds writes a page that each block touches only once.

**Summaries stay encoded in memory,** and are decoded when judged. Decoded, the audit index's summary is 136 bytes; encoded,
about 30. A cached row takes about 240 bytes in place of 430 (computed), a branch is hashed straight from its children's
bytes, and an unchanged subtree is copied with one `memcpy`. Decoded words would be judged faster. That was not built.

**Changes wait until something reads the trie.** Most tries are never scanned during a block, so all their changes are
merged at its end, sorted and in parallel, page reads included. A statement that does scan sees every change so far.

## What failed

**Bulk loading through ordinary commits.** 8M rows left 516 to 704 bytes a row on disk in five runs, mostly files that
compaction had replaced but not yet removed, and took 23 to 35 s on 8 busy cores. Within one level pages finish in key
order, so each level now streams into fjall's sorted files directly: 194 bytes a row, and no compaction.

**Levels by weight alone.** An independent review chose 500-byte keys that made one path 3,500 nodes long while it stayed
light. All of it fell into one page of megabytes, too large for the cache, so a 500-row INSERT decoded it 500 times and ran for
5 s. A level now also rises with every 40 nodes of height.

**Checking every first row against the foreign key and the solvency rule.** That added half to the load's CPU. Rows that agree
in the columns of such rules are now checked once: 8M rows took 57 s of CPU in place of 89, and 499,000 rows a second in place of
365,000 (one run each, on 8 cores of a busy machine).

**Two fjall workers.** The first worker hands compactions to the others, and spins while none is free: 5 to 8% of all
samples in a profile. There were then four, until [fjall went](compaction.md).

## Wrong guesses

- That the interleaved key could use `at` as it is. Whichever power of two of seconds falls inside a month would then
  split the month before any amount does. Inside `interleave`, a time counts from the start of the key's period. This was
  reasoned, not measured.
- That finding a page's last row by a best-first search down to single rows was cheap. Reading subtrees of up to 16 rows
  whole, against a bound, cut a warm `page` from 67 µs to 40 and `mine` from 44 to 27. (Medians on a busy machine, at 8M
  rows before and 3M after, so only the direction is certain.)
