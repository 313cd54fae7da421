---
state: fixed
---

# S1: a short DELETE killed every small server, and again at each restart

**How it showed.** A member wrote rows that make segments of 97 KB, and then deleted the smallest row of each with two short statements. Four servers of 512 MB were killed.
The block was final, so each restart met it again.

**The cause.** Each delete made a whole new image, which stayed in memory until the next save. An estimate counted 26 MB of the 370.
A block's work bounded none of the other things that it holds, either: copies of tails, the rows that updates make, and its decoded transactions.

**The fix.**

- Each unsaved image, tail and patch carries a charge for as long as it is held, against a tenth of the memory. Beyond half of that, execution writes new images itself. Beyond all of it, it parks tails too.
- The saver's back pressure counts what a block really made, if that is more than the estimate.
- Changes are applied between transactions once 8 MiB of rows wait. That figure is the same on every server, since it alters later charges.
- A block holds at most 512 KiB of its transactions decoded, and one thread at a time checks a large one.

**What writing early needed.** The recovered superblock is made durable before the first write, whoever makes it. The prototype did that at every start, so a full disk gave another error.
Execution and a save can now write the same image, and the first copy stays. The blocks of an image that no save pointed to are reused at once, or one block could fill the disk.
Execution syncs now and then, to bound dirty pages. A failed sync therefore fails every later one, or a save could succeed after execution had been told of the lost write.

**The tests.** Four in `memory_peaks`, on deletes, tails, updates and decoding, and three in the trie's `crashes`. `differential` holds validators with different memory to the same roots and charges.
Under real caps, the four servers now commit both statements and peak at 196 MB.

**The cost.** A block that outgrows the share waits for the disk, and no charge counts that. Transactions after a block's first 512 KiB are decoded on one thread, and not read ahead.
In a block that changes over 8 MiB of rows, later transactions pay slightly more. Each segment takes 16 more bytes of memory.

**Review.** An independent review looked for ways in which servers of different sizes could execute a block differently, and found none. The two limits that alter execution, 8 MiB of waiting rows
and 512 KiB decoded ahead, are constants. The memory decides only where an image is kept, and the cores only how many threads hash. `memory_peaks: servers_of_different_sizes_execute_a_heavy_block_alike`
crosses both limits on one, two and eight threads. It failed when the first limit was made to follow the memory. A new test in `crashes` cuts the power while blocks write images beside a running save, and found no damage.
The existing tests that the fix changed are as strict as before. The review did find memory that nothing counted: see [J5](2027-01-05-bug-J5-the-worst-case-does-not-fit-a-small-server.md).
