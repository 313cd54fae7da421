---
state: fixed
---

# H7: a hundred addresses kept new clients out

**How it showed.** A server with one serving thread met about 12,000 attempts to connect a second. Of 100 honest visitors, 100, 86, 21 and 20 were answered under floods from 1, 20, 100 and 250 addresses.
The documents say that this takes over a thousand. Open connections were not affected.

**The cause.** The listener ignored only an address that had over 1 in 64 of the waiting connections. Among more addresses than that none stood out, and it stopped accepting from everybody.

**The fix.** An address is also judged over time. One that makes more than four new connections in an overload, and then more than one in 10 s, is *frequent*.
Its connections do not count when the listener decides whether to accept more, and they are reset at once while enough are waiting. As before, that holds only while some other address wants to connect.
The kernel's filter still takes the heaviest addresses. It was not extended, since its size is limited and every accepted socket keeps the filter that it was born under.

**Measured.** Under the same flood, at 13,000 to 19,000 attempts a second, 100, 100, 99, 99 and 97 of 100 visitors were answered under 1, 20, 100, 250 and 1,000 addresses (a test build, one run, on a busy machine).

**A wrong guess.** The first version answered only 82 of 100 under 100 addresses. A few of them stood out by chance at every moment, so the kernel's filter was compiled again and again. A filter now stays for 100 ms.

**Cost and limits.** A reset costs more than a dropped attempt, so a flood that outruns the accepting thread still keeps clients out. That rate was not measured.
Many phones behind one address are frequent too, and in an overload get only the places that others leave. A flood is told apart only once each of its addresses has connected four times,
and only for 2 s after somebody else has been accepted. So a lone visitor can still lose its first attempts. An IPv6 address is still a /64, so a /48 counts as over a thousand.

**The tests.** In `listener/tests.rs`: `a_flood_from_a_hundred_addresses_leaves_room_for_new_clients` and `a_thousand_frequent_addresses_are_turned_away`.

**Review.** An independent review found that a burst from one address was reset although nobody else wanted to connect, since its own first connections counted as somebody else's.
The address that was last accepted as a visitor is now never reset (`a_burst_from_the_only_address_that_connects_is_not_reset`). Two or more such bursts that together fill the queue can still reset each other for 2 s.
That is the documented treatment of a frequent address, and breaks no promise. Each still gets any place that is free, neither can prolong those 2 s, and a client that is reset calls again or calls another server
(`two_bursts_do_not_keep_each_other_out`). It was left so, because forgetting a visitor once it turns frequent would let each new address of a flood hide the real visitors.
Nothing is reset unless the queue is full, and the two tables of addresses are bounded by its length.

**Review of the two bursts.** An independent tester read `two_bursts_do_not_keep_each_other_out` and ran it on a busy machine, and found nothing. No bursts were sent to a real server.
