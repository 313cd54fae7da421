# Q29: SQLAlchemy cannot reflect through asyncpg

**How it showed.** In an independent tester's run, the reflection of tables, columns and constraints was refused with 0A000: "the proxy does not support the type char here". It had failed at 21a762c too, with an error from the driver.

**The cause.** With this driver, SQLAlchemy casts each parameter, as in `relkind = $3::CHAR`. That type cuts and pads its text, and ignores trailing spaces in comparisons. The proxy's interpreter lacks it, and refuses what it cannot check.

**Not fixed, and not tried.** To take it for text would give wrong answers. With the type, the reflection of a table would still fail at [Q30](2027-01-06-bug-Q30-an-int2vector-is-described-as-text.md). Reflection through psycopg works.

**The test.** `a_catalogue_query_can_cast_to_char` in `proxy/by_hand.rs` is expected to fail.
