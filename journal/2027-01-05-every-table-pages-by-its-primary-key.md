---
area: proofs
summary: Whole keys in summaries, and a limit on their length, so that no writer can stop state sync
---

# Every table pages by its primary key

State sync reads each table page by page. If one page cannot be proven, no wiped validator and no new mirror ever starts again.
An independent review showed one way to cause that. Looking for the whole class found a second.

| Attack | Before (*measured*) | After (*measured*) |
|---|---|---|
| 70,000 public keys with one prefix | a wiped server stayed at 202,600 of 272,604 rows (the review's run) | it syncs. Such keys also [cannot be granted](2027-01-05-a-grant-needs-proof-of-possession.md), so the test puts them in the genesis state |
| 15,002 primary keys of 502 bytes that branch at every bit, each updated once | all 4 servers refused to page the table, and a wiped one stayed at 6,300 of 30,124 rows | keys that long are rejected. With the longest that are allowed, it syncs |
| 1M ids, and 128 extreme ones | one part (*computed*) | no part has over 100,000 rows |

## Summaries keep primary keys whole

`troth_keys` kept 8 bytes, so no cursor could fall between keys that shared them. It now keeps all 32.
`troth_receipts` still keeps 8 bytes of its id. That is a hash, so each further row with a given prefix costs 2^64 hashes, and whole ids
would add 48 bytes to every seal in the proof of every write.

## A primary key takes at most 257 bytes

My first guess was that whole keys were enough. They are not. A writer who adds two keys for every bit of a long one makes a path
4,000 nodes deep, and each seal beside it holds two whole keys: 4 MB for one path. A page has two ends, in two tries, and a reply has 6 MiB.
`Table::primary_key_bytes_max` solves that inequality for each table. The other options were *computed*, not built:

| Option | Why not |
|---|---|
| Code each bound in a proof against the one before | The writer chooses the suffixes, so a path still takes 2 MB |
| Also cut each bound just after the place where it differs | It would fit 504 bytes, barely. But it changes every merge of summaries, and `min` and `max` could no longer be read from one |
| Choose cursors so that a page has one deep end | It allows about 370 bytes, and complicates the prover |
| Hash the end of a long key | Rows that share a prefix would lose their order, which is the first attack again |
| Reject a write that makes a trie too deep | One member could then keep others from deleting their rows |
| Larger replies | They raise what one liar can cost a client |

The limit was 504 bytes. `VARCHAR(255)` of ASCII still fits. Other indexes keep the old limit, because a scan that they cannot page falls back to the primary one.

## State sync always uses the primary index, and cuts parts by counts

State sync refuses a cursor in any other order, so nothing that writers store may steer its scans to another index. I first gave the prover a special
case for them, and removed it when no test could tell: the choice of index settles on the primary one for such a scan from the schema alone. A test keeps that so.

Parts were equal ranges of ids, so one extreme id put a table into one part. That does not stop a sync, since a part is streamed to a file, but it
takes away seven eighths of its parallelism. Ranges are now halved until proven counts say that they are small, at most 192 times. A table whose key starts
with text is still one part. A peer whose pages do not advance, or are nearly empty, is replaced.
