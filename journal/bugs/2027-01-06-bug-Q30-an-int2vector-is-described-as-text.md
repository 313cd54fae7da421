---
state: fixed
---

# Q30: SQLAlchemy cannot reflect indexes through pg8000

**How it showed.** In an independent tester's run, `get_indexes` raised a `TypeError` in SQLAlchemy. It does so through asyncpg too, and did at 21a762c.

**The cause.** The proxy described `pg_index.indoption` as `text`, where PostgreSQL says `int2vector`. pg8000 makes a list only of the latter, so SQLAlchemy gets a string in place of numbers. Through psycopg it splits the text itself.

**The fix.** `int2vector` and `oidvector` are described as those types. The OID alone would have mended only pg8000: asyncpg looks it up in `pg_type` and asks for the binary form. So both types now have their rows there, and PostgreSQL's binary form, which is that of an array that counts from 0.
`pg_index.indclass` is now an `oidvector`, as in PostgreSQL.

**Wrong answers that the comparison with PostgreSQL found.** A vector that was cast to an array stayed a vector. So `indkey::int2[]` was shown as `1`, not as `[0:0]={1}`, it was equal to `'{1}'`, and `indkey::int2[] || '{2}'` gave `1{2}`. An array now carries its first subscript.

**The tests.** `an_int2vector_is_described_as_one` in `proxy/by_hand.rs`, and `letters_and_vectors_mean_what_they_mean_in_postgresql`. Both fail without the fix.
By hand, SQLAlchemy 2.1 made 57 calls of reflection through pg8000 1.31, of which 8 had failed. All now give what they give through psycopg, where nothing changed.

**Cost.** A driver that knows these types now gives a list where it gave text. Quoted text can no longer stand for an `oidvector`, as in `proargtypes = '25'`, even if no row reaches it.

**Review.** An independent tester compared about 2,300 expressions on vectors and arrays with PostgreSQL 15, in the text and the binary format. Most were refused, and no value differed. None that the earlier build had answered rightly was refused, apart from the case under "Cost".
As before, an empty array in the binary format has one dimension of no items, where PostgreSQL sends no dimension. Of 13 commands of psql, only two forms of `\dT` changed: they list the new types.
