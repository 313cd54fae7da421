---
state: fixed
---

# Q29: SQLAlchemy cannot reflect through asyncpg

**How it showed.** In an independent tester's run, the reflection of tables, columns and constraints was refused with 0A000: "the proxy does not support the type char here". It had failed at 21a762c too, with an error from the driver.

**The cause.** With this driver, SQLAlchemy casts each parameter, as in `relkind = $3::CHAR`. That type cuts and pads its text, and ignores trailing spaces in comparisons. The proxy's interpreter lacked it, and refuses what it cannot check.

**The fix.** A constant or a parameter may be cast to `CHAR` where it is compared with a `"char"`. PostgreSQL then keeps the first character, drops it if it is a space, and compares both as text. The proxy does the same, and describes such a parameter as `bpchar`.
Anywhere else the cast is still refused, and so is another use of that parameter. To take the type for text would give wrong answers there: `'a '::varchar = 'a'::CHAR` is true.

**The tests.** `a_catalogue_query_can_cast_to_char` and `so_can_it_cast_a_parameter` in `proxy/by_hand.rs`, and `letters_and_vectors_mean_what_they_mean_in_postgresql`, which compares with PostgreSQL. All fail without the fix.
By hand, SQLAlchemy 2.1 made 57 calls of reflection through asyncpg 0.32, of which 39 had failed. With this fix and that of [Q30](2027-01-06-bug-Q30-an-int2vector-is-described-as-text.md), all give what they give through psycopg.

**Cost.** None.

**Review.** An independent tester compared about 1,200 uses of a cast to `CHAR` with PostgreSQL 15, in the text and the binary format. The proxy gave the same values or refused.
SQLAlchemy reflected the same columns, keys and indexes through asyncpg, pg8000 and psycopg, and six values of a `CHAR` parameter gave what they give in PostgreSQL.
