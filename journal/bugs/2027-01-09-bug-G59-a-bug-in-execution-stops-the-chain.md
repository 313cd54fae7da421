---
state: limit
---

# G59: a bug in execution would stop the chain

**Found by** a review of the documented limits.

**How it would show.** A block is final before it runs. If it crashed or divided over f executors, no header would be certified until a new release. No such input is known.

**No safe default exists.** A validator could catch a panic, and reject the transaction. But it cannot know whether the others panicked too, or whether its own memory, disk or build is at fault.
It would sign a header that others do not, and the next release would have to reproduce the bug for ever in order to replay that block. That would also do nothing for executors that differ without a panic.
Skipping a block after a timeout could fork the chain, since a quorum may have signed its header unseen. Executing before the vote avoids the halt, but [could not carry the peak](../2027-01-05-order-first.md). A halt loses no data.

**Test.** `the_chain_gets_past_a_block_that_divides_its_executors`, which is expected to fail.
