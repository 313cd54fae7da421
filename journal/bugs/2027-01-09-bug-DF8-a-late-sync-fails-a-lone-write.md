---
state: fixed
---

# DF8: a lone write fails if its Sync is late

**Found by** an independent test of the proxy's fixes.

**How it showed.** After DB9's fix, pg8000 still got `0A000` for statements of 8,152 or 8,153 bytes, in two of three runs.

**Cause.** The proxy looks for the Sync without waiting. Probably pg8000's own buffer sends it separately at those lengths, but that was not traced.

**Not fixed.** A short wait would only narrow the race, and would delay each driver that awaits the replies to a Flush.

**Tests.** `a_lone_write_returns_its_uuid_although_its_sync_is_late` is expected to fail. DB9's test relied on all its bytes arriving together. It now waits until they have, and so runs on the proxy's socket alone.

## A Sync that is on its way

The proxy now [waits for it](2027-01-09-bug-DB9-a-lone-write-failed-at-certain-lengths.md), which covers pg8000. A driver that awaits the rows first is still refused, until a transaction can know its generated values at once.

## Fixed

Under rules 4 a transaction [generates its own values](../2027-01-10-a-transaction-generates-its-own-values.md), so it no longer matters whether the write is alone. The test is an ordinary one now.
