# X5: a query of 600 bytes takes the proxy 2 GB

**Found by** an independent test of bad input.

**How it showed.** It had `BETWEEN` nested 22 deep, on `pg_catalog`.

**Cause.** The operand is lowered once for each comparison, and a step costs about 200 bytes where 24 are counted.

**Not fixed.** There was no time to try. It should count the nodes that it makes.

**Test.** `a_short_query_on_the_catalogues`, which is expected to fail.
