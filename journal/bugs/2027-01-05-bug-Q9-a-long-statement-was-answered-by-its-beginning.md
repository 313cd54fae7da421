---
state: fixed
---

# Q9: a statement of over 1 MiB was answered by its first MiB

**How it showed.** `SELECT count(*)`, a comment of 1 MiB and `FROM t` gave 1 for a table of 2 rows.

**Cause.** The splitter keeps only the start of a statement that is too long for Troth's parser. The proxy's other two parsers did not check the length.

**Fix.** The proxy refuses such a statement with 54000 before any parser sees it. It costs nothing.

**Test.** `proxy::a_statement_that_is_too_long_is_not_answered_by_its_beginning`.

**Review.** An independent review read the fix and ran its test again. It found no fault.
