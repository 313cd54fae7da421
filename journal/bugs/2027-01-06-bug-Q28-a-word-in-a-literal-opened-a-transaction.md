---
state: fixed
---

# Q28: a word in a literal opened a failed transaction

**How it showed.** An independent tester called JDBC's `getSQLKeywords` on a connection in autocommit. It was refused, and so was every later statement, with 25P02, until a `ROLLBACK`.

**The cause.** A refused statement that holds the word `BEGIN` opens a failed transaction, since a missing `;` may have swallowed a real one. Literals are left out of that search only if the text can be split into tokens.
JDBC's query has `begin` in a literal that is cast to `text[]`, and `[` is no token in Troth's SQL.

**The fix.** The search takes brackets for spaces. It finds every `BEGIN` outside literals and comments as before. It costs nothing.

**The test.** `a_begin_inside_the_text_of_a_refused_query` in `proxy/by_hand.rs`.

**What is unchanged.** The proxy lacks `pg_get_keywords`, so the call is still refused, by that name. The guess still leans towards `BEGIN` in an `E'...'` string, and in a text with another character that is no token.
