---
state: fixed
---

# FB9: Two ditto marks swallowed a line

**Found by** an independent test of the clients and connectors.

**How it showed.** A gift of 600 vanished, and the next got its date.

**Cause.** Two bare quotes in one column make one sound record by RFC 4180.

**Fix.** Outside `--verbatim`, a record is bad if its first and last lines would be whole rows, and either the quotes stand alone or the rows have bare figures in the same places. A count of separators alone would have refused addresses of two lines.

**Test.** `two_bare_quotes_do_not_swallow_a_line` in `crates/import/src/reader/tests/signs.rs`.

**Cost, and what is left.** The proxy's `COPY` goes on reading such a record as PostgreSQL does.

**Review.** An independent test of the fix found that a list of invoices over two lines was refused. A space after a separator now marks a field as prose.
