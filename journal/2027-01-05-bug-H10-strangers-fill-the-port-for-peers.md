# H10: strangers on the port for peers delay a restart (open)

**How it shows.** The ports for peers of four servers were flooded, and two servers were restarted. Writes stopped for 1 s with no flood, 1 s with 14 addresses, and 7 s with 64. Established connections are not disturbed.

**The cause.** The port takes a limited number of handshakes at once, from any address, and refuses further ones. No place is kept for a validator's address.

**What was tried.** No fix was. A firewall that lets only validators reach the port avoids it.

**The test.** `troth: known_issues::strangers_cannot_take_every_place_on_the_port_for_peers` is an expected failure. It shows the refusal, and does not time a restart.
