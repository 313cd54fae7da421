---
state: fixed
---

# M2: a new key that could not be read was deleted

**Found by** an independent review of the code, which then showed it on the real program.

**How it showed.** Root put a new key into the folder of a validator that had left. The server, which ran as another user, deleted it and ran as a mirror.

**Cause.** Any failure to read or parse `key` counted as its absence, and the file was then unlinked. The same mistake was in the deletion itself, which removed whatever the file held, even if an operator had replaced it while the server ran.

**Fix.** A key that cannot be read or parsed stops the start with an error. The deletion first reads the file, and goes on only if that holds the key that has left. It logs what it did.

**Tests.** `a_key_that_cannot_be_used_stops_the_start_and_the_retired_one_is_deleted_again` and `only_the_key_that_has_left_is_deleted`.

**Cost.** None.

**Review.** An independent review approved the fix.
