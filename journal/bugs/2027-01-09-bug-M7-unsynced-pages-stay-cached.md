# M7: `lost+found` defeats the defence against a failed sync

**Found by** an independent review of the code.

**How it showed.** With the log on its own volume, the cached pages of 17 to 21 of 25 files were not dropped after a failed sync. No loss was staged.

**Cause.** `drop_cached_pages` ends at its first error, which is that it cannot read root's folder.

**Not fixed.** There was no time to try. It should go on after an error, or drop the pages at every start.

**Test.** None yet.
