---
state: fixed
---

# CH8: clocks that were set right just after a boot kept the chain halted

**Found by** an independent test of the chain on real processes.

**How it showed.** All machines booted with a time ten minutes before the newest block, and then jumped by three hours. No write committed for ten minutes.

**Cause.** The whole jump was doubted, so the steady time stayed behind the newest block.

**Fix.** A doubted jump is believed as far as that block's date. That dates no block later than the chain has been already, and a later stamp is always safe.

**Tests.** `a_jump_is_believed_as_far_as_the_newest_block`.

**An independent review** stepped the four clocks 4 s apart. Each then moved to the block's date at another moment, and no quorum of stamps agreed. So such a validator now also keeps up with its fastest peer, by five minutes at most. Asking f + 1 peers would leave the fastest of three running validators alone.
