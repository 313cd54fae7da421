---
state: fixed
---

# Q15: a message with a syntax error at its end was run in part

**How it showed.** In `INSERT ...; COMMIT; SELEC 1`, the insert committed. PostgreSQL runs none of it.

**Cause.** The proxy parsed each statement only when its turn came.

**Fix.** It first checks that it can read every statement of the message. It cannot tell bad SQL from SQL that it lacks, so either refuses the whole message.
Unknown names and wrong types still fail in their turn.

**Test.** `proxy::a_message_with_a_syntax_error_is_not_run_in_part`. In `by_hand`, `BEGIN; SELEKT` no longer gets a tag for its `BEGIN`, and still leaves a failed transaction.

**Cost.** The statements of a message that holds several are parsed twice.

**Review.** An independent review found syntax errors that the proxy's laxer parsers let through, so that the message's first write still committed: `SET a = 1 +`, `SHOW a b`,
`SELECT 1, order` and others. They are refused now, and any error that the interpreter finds before running refuses the whole message. The test is
`proxy::the_proxy_s_own_parsers_let_no_known_syntax_error_through`.
