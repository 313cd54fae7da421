# Q30: SQLAlchemy cannot reflect indexes through pg8000

**How it showed.** In an independent tester's run, `get_indexes` raised a `TypeError` in SQLAlchemy. It does so through asyncpg too, and did at 21a762c.

**The cause.** The proxy describes `pg_index.indoption` as `text`, where PostgreSQL says `int2vector`. pg8000 makes a list only of the latter, so SQLAlchemy gets a string in place of numbers. Through psycopg it splits the text itself.

**Not fixed, and not tried.** The type's OID alone would mend pg8000. But other drivers look an unknown OID up in `pg_type` and ask for its binary form, and the proxy has neither for this type, so queries that work today could fail.

**The test.** `an_int2vector_is_described_as_one` in `proxy/by_hand.rs` is expected to fail.
