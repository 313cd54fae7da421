---
state: fixed
---

# G96: a disk that hung stalled `/livez`

**Found by** a review of the monitoring, by reading.

**How it showed.** Once a request for `/metrics` had met a disk that hung, `/livez` and `/readyz` got no reply. A supervisor would then restart a server that could still vote or answer.

**Cause.** The port's only thread also gathered the metrics, which lists folders and reads the quotas from the store. It held the lock that `/readyz` needs meanwhile.

**The fix.** Another thread gathers them, for one request at a time, and under a lock of its own. Once that has taken a second, further requests get 503 at once. Otherwise they would take the port's eight connections.

**Test.** `monitoring::a_disk_that_hangs_holds_up_no_health_check`, on a real server. Without the fix `/livez` is never answered.

**Cost.** Of two scrapes that overlap, the second is refused if the first takes over a second.
