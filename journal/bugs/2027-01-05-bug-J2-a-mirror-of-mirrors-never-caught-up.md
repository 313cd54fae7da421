---
state: fixed
---

# J2: a mirror of mirrors never caught up if its snapshot outlasted their feed

**How it showed.** A mirror followed only mirrors. By the time that its snapshot was whole, they no longer had the next block. It took another snapshot, and so on for ever, and never answered.

**Cause.** A mirror has no log, and keeps only `limits.feed_bytes` of blocks, which is about a minute of the peak. A mirror that fetched a snapshot pulled no blocks meanwhile.

**Fix.** It now begins to pull blocks before it plans the snapshot, and keeps them in a file without a name (`host/mirror/spool.rs`). It goes on doing so until it has executed them all.
Each run is checked again as it is read back.

**Cost.** The file takes as much disk as those blocks, up to `limits.blocks_kept` of them. A mirror that is restarted during a snapshot, or whose repair turns into one, may need a second snapshot.

**Test.** `troth: mirrors::a_mirror_of_a_mirror_catches_up_though_its_snapshot_outlasts_the_feed` was an expected failure. It allowed one snapshot, and now allows seven,
since its feed lasts about a second and a busy machine can stall for that long. Without the fix no number is enough.

**Review.** An independent review found that an upstream could pad each true run to 8 MiB, in parts of the proof that a mirror never reads, and the file kept all of that. So one liar could fill a mirror's disk during a snapshot.
A run's proof is now limited to 17 KiB and 128 bytes for each validator, and `mirrors::a_mirror_refuses_true_blocks_whose_proof_is_padded` fails without that.
The file's memory is bounded, by reading: about three runs, and one reply from each upstream. No share counts those, or the runs that any mirror holds, so they must fit in its reserve.
The changed test allows more snapshots than it did, and so shows that the mirror catches up, but not that one snapshot is enough.
