---
state: fixed
---

# T6: strict reads were sound only for clocks that were 500 ms apart

**How it showed.** An independent review read the argument for `--strict`. It allowed honest clocks 500 ms, where the guarantees allow a second.

**Cause.** A leader may date its block 500 ms ahead of a voter's clock. If that clock is itself a second ahead of a stamper's, the block is 1.5 s ahead of the stamp, and the client allowed only a second.

**Fix.** A validator moves its stamp up, so that it is never over a second before the newest final block that it knows. [The entry for K2](2027-01-05-bug-K2-a-strict-read-missed-confirmed-writes.md) has the whole argument, its cost and its review.

**Tests.** `no_stamp_is_over_a_second`, and the stories in `simulation/strict` with clocks a second apart.
