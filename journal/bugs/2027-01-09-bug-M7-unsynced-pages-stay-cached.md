---
state: fixed
---

# M7: `lost+found` defeats the defence against a failed sync

**Found by** an independent review of the code.

**How it showed.** With the log on its own volume, the cached pages of 17 to 21 of 25 files were not dropped after a failed sync. No loss was staged.

**Cause.** `drop_cached_pages` ends at its first error, which is that it cannot read root's folder.

**Fix.** The walk goes on after an error, and skips `lost+found` (`page_cache.rs`). It also runs at every start, since a process may be killed before it can act on a failure.

**Test.** `page_cache::a_file_that_cannot_be_opened_spares_no_other`.

**Cost.** After a restart, the log is read from the disk. The state's pages stay, since a cold cache is slow, and whatever the disk lacks of a state is noticed by its checksums and fetched again.
