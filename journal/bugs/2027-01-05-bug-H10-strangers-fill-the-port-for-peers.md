---
state: fixed
---

# H10: strangers on the port for peers delayed a restart

**How it showed.** The ports for peers of four servers were flooded, and two servers were restarted. Writes stopped for 1 s with no flood, 1 s with 14 addresses, and 7 s with 64. Established connections were not disturbed.

**The cause.** The port took a limited number of handshakes at once, from any address, and refused further ones. No place was kept for a validator's address.

**The fix.** `host/peers/port.rs` stands between the socket and the network library. Half of the places are divided among the hosts in `peers`, whose names are resolved every 10 s.
Anyone may use the other half. The library's limit on each subnet's rate is lifted, since a stranger in a validator's subnet could use that up.

**Measured.** Under the same flood from 64 addresses, writes stopped for 6 s before and 2 s after (test builds, one run each, on a busy machine).

**Cost and limits.** A validator whose connections leave from another address than its entry in `peers` has only the shared half, which is easier to fill than the whole was.
Both ends dial, so a link waits only if both ends are like that. Whoever shares a validator's address shares its places. A flood of packets that fills the kernel's queue is a matter for a firewall.

**The tests.** `open_files: strangers_cannot_take_every_place_on_the_port_for_peers`, and the one in `port.rs`. As an expected failure, the first compared the order in which connections timed out,
which a busy machine can change. It now requires that the validator's connection is given the whole 5 s of a handshake.

**Review.** An independent review read the fix and the library's listener, and found no fault. A validator with an unresolved name or a changed address gets a shared place, and IPv4 addresses are also known in their IPv6 form.
Host names and IPv6 were not tried on real servers. The changed test is at least as strict: a refused connection ends at once, and a slow machine only lengthens the time that is measured.
