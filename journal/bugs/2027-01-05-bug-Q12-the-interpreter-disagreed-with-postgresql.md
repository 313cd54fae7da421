---
state: fixed
---

# Q12: the proxy's own interpreter disagreed with PostgreSQL

**How it showed.** `SELECT 10.5 BETWEEN 9.5 AND 11.5, length('a')` gave false. A new comparison with PostgreSQL 15 found far more: of 6,000 random
queries, 2,010 had other rows, names or types, or an answer where PostgreSQL has an error.

**Cause.** The interpreter guessed types from values as it went. It held decimals as text, gave NULL for any unknown function of NULL, took the first of
two columns with one name, and passed over clauses that it did not know.

**Fix.** `local/check.rs` now types each query by PostgreSQL's rules before it runs, notes where values must be converted, and refuses what the interpreter
cannot do exactly. Names, grouping, `UNION`, `USING`, `LIKE` and several functions were corrected. The parser's precedence is not PostgreSQL's, so
a tree that PostgreSQL would not have built is refused. Tools write unknown functions against catalogues that are empty here, so in a query on the
catalogues those are still refused only when a row reaches them.

**Test.** `proxy::interpreter`, with a fixed seed. Other seeds, of 30,000 to 50,000 queries each, found four more differences, which are fixed.
By hand, 35 commands of psql, JDBC's `DatabaseMetaData` and SQLAlchemy's reflection printed the same before and after.

**Cost.** It refuses about one in six of the random queries that PostgreSQL answers, mostly for comparing decimals or computing with them or with dates.

**Review.** An independent review found two syntax errors among the refusals that are put off, `a = b = c` and `XOR`. Both are now refused at once. Unknown aggregates were refused in every form tried.

**Names that no row reaches.** A query on the catalogues was still answered if no row reached its unknown function or column. Refusing all that the interpreter lacks would refuse psql's own commands.
So `local/names.txt` now lists the columns and functions that PostgreSQL 15 has, with each function's number of arguments, and any other is refused at once. The empty catalogues have their real columns.
The tests are `proxy::a_catalogue_query_with_an_unknown_function_is_refused_though_no_row_reaches_it`, and seven of the fixed queries in `proxy::interpreter`.

**What was left.** A real function or operator that the interpreter lacks is not typed, and the columns inside such an operator are not looked up. If no row reaches it, the query is answered where PostgreSQL may raise an error.
No value in such an answer depends on it. The signatures, below, close most of that.

**Review.** An independent tester ran about 880 requests before and after the list of names: all of JDBC's `DatabaseMetaData`, SQLAlchemy's reflection through three drivers, asyncpg, postgres.js, six other libraries, and psql's commands.
Only `\det+` had stopped working. It selects a column of a function in `FROM` that the interpreter lacks, and such a function was taken to have one column. That call is now refused only if a row reaches it.
The test is `proxy::a_function_that_gives_records_is_not_refused_if_no_row_reaches_it`. The list also lacks a few real names, such as `rank`, `current_date`, `ctid` and a table's name as a value.
Those are now refused although no row reaches them, which affected none of these tools.

**Signatures.** `local/signatures.txt` now lists the argument and result types of PostgreSQL's functions and operators, and the columns of the empty catalogues have their types.
A call or an operator is refused at once unless a signature fits, by PostgreSQL's implicit conversions. So are the operands of `IS DISTINCT FROM`, `SUBSTRING`, `SIMILAR TO` and other forms that the interpreter lacks.
The tests are `a_catalogue_query_with_a_wrong_type`, and 17 more fixed queries in `proxy::interpreter`. The cost is 52 KB in the binary.
By hand, about 50 commands of psql, all of JDBC's `DatabaseMetaData`, and the reflection of SQLAlchemy through three drivers, of Django and of peewee printed the same before and after.

**What the signatures left.** A value of a type that the interpreter lacks, such as JSON or an interval, is taken to fit anywhere, and so is a result whose type depends on the signature. A subquery with a clause that it lacks is not checked beyond that clause,
and a call that PostgreSQL finds ambiguous is not refused. No value in an answer depends on any of these, since a row that reaches one is refused. The last section closes this.

