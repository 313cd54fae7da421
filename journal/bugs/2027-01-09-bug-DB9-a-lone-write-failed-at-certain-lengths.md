---
state: fixed
---

# DB9: a lone write failed if its messages ended near 8 KiB

**Found by** an independent test of the proxy with pg8000.

**How it showed.** An `INSERT` that returned a generated UUID was refused as part of a transaction, if its text had 8,151 to 8,155 bytes.

**Cause.** The proxy looked for the Sync after a Flush only in its own buffer.

**The fix.** It also looks at what waits in the socket.

**Test.** `troth-proxy: wire::a_sync_that_has_arrived_is_seen_wherever_the_buffer_ends`. A Sync that has not arrived is [DF8](2027-01-09-bug-DF8-a-late-sync-fails-a-lone-write.md).

**Cost.** Three system calls for an Execute that is followed by a Flush or a Close.

## The second fix

A write that would be refused because no Sync has arrived now waits a second for one. No other statement waits, so this delays only an error. The test is `a_lone_write_returns_its_uuid_although_its_sync_comes_apart_from_its_flush`.
