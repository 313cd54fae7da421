---
state: fixed
---

# Q17: a write that committed reached JDBC as 0 rows

**Who found it.** An independent tester of the clients.

**How it showed.** `UPDATE x SET n = n -/* the donor's fee */ 1` committed, and the proxy answered as for an empty query. JDBC reported 0 rows, so a program that retries would apply it twice.
A statement that began with a byte order mark also lost its count.

**Cause.** The tag's verb came from the proxy's tokenizer, while `troth_sql` ran the statement. That tokenizer takes `-/*` for one operator, and then misreads the rest.

**Fix.** The verb comes from the statement that is run. If an operator has swallowed a comment, the proxy uses none of those tokens, so it cannot rewrite an `= ANY($1)` inside quoted text either.

**Test.** `proxy::a_comment_after_an_operator_takes_no_count_away`.

**Cost.** With no space between an operator and a comment, `PREPARE`, `DECLARE` and `= ANY($1)` are refused.

**Review.** An independent tester compared 1,568 statements with PostgreSQL 15, with eight kinds of comment straight after each of 28 operators. None gave another answer or count.
The refusal above also holds for the arguments of `EXECUTE`.
