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

**What is left.** A real function or operator that the interpreter lacks is not typed, and the columns inside such an operator are not looked up. If no row reaches it, the query is answered where PostgreSQL may raise an error.
No value in such an answer depends on it. To close that would take PostgreSQL's whole system of types, which was not tried. `a_catalogue_query_with_a_wrong_type` is expected to fail.

**Review.** An independent tester ran about 880 requests before and after the list of names: all of JDBC's `DatabaseMetaData`, SQLAlchemy's reflection through three drivers, asyncpg, postgres.js, six other libraries, and psql's commands.
Only `\det+` had stopped working. It selects a column of a function in `FROM` that the interpreter lacks, and such a function was taken to have one column. That call is now refused only if a row reaches it.
The test is `proxy::a_function_that_gives_records_is_not_refused_if_no_row_reaches_it`. The list also lacks a few real names, such as `rank`, `current_date`, `ctid` and a table's name as a value.
Those are now refused although no row reaches them, which affected none of these tools.
