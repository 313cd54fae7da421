---
state: fixed
---

# N9: `troth cluster export` wrote a retired committee

**Found by** an independent test of epochs.

**How it showed.** With a listed mirror that stood still in an earlier epoch, 35 of 180 exports named yesterday's validators and ended with code 0.

**Cause.** The command stopped at the first later epoch that anyone proved, and read the addresses under a header of any age.

**Fix.** It asks all addresses until none proves more, and then wants a recent header. A halted chain has none, so the word of 2f + 1 validators that they know of no later epoch does too.
Otherwise it fails. `troth cluster join --running`, which refuses a used key by the same call, does likewise.

**Test.** `finding_peers::an_export_fails_rather_than_write_a_committee_that_may_have_retired`.

**Cost.** The command waits some seconds for a silent address. With fewer than 2f + 1 validators running, it needs `--allow-outdated`.
