# G31: one laggard makes writes fail in a surge

**Found by** an independent test of overload, after a benchmark had seen it.

**How it showed.** About 17,300 writes failed in a surge, and over 2,200 after it.

**Cause.** Once one validator lags, `BackPressure::restrict` holds the whole chain to `work_per_s`.

**Not fixed.** There was no time to try.

**Test.** None yet.
