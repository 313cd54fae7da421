---
state: fixed
---

# RF2: a `BATCH` went on in whatever had taken its names

**Found by** an independent check of a cluster's record under faults.

**How it showed.** `BATCH DELETE` emptied the table that had been swapped in. When another column took the name of the key, rows were written twice or not at all.

**Cause.** Each range was bound anew by the newest catalogue.

**Fix.** Each range is held to the objects that the first plan's names and key meant. See [the record of a plan's meaning](../2027-01-10-a-plan-records-its-meaning.md).

**Test.** `a_batch_does_not_go_on_in_another_table_or_history`, in `crates/testkit/tests/governance/meaning.rs`.

**Cost.** None.

The script that found it demands that the `BATCH` is still running once the rename has committed. It now stops at that moment, so the script sometimes cannot run.
