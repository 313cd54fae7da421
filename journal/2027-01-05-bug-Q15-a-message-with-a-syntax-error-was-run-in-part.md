# Q15: a message with a syntax error at its end was run in part

**How it showed.** In `INSERT ...; COMMIT; SELEC 1`, the insert committed. PostgreSQL runs none of it.

**Cause.** The proxy parsed each statement only when its turn came.

**Fix.** It first checks that it can read every statement of the message. It cannot tell bad SQL from SQL that it lacks, so either refuses the whole message.
Unknown names and wrong types still fail in their turn.

**Test.** `proxy::a_message_with_a_syntax_error_is_not_run_in_part`. In `by_hand`, `BEGIN; SELEKT` no longer gets a tag for its `BEGIN`, and still leaves a failed transaction.

**Cost.** The statements of a message that holds several are parsed twice.
