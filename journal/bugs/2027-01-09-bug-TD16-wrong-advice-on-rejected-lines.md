---
state: fixed
---

# TD16: The advice on rejected lines could lose one with a made id

**Found by** an independent test of imports.

**How it showed.** A rerun said to import a rejected payment from a new file. There it was taken for an equal one that was stored.

**Cause.** The note was the same whether or not ids were made.

**Fix.** With made ids, it says to delete the record and import the whole file.

**Test.** `import_spellings::a_rejected_line_that_another_file_has_mended_is_not_stored_again`.

**Cost, and what is left.** The rerun still does not try the line by itself, as the manual says, since any new row of its owner may be that line mended. Counting only the rows of its label was rejected, since a line that was mended by an `INSERT` has none. `a_rejected_payment_is_tried_again_after_another_accounts_gift` is expected to fail.

**The rest.** [The import now reconciles](../2027-01-10-imports-reconcile.md). A statement, or a file with references, tries its rejected lines again. `a_rejected_payment_is_tried_again_after_another_accounts_gift` passes.
