---
state: fixed
---

# Q25: a sum of 0 hung Go's pgx

**How it showed.** An independent tester of the clients ran `SELECT sum(n)` through the proxy with pgx. If the sum was 0 the driver never returned, and used a whole core. JDBC, asyncpg and psycopg were not affected.

**The cause.** In the binary form of a `NUMERIC`, PostgreSQL sends no zero digit at either end, so 0 has no digits. The proxy sent one digit, 0. pgx divides by ten until a remainder appears.

**The fix.** `write_numeric` leaves out the zeros at both ends. It costs nothing.

**The test.** `values_survive_both_ways` in `proxy/types/binary.rs` now has the bytes of 0, 0.0, 0.00005 and 10000.0000. It had only checked that the proxy could read such values back itself.

**Review.** An independent tester compared the binary form of 4,000 random decimals, many with zeros at either end, with PostgreSQL 15's. All were the same, byte for byte. pgx itself was not run again.
