---
state: fixed
---

# V6: a saved answer did not record its budget

**Found by** an independent comparison of answers with PostgreSQL.

**How it showed.** A large join that was saved under `--max-proof 8`, a phone's default, did not verify.

**Cause.** The budget decides where a join is cut into requests.

**The fix.** The file records it, and `troth verify --max-proof` bounds it. For an older file, seven likely budgets are tried.

**Tests.** `troth: saved_answers::an_answer_that_was_saved_under_a_small_budget_verifies_also_if_its_file_does_not_say_so`.

**Cost.** A forged file without a budget is checked seven times, and a file may ask for up to 2 GiB of memory by default.
