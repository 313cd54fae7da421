---
state: fixed
---

# G8: a mount id that was reused let a state sync drop another history's writes

**Found by** a review of the code. It was not staged, since that takes an old kernel.

**How it showed.** The file `executed` could pass for complete after its volume had lost its cache.

**Cause.** Before Linux 6.8, a volume that is mounted again may get its old id, which was taken as proof that the cache had lasted.

**Fix.** The id counts only if the kernel says that it is unique.

**Tests.** `a_mount_id_that_can_be_reused_does_not_vouch_for_the_cache`.

**Cost.** On those kernels every crash counts as a power cut, so a damaged state or log is then kept. `a_state_sync_within_one_history_keeps_nothing` needs a later kernel.
