---
area: storage
summary: Cold images are stored by columns and decoded a page at a time, which halves the disk with the same root
---
# Packed images

## The problem

A row of Openhand took 657 bytes with its history, and 266 without, so 500M rows would take over 330 GB. A census showed that
LZ4 left most of that: an entry has about 19 bytes of entropy and took 48 in each index, and padding to 4 KiB took a further 12%.
A prototype that stored every image by columns reached 389 bytes, but made a query 75% dearer, because it decoded and hashed
a whole segment to open any part of it.

## What was built

- **Values lie in groups, one for each page of 24 rows or fewer,** under codes that the whole image shares. A reader hashes the
  stored seals, and decodes only the pages that it reaches.
- **Integers are bit-packed** against the best of four predictions, with up to four widths chosen by dynamic programming. A group's
  selectors come before its values, so no table is built and no value waits for the one before. The prototype's Huffman code built a table for each column of each image.
- **Text is one zstd frame for each column.** A header is split into its fields, and its parent is hashed again from the row before.
- **A packed image begins at any byte.** The pointer's length had 13 spare bits. Free space is kept in bytes, and handed out in whole blocks.
- **Unpacking gives back the same bytes,** which is checked before each image is written. Patches, charges and proofs therefore know nothing of it.

## Sizes

These are of `troth measure --rows 2000000 --seed 1 --load-into DIR`, in bytes a row, beside 6d5503c6.

| | Before | Columns, side by side | With terminated text at level 5 | Aim |
|---|--:|--:|--:|--:|
| Random ids, with history | 657 | 351 | **347** | 300 |
| The same after a fiftieth as many writes | 719 | 437 | **433** | 350 |
| Random ids | 266 | 152 | **148** | 145 |
| Sequential ids | 236 | 112 | **108** | 110 |

The load's headers used to have random parents. They now form a chain, as real ones do, and that accounts for about 38 bytes (*computed*) of the gain with history.

The aim with history is missed. About 81 bytes are the two hashes of 1.27 headers, and 64 are a receipt's id in its two indexes.
Two more steps would give about 295 (*computed*), and neither was built:

| Step | Gain | Why not |
|---|--:|---|
| No stored seals in archives | 21 | Opening one receipt would hash its whole segment, and a peer would hash all that it sends in a state sync |
| The second index of receipts points into the first | 32 | An image would no longer stand alone. Reading one would read others, and damage to one would spread |

## What it costs

Each commit loaded 4M rows with random ids, three times in turn on a quiet machine. `troth measure --from DIR` then ran on 8 cores at 4,167 queries a second, for 10 to 15 s after a warm-up of 5.
The load had packed every index. These are the median and the range.

| | Before | Packed | Change | Aim |
|---|--:|--:|--:|--:|
| µs a query, `--cache 8 --rows-per-s 100` | 140 (139–145) | 180 (174–191) | **+29%** | +15% |
| µs a query, `--cache 200`, 5,000 rows a second | 85 (84–86) | 99 (99–105) | **+16%** | none |
| µs a row in that run | 132 (128–133) | 148 (147–157) | **+12%** | none |
| Bytes a row after its 100,000 writes | 312 | 234 | −25% | 195 |
| Thousands of rows loaded a second, on 32 cores | 555 (536–576) | 549 (523–567) | none | |

**Both aims for CPU are missed.** In a profile with a small cache, zstd took 2.4% of the process and the rest of decoding 2.9%, beside about 12% for proving and the rest of the trie.
The mix was not profiled. Two causes are likely there. A base with a patch is decoded whole each time that it changes, and 100 corrections a second soon patch many segments of so small a table.
And the first write to a parked tail decompresses all of its image's text.

Three things remain to try: applying a patch only to the pages that it touches, a frame of its own for the tail's text, and leaving a load's live indexes to the background.
The last would put the cost off, and give up the sizes above for the first hours.

## Text

This is 350 of the workload's memos, which average 32 bytes, through zstd's Python binding.