**A wrong code.** A check of the promises found that `RELEASE` and `ROLLBACK TO` outside a transaction gave 3B001. They now give 25P01, as PostgreSQL does. The story `undone` in `with_psycopg.py` tests both codes.

**Wrong guesses.** Of 25,000 random calls on an empty catalogue, PostgreSQL rejects 17,000 that the proxy used to answer. It now refuses four in five of those. That comparison also showed that the first version refused `text(oid)`, which PostgreSQL takes for a cast,
and that `'pg_catalog.array_in'::regproc` had never equalled `typinput`. Both are fixed, and `what_postgresql_takes_for_a_cast` tests them. A `regclass` joined to an array of integers by `||` was still refused wrongly.

**Review of the signatures.** An independent tester ran about 800 requests before and after: psql's commands, SQLAlchemy through three drivers, pgcli, asyncpg, Django, peewee, and 26 queries in the style of other tools. The tools got the same results.
One query had stopped working, because `timezone` was missing from the list, so that `AT TIME ZONE` was refused though no row reached it. It is now listed, and `at_time_zone_is_not_refused` tests that.

**Refusing what cannot be checked.** The rule is now the other way round: a refusal is put off only if the whole expression has been checked and has its type.

- A value of a type that the interpreter lacks fits only where every type does. It can be selected, tested for NULL and cast to text.
- A call takes its type from the one signature that PostgreSQL would choose, and is refused if there is no such one. A clause or a form that cannot be checked is refused at once, also in a subquery.
- The catalogues' columns have PostgreSQL's types, also `name`, `"char"`, `pg_node_tree` and each kin of `regclass`. As text, `relkind = 'rr'` had been false, where PostgreSQL cuts the constant. It is now refused.
- A column outside `GROUP BY` needs its catalogue's key there, and a recursive query must read itself as PostgreSQL demands. Neither had been checked.

`a_catalogue_query_that_misuses_a_foreign_type` now passes, and `proxy::interpreter` has 15 more fixed queries. `a_regclass_can_be_joined` tests that `regclass || int[]` is no longer refused.
By hand, random expressions on the catalogues were described by both. Of those that PostgreSQL rejects, the proxy had accepted 44%. In the last run, after more fixes, it accepted about one in a thousand. Each of those had a constant that is no value of its type, which [the documents](../../docs/proxy.md#answers) allow if the answer does not need it.
About 700 statements that psql, JDBC, SQLAlchemy, Django, peewee, asyncpg, psycopg and pgcli send gave the same rows before and after.

**Cost.** A tool that we have not run may now be refused for a part of its query that no row reaches, such as `DISTINCT ON`, `EXTRACT` or a comparison of decimals. Columns of the types `name` and `"char"` are reported as those, as in PostgreSQL, and no longer as text.

**Review of that.** An independent tester compared 24,000 random expressions on `pg_class` with PostgreSQL 15, and 36 commands of psql with the build from before, which printed the same. One kind of answer was wrong: a boolean that was cast to `name` gave `true`, not `t`.
That is fixed, and `a_boolean_is_cast_to_a_name` tests it. About 80 expressions were answered that PostgreSQL rejects. Those that were looked at cast a constant that no row needed.
SQLAlchemy's reflection failed as before through [asyncpg](2027-01-06-bug-Q29-a-cast-to-char-is-refused.md), and in part through [pg8000](2027-01-06-bug-Q30-an-int2vector-is-described-as-text.md). Both have since been fixed.

**One more difference.** A new seed of 20,000 random queries found that `nullif(10::int2, 2::oid)` was a `smallint`, where PostgreSQL gives an `oid`. The result has the type to which `=` converts the first argument.
The interpreter now follows that for OIDs, `regclass` and `"char"`, and refuses an integer beside a `real`. `proxy::interpreter` has three more fixed queries, which fail without the fix. Of 196 pairs of arguments that were compared by hand, 36 had differed, and none does now.

**Review of NULLIF.** An independent tester compared 650 pairs of arguments with PostgreSQL 15, in the text and the binary format. The proxy gave the same value or refused, and refused none that the earlier build had answered exactly as PostgreSQL does.
