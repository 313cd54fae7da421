# E10: a client is stuck after the site's data is cleared

**Found by** an independent test of browsers.

**How it showed.** After a clearing during a request, every later request timed out.

**Cause.** Chromium fires `error` and `close` but no `abort`, so `transact` never settles.

**Not fixed.** There was no time to try. It should reject on those events too.

**Test.** `an update of the storage ends`, which is expected to fail. It uses a stand-in for IndexedDB.
