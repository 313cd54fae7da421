---
area: storage
summary: Tails are spilled and cold pages of the crowns stay on the disk, for a few percent of CPU
---

# Memory that follows the working set

**Memory now follows what is being written, and a shortage of it is no longer a cliff.** The price is some CPU when memory is ample.
The second aim, an insert for 50 µs and an update for 230, was missed. No root and no charge has changed.

## The problem

An independent review found three things (*second-hand*). With 40% of the tails in memory a row wrote 24 KB and read 38 KB, since parking a tail rewrote its base.
The crowns of receipts, headers and history took twice the memory of those of the entries. And headers alone would stop the smallest server after about 105 idle days.

## What was built

- **Spilled tails.** The review's prototype gave each tail a block. Tails average under 2 KB, so several now share one, which needed extents with several owners.
- **Pages of the crown,** which go to the disk in place, for every version that shares them.

These options were weighed and not built:

- **Replacing a cold subtree in the next version** would cost nothing on a busy path. But the saving thread decides what is cold, and the executor makes versions, so the two would have to hand subtrees and their extents back and forth.
- **One owner for each extent,** with a page leaving memory only when nothing shares its nodes. A page that a block has just changed always shares them, so one block could pull in a whole crown.
- **Paging every trie by age.** After a quiet night, the morning's peak would find everything on the disk. Only receipts, headers and histories leave memory by age.

A forecast used to know nodes by their addresses. A page that is read twice has two addresses, so it now knows them by their hashes.

## Figures

They come from `troth measure --history --ids random` on four cores of a busy virtual machine, whose disk was shared.

| | Before | After |
|---|--:|--:|
| Crowns at 4M rows, bytes a row | 16.4 | 5.9 |
| Crowns and tails at 10M rows, bytes a row | | 19.9 |
| A start at 10M rows from a cold disk, s | | 0.9, 1.4, 0.9 |

A start at 100M rows would take 9 to 14 s (*computed*), and longer once the journal has grown to twice its live records. Nothing above 10M rows was run.

| Laps at 10M rows, offered 5,000 rows a second, with `--cold` | Rows a second | Written, KB a row | Read | CPU, µs | Longest save, s |
|---|--:|--:|--:|--:|--:|
| `--tails 40` | 4,916; 5,000; 5,000 | 7.2; 8.1; 7.1 | 9.3; 8.6; 8.4 | 160; 156; 146 | 0.7 |
| The same, while other work saturated the disk | 3,331; 3,335; 938 | 8.1; 8.2; 7.4 | 8.6; 8.9; 9.1 | 157; 163; 205 | 12.2 |
| A tenth of the tails and a quarter of the crowns, on that disk | 1,666 | 17.5 | 14.5 | 275 | 8.7 |

On that saturated disk a save took 3.6 s even with every tail in memory. At 4M rows and a quiet disk, a fifth of the tails and 6 MiB of crowns carried the peak, and wrote 12.2 KB a row.

## What it costs

Entering a page takes a lock and a reference count. These runs had 4M rows, ample memory, and the peak's writes beside 4,167 queries a second. Each pair ran in turn.

| CPU a row, µs | Before | After |
|---|--:|--:|
| Pages at every level | 103, 96, 100 | 117, 103, 106 |
| None above 262,144 rows, except in archives | 96, 99, 98 | 103, 106, 106 |
| **None above 262,144 rows, except among the headers** | 93, 81, 94 | **97, 100, 97** |

A query took 99, 87 and 107 µs before, and 102, 105 and 105 after. The later two builds also had a few unrelated changes, and the earlier tables were measured before the last step.

## The CPU for a row

The profile of an insert is flat. The largest items are LZ4 at 7%, the allocator at 6% and copying at 5%, and no other function reaches 3%.

- **Compressing each page of a base by itself** would let an update or a query decode less. On 535 images sampled from a loaded store that made them 18% larger.
  A fold puts 32 random rows into about 22 pages, and so changes three quarters of them anyway. Updates are 2% of the writes, and would need three dependent reads in place of one. It was not built, so an update still reads three whole images.
- **The decoded summaries of integers** in `seals/integers.rs` repeat the encoding that the model defines. Without them an insert took 87, 84 and 86 µs, and with them 81, 75 and 84. They stay.

## Wrong guesses

- Any branch but a link could start a page at first. An independent review found that a writer could then put hundreds of pages on one path, or thousands of links in one page, and no charge pays for reading them.
  Pages are now bounded in size and start only at balanced branches. The figures above were measured before that change.
- No quota was thought able to fill a server's memory any more. But the long paths of an unbalanced trie are in no page, so the warning at a start stays.
- Pages were expected to cost 1 to 2%. A path in an uneven trie enters a page every few levels, since each sibling brings entries of its own.
