---
state: fixed
---

# FC12: `cluster join --running` took a member's key

**Found by** an independent test of the operator's tools.

**How it showed.** Given a member's key by a slip, the command made a folder that could never be admitted, and told the operator to delete the key's file.

**Cause.** It compared the key only with those of validators.

**Fix.** It also looks the key up in every version of `troth_keys`, by a verified query.

**Test.** `a_members_key_is_refused`.

**Cost.** One more query. If a halted network answers none, the command waits for that query's timeout, warns, and goes on.
