---
state: fixed
---

# MA10: one mount hides the limit on memory

**Found by** an independent review of the code against what it relies on.

**How it showed.** Beside a mount point with a name in Latin-1, a validator ran under a limit that it otherwise refuses.

**Cause.** All of `mountinfo` was read as UTF-8, and any failure passed for no limit. The vote record read the same file in the same way, and then took no folder for the root of a file system.

**Fix.** Both use one reader, which takes any bytes and parses each line by itself. It costs nothing.

**Test.** `a_mount_whose_name_is_not_utf8_hides_no_limit`, which replaces the expected failure.

**Not covered.** The limit is still missed if the name of the server's own control group is not UTF-8.
