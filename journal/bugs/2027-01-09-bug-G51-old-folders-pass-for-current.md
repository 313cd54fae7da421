---
state: partly fixed
---

# G51: old folders pass for current after a `chmod`

**Found by** an independent test of old disks, after the manual had admitted it.

**How it showed.** A move to new containers was undone, and the entry point ran `chmod`. A confirmed row was proven absent.

**Cause.** The `chmod` hid the rename, since the parent folder had to have changed at the very time of the trace. The old home's note then passed for a witness.

**Fix.** [The restart rule](../2027-01-09-the-restart-rule.md) covers fewer folders than a quorum. Beyond that, a trace now counts as a rename if the parent's entries have changed at any time since the last vote, and only the copy in memory can excuse it.

**Tests.** `rollbacks::old_folders_that_are_put_back`, and `a_chmod_after_a_reboot_needs_no_note`.

**Cost.** A validator waits as after a move if, across a reboot, something changes the entries of its folder's parent and then runs `chmod` on the folder.

**What is left.** A container cannot see the parent of a folder that is mounted from its host. There a rename and a `chmod` leave just what the `chmod` alone does, so a quorum of such folders with their old homes cannot be told from a power cut.
`a_mounted_folder_that_is_put_back` is expected to fail. It tests only the decision, since a mount needs root.

**Wrong guess.** We had taken this and [G33](2027-01-09-bug-G33-a-chmod-halted-the-chain.md) for opposite sides of one choice. That holds only for mount points.

**Beside a witness.** Such folders pass for whole disks after a reboot, which is just the case of K3, so [the witnesses' veto](../2027-01-10-witnesses-veto-a-rollback.md) stops them in the same way. That was not run with real mount points, which need root.
