# CA3: a native client over 1.9 s away never connects

**Found by** an independent test with delayed links.

**How it showed.** At a round trip of 2 s, every server "did not reply in time", even with `--timeout 60`. At 1.7 s the query took 3 s.

**Cause.** `Call::CONNECT_TIME_MAX` is fixed, and does not grow when every server has run out of it.

**Not fixed.** There was no time to try. Doubling it once all attempts have timed out should do.

**Test.** None. Delaying a TCP handshake takes a network namespace, and so root.
