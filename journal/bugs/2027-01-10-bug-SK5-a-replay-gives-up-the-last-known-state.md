---
state: open
---
# SK5: A server that is cut off in a long replay has no last known state

An independent review of the fix of ST1 found it, on real processes. A mirror was cut off for 300 blocks and had replayed most of them when all validators went. It then refused `--last-known` with 503, where 0.3.0 answers from the state before the gap.

**The cause.** A replay frees the last certified state after 256 blocks, or sooner if the blocks are large, and the replayed state has no certificate until the replay ends.

**The fix to try.** Free it only for the bytes that it pins, and not for the count of blocks. We kept the change, since the pinned state kept validators behind for good under an ordinary fault, and this needs the loss of every validator.
