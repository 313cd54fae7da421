---
area: sql
summary: A block's changes are merged in batches and hashed in vector lanes; a row takes about a quarter less CPU, and not half
---

# Merging and hashing in batches

**The aim was to halve the database's CPU for a row, and it was missed.** An insert takes 21% less and an update 26% less.
An update reads 24% less, or half as much where tails are parked. Roots, charges and the file's format are unchanged.

## The problem

An independent review measured about 135 µs for an insert with random ids, against a roofline of 18, and 680 µs and 100 KB read for an update.
It found no hot spot, and local tuning had gained it only 10 to 15%.

## How it was measured

A scratch program, not kept, drove one `Database` with Openhand's schema, quotas and random ids on 4 cores. It loaded 8M rows and wrote 450,000 more, to bring the tails
into memory. Each run began from a copy of that file. It executed 48 blocks of 1,250 inserts, or 12 blocks of 99% updates, and saved after every twelfth.
The figures are the whole process's CPU time. Every version reached the same roots and charged the same work.

The machine was an otherwise idle AMD EPYC with AVX2, so eight nodes were hashed at once. The versions ran in turn, three times each.
**One version varied by up to 17%, so a single step of under 10% is not established.** Each line includes those above it.

| Version | Insert, µs | Update, µs |
|---|--:|--:|
| Before (`9593d8d`) | **99, 104, 95** | **492, 460, 421** |
| The nodes of one run are hashed in vector lanes (`ad31ff1`) | 107, 91, 103 | 431, 405, 417 |
| Up to 96 changes are merged as a batch, whose tails and then branches are hashed together (`437115e`) | 94, 87, 87 | 408, 418, 403 |
| Summaries of integers stay decoded from a node to its parent (`895f3c4`) | 96, 96, 90 | 461, 434, 452 |
| Keys and leaves decode only the columns that they need, summaries are written to a fixed buffer, tails are prefetched, a tail keeps its pages' seals when its base changes, and signers are looked up once (`e29995c`) | 90, 82, 88 | 403, 372, 357 |
| Tails share buffers, a batch's paths are prefetched a level at a time, and liblz4 replaces `lz4_flex` (`a6dd02b`) | 79, 75, 77 | 392, 345, 391 |
| A run's branches are found only as edits need them, and an update's look-up and change share one read | **74, 78, 81** | **340, 334, 355** |

| | Before | After |
|---|--:|--:|
| A block of inserts, median ms | 38, 39, 36 | 30, 32, 34 |
| Read for an update, KB | 74 | 56 |
| The same just after a load, when tails are parked | 144 | 72 |
| CPU for such an update, µs | 500, 492, 523 | 349, 368, 392 |
| An empty block, µs | 845, 688, 848 | 838, 808, 828 |
| Peak memory in the runs of updates, MB | 656 to 660 | 691 to 699 |

On a crowded Intel machine with AVX-512, at 4M rows and side by side, an insert fell from 155 to 112 µs, and an update from 988 to 737.
No whole server was measured.

## Wrong guesses, and what failed

These figures are from the Intel machine.

- **Vector hashing was expected to be the large gain.** Hashing was only 14% of an insert. One tail has too few nodes at each level to fill the lanes, so by itself it gained an insert nothing.
- **The `blake3` crate cannot hash short inputs side by side,** since its kernels take only whole blocks. The compression function is therefore ours, in safe code on `fearless_simd`.
  A test compares it with the crate at every length and vector width. Clients still use the crate.
- **Keeping summaries decoded first gained nothing,** and slowed updates. Encoding costs as much as decoding, and every node must be encoded to be hashed. The next step made it cheaper, but that was not measured apart from the rest of the step.
- **BMI2 for varints, with scans that decode only the columns that they judge,** gained 3%. Scans wait for memory and not for decoding, and older AMD processors run BMI2 slowly.
  The commit "Try BMI2 for varints" has it, and the next removes it.
- **Prefetching the paths of the next 16 transactions** gained 1 to 3%. It would compute keys of rows that nothing has checked or paid for, so it was not committed.
- **Batches of 32** cost the same as those of 96. **AVX2 in place of AVX-512** cost 3 to 6% more.
- **One thread in place of four** saved 9% of the CPU, but a block took 108 ms and not 49. Only decoding and admitting now stay on one thread, below 2,048 candidates.

| Compressing an image of 23.7 KB | KB | Compress, µs | Decompress, µs |
|---|--:|--:|--:|
| `lz4_flex`, even with its unsafe code | 16.4 | 78 to 81 | 18 |
| **liblz4** | 16.1 | 64 to 67 | 12 |
| liblz4 with an acceleration of 8 | 18.1 | 46 to 53 | 12 |

Both libraries write the same block format, and a test has each read what the other wrote.

## What is left

| Share of an insert, about | |
|---|--:|
| Folds: reading, rebuilding, compressing and writing a base | 35% |
| Tails | 20% |
| The crown's branches, and freeing the old ones | 17% |
| Statements and their forecasts | 15% |
| Adding up each fund for its rule | 8% |
| The journal's records | 4% |

An insert still makes about 80 nodes where the roofline counts 50, and a node's summary and copies cost more than its hash.
The last attempts at tuning gained 1 to 3% each. These larger designs were not built, and their gains are *computed*:

- Keep the seal of every node of a tail, so that an insert redoes about 6 nodes of it and not 15. That would about double the memory of tails, which is the scarcer resource.
- Fold half as often, which saves up to a sixth. It changes the roots, and doubles the tails.
- Edit a base page by page. Passes over all of its rows are about a quarter of an update.
- Compress a base in parts, so that an update reads less than three whole images. That changes the file's format.
