# H7: a hundred addresses keep new clients out (open)

**How it shows.** A server with one serving thread met about 12,000 attempts to connect a second. Of 100 honest visitors, 100, 86, 21 and 20 were answered under floods from 1, 20, 100 and 250 addresses.
The documents say that this takes over a thousand. Open connections are not affected.

**The cause.** The listener ignores only an address that has over 1 in 64 of the waiting connections. Among more addresses than that none stands out, and it stops accepting from everybody.
One IPv6 subscriber with a /56 counts as 256 addresses (read only).

**What was tried.** No fix was. The listener could judge an address by its attempts over some seconds, and count a /24 or a /48 as one.

**The test.** `troth-server: listener::tests::a_flood_from_a_hundred_addresses_leaves_room_for_new_clients` is an expected failure.
