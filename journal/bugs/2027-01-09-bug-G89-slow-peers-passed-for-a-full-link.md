---
state: fixed
---

# G89: slow peers passed for a full link

**How it showed.** An independent stress test starved eleven validators of processor time. The twelfth, on the loopback device, let as few as 12% of the attempts to connect pass.
The earlier guess had been that a starved server does that to itself, which the tester could not reproduce.

**Cause.** A link counted as full whenever every peer's stamp was late. That cannot tell a queue on the link from a queue for the peers' processors.

**The fix.** The throttle exists to choose which packets a full link loses, so it now acts only while packets are lost. A starved peer's kernel still acknowledges promptly, and causes no retransmission.
The listener reads TCP's counters from `/proc/net/snmp` at each of its steps. The share of segments that were lately sent again must be 2 points above the usual share, which it learns while peers are prompt. Without those counters it goes by the stamps alone.
Asking each peer's socket for its round trip was considered. On a lossy link with short queues, some of those would look clear at every moment.

**Tests.** `link_throttle::late_peers_hold_back_nobody_unless_more_packets_are_lost_than_usual`. In the tester's case the server now lets all attempts pass. With the same load on a link of 20 Mbit/s, it still went down to 2%.

**Cost.** A full link is noticed only once its first losses have been repeated, and the counters are those of the whole network namespace, so other traffic can dilute them. `scripts/overload` has not been run with this change.

**Again.** With the fixes of G27, the tester's script passed three times on a quiet machine, and its control once. Each time all attempts were let pass.
