---
state: fixed
---

# X2: one member's candidates hid the validators' addresses

**Found by** an independent test with hostile input.

**How it showed.** After a member had proposed 4,500 servers, `troth cluster export` gave old addresses, and clients followed no move.

**Cause.** The query asked for `is_validator`, which no summary covers. So its proof held every candidate and came in pages, of which only the first was read.

**Fix.** `ServerRecord::query` names the committee's keys. The bounds of a primary key are kept whole, so keys that resemble a validator's gain nothing.
A reply that is cut short is an error, and a server looks up only the validators' rows in its own state. It costs 32 bytes of request for each validator.

**Test.** `servers::candidates_add_next_to_nothing_to_the_proof_of_the_validators_addresses`, in the testkit's tests of governance.
