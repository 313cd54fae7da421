---
state: open
---

# PN1 to PN3: what a plan is not yet held to

**Found by** a reading of what the fixes to RE1, RE2, CL12 and ED1 leave out.

| Id | How it shows | The cause | A fix to try |
|---|---|---|---|
| PN1 | A transaction's later query answers otherwise after a column was widened, or after a new column has captured a name. | The query is planned by the new catalogue, and only names that have passed on are noticed. | Fail the query if its plan differs under the transaction's first catalogue. |
| PN2 | The SDK's `returned` gives computed rows in another order in another process. | Only the process that planned the write knows their order. | Take the order from the transaction's statements. |
| PN3 | An import goes on across a restart from a backup. | Its reads and batches name no history. | Give them the history of its first read. |

**Test.** The expected failure `pn1_...` in `crates/troth/tests/open-bugs`. The others have none.
