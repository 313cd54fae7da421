---
state: fixed
---

# FC11: `cluster join` refused a new volume

**Found by** an independent test of the operator's tools.

**How it showed.** The guide says to make a server's folder where it will stay. A link to an empty folder gave "Not a directory", and a folder with only `lost+found` was "not empty". `cluster init` had the same fault.

**Cause.** The folder was made beside its destination, and renamed over it.

**Fix.** If a rename cannot replace the destination, the draft is made inside it, and its entries are moved up, with `network.json` last.

**Test.** `a_link_to_an_empty_folder_and_a_new_volume_are_filled_in_place`.

**Cost.** Such a folder is filled by several renames. After a crash between them no server starts from it, and it must be emptied before another try.