| | Bytes a memo | µs to compress |
|---|--:|--:|
| A length before each, level 1 | 8.9 | 39 |
| The same, level 3 | 8.6 | 35 |
| The same, level 5 | 8.3 | 97 |
| A zero after each, level 3 | 8.3 | 45 |
| **The same, level 5** | **7.7** | 103 |
| The same, level 12 | 7.4 | 862 |
| Sorted, level 5 | 6.7, and about 1 for each row's number | 63 |

Each took 7 to 11 µs to decompress. The first guess was that only a trained dictionary could reach the prototype's 9 bytes. A frame of one image beats it.
A shared dictionary would also keep pieces of a row's text after the row was erased. The cost is that opening one page decompresses the text of all.

## Other choices

- **Many images in one extent** would have needed no change to pointers. But one live image would keep all the dead ones, with their text, until a compaction.
- **The rules decide when a store is packed,** although no block depends on it. A setting would let an operator lose the way back by accident, and a server that packed at once would have none.
- **A live segment waits 1,024 saves.** At 500M rows and the peak, a segment of a random primary key gets a row every 90 saves or so (*computed*). With a wait of 256, most would be packed between each two folds.
- **Holes, and not a shorter file.** Moving the file's end forward would mean moving live pages and hot images too.

## What failed

- Unpacking first built the image as a write does, by merging the stored seals. The fuzzer found within a second that the same bytes could then unpack once and fail once:
  merging a truncated summary reads whatever follows it in the batch's memory. Unpacking now only copies stored seals, which is also less work. The next 7.4M runs found nothing.
- A run of `troth chaos` during a migration reported two rejections as unlawful. The network had the solvency rule, which that checker does not model, and the rows show that both broke it.

## An independent review

**What broke.**

- A state sync and a backup merged their chunks as blocks do, and so wrote LZ4. The copy of a packed store was then about twice its size, which is all the room that the manual tells an operator to keep for it.
  Each merge of a snapshot now packs what it has made. Packing in the save would have been simpler, but a save must not use the pool's threads, and an update of a backup saves only once.
- The warning about that room took the file's length, which includes its holes. Counting only its blocks was tried and taken back, since the warning's one test fakes a large state by a hole. So the warning can come too early after a store has been packed.
- A write that found the disk full kept its blocks. That used to end the process. Recoding goes on, so they were lost until the next start, and zeroing would have missed what they held.

**What held.**

- Old versions, blocks and zeroing beside saves that recode all that they can. Afterwards the running store and a new start agree on every free byte.
- A refusal of each write of a recoding in turn, with pages within pages.
- Rows of up to 128 columns, with NULLs, the extremes of integers and versions, zeros within bytes, and texts of 20,000 bytes.
- Four servers of Troth 0.2.1 with 150,000 rows were upgraded, one went back, and the members voted. Six clients of `troth chaos` then ran for 330 s, beside a kill about every 10 s and one wiped disk.
  All five promises held, over 2,894 commits and 8,873 answers. The stores that had been left running shrank from 28 MB to 16, the fetched one took 16, and an old backup was updated across the vote.
- No charge reads an image's form. Prices and routes use only a segment's weight and the length and pages of its unpacked base.

**A cure for the CPU that failed.** The commit "Unpack a base that changes a second time" gave such a base an LZ4 image in place of a new patch, and weighed an opened page once and not twice.
It ran the mix above on 4M rows, three times in turn on a quiet machine. These are the median and the range, so it was taken back.

| | As it is | With that commit |
|---|--:|--:|
| µs a query | 96 (91–99) | 101 (100–102) |
| µs a row | 146 (143–148) | 152 (150–158) |
| Bytes a row written to the device | 4,059 | 4,217 |

So patches were a wrong guess. In a profile of the mix on 1M rows, decoding integers and rows took 2.2% of the process, zstd about 1%, and finding the ends of texts 0.4%. The aims for CPU are still missed.

**One larger run.** With memory capped at 65 bytes a row, 50M rows with random ids and no history loaded at 589,000 a second on 32 cores, into 152 bytes each. A start took 0.4 s.
On 8 cores it then took about 4,940 rows and 4,167 verified queries a second for 20 s, with a wait of 4.8 ms at the 99th percentile and a worst save of 167 ms. That is too short for any recoding.
