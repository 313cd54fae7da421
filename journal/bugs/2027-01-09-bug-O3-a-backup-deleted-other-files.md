---
state: fixed
---

# O3: `backup take` deleted files that were not its own

**How it showed.** An independent test of the operator's tools gave it a folder of saved answers, such as `proof-march.json`. It exited with 0, and they were gone.

**Cause.** Whatever began with `proof-` counted as an old proof, and the removal was recursive.

**The fix.** One function classifies each entry, both for claiming the folder and for removing old proofs. Only a plain file that is named by a height is removed, and only if it decodes as a proof or was never written. A `network.json` must be this network's or torn. Anything else makes the command refuse the folder.

**Tests.** `troth: online_backups::files_that_are_only_named_like_a_backups_are_left_alone`.

**Cost.** None.

**Wrong guesses.** Requiring a number after the prefix is not enough, since `proof-2026` is a likely name for a saved answer.

**Review.** The first fix went by a file's first byte, and an independent review had it delete a photo. That fix also refused a backup with a stray `.DS_Store` in `state`. Both are mended.
