---
state: fixed
---

# U5: Resuming with another key started again

**Found by** an independent test that imported files as a treasurer would.

**How it showed.** 22,500 of 40,000 rows were stored, the staff key was replaced, and the same command left 62,500.

**Cause.** The signing key was part of the record's name.

**Fix.** A record's subject names the member. An older record is found by trying each key in the member's history. What a revoked key signed is asked about until its receipt or its expiry is proven, and an old key's limits do not stop the new one.

**Test.** `import_records::another_key_of_the_member_goes_on_with_an_import`.

**Cost, and what is left.** Each import makes two more small queries. After a revocation it may wait for the life of a transaction.
