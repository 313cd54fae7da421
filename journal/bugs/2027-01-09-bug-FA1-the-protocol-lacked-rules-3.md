---
state: fixed
---

# FA1: the protocol did not list rules 3

**Found by** an independent test of the core against the promises.

**How it showed.** A verifier that was written from the document had to refuse every new network. In all else it verified real servers at its first run.

**Cause.** The table of versions was not updated with the rules.

**Fix.** The table has the row.

**Test.** `the_protocol_lists_every_version_of_the_rules`, in `troth-model`.

**Cost.** None.
