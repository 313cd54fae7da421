---
state: fixed
---

# DB7: a dry run took the last room of its key

**Found by** an independent test of the proxy's dry runs.

**How it showed.** A staff key with 10 KB of room inserted 1,500 rows in a pipeline. It got their ids, and the commit was rejected as `key_over_quota`.

**Cause.** A transaction runs if any room is left, and the dry run left none.

**The fix.** The proxy first reads the accounts of the key and its member, and skips a dry run that would use up either.

**Test.** `troth: proxy::by_hand::a_dry_run_does_not_take_the_last_room_of_its_key_or_member`.

**Cost.** Two small joins before each dry run. The renewal since the last write is not counted, so a trial may be skipped that would have fitted.
