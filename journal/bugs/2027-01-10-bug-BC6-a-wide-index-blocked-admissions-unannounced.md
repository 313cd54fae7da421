---
state: fixed
---

# BC6: A wide index blocked admissions without a warning

**Found by** an independent test of the console in Chromium, against real servers.

**How it showed.** After a table with a key of text was enacted, every admission was rejected for the capacity, while its page said "Ready to enact".

**Cause.** Only the validators computed what the quotas need.

**Fix.** That computation is in `troth-model`. Approvers are warned of such an index, and a proposal that does not fit says so and is not called ready.

**Test.** "approvers are warned of an index that leaves no capacity, and what it blocks is not called ready" in `js/console/test/truthful.test.ts`.

**Cost, and what is left.** Two more queries if an open proposal sets a quota or is shown with a change of the schema. The rules still let the index pass.
