# G51: old folders pass for current after a `chmod`

**Found by** an independent test of old disks, after the manual had admitted it.

**How it showed.** A move to new containers was undone, and the entry point ran `chmod`. A confirmed row was proven absent.

**Cause.** The `chmod` hides the rename from `last_unexplained_change`, and the old home's note passes for a witness.

**Not fixed.** [The restart rule](../2027-01-09-the-restart-rule.md) would cover fewer folders than a quorum, but is not built. The rest needs every trace to cause doubt, which makes G33 worse.

**Test.** `old_folders_that_are_put_back`, which is expected to fail.
