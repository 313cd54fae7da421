---
state: fixed
---

# M3: a backup's `network.json` stayed empty

**How it showed.** An independent review of the code had a first `take` meet a full disk. The next `take` and `check` exited with 0, and the file had 0 bytes.

**Cause.** `take` wrote the file only if none existed, and `check` never read it.

**The fix.** `take` writes it whenever it is missing or damaged, and `check` fails on such a file, after it has checked the rows. A restore does not use that file, so it still works without it.

**Tests.** `troth: online_backups::a_backups_network_file_lists_every_server_and_is_checked_and_mended`.

**Cost.** A backup that was copied without its `network.json` now fails its check, which says to copy the file there.
