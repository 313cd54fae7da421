---
state: fixed
---

# DL4: a backup kept its first addresses

**Found by** an independent test, as a lead.

**How it showed.** After validators had moved, the backup's `network.json` named dead addresses, yet the guide hands it to all.

**Cause.** An update wrote the file only if it was damaged.

**Fix.** An update that has used the listed servers replaces the file atomically, once the backup has passed its check. It never writes the proof of a later epoch than the backup's.

**Test.** `an_update_brings_the_backups_network_file_up_to_date`.

**Cost.** An operator's own edits to that file are replaced.
