---
state: fixed
---

# CC3: `troth mirror` deleted files that were not its own

**Found by** an independent test of the operator's tools.

**How it showed.** A mirror was started in a folder that was in other use. It deleted that folder's `data/snapshot` with all its contents, and a file `spool`, without a word.

**Cause.** It took any folder without a key for its own.

**Fix.** In a folder without a state, it first looks at each name that it would replace, and refuses to start if no mirror can have written what is there. The spool gets a random name.
Refusing every folder with other files was the simpler choice, but operators keep logs, certificates and `data.kept` there.

**Test.** `a_mirror_leaves_alone_what_is_not_its_own`.

**What is left.** Another program's file `pid` looks like a mirror's, and is replaced.

**Review.** An independent review approved the fix.
