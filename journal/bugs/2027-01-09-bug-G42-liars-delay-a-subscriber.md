---
state: open
---

# G42: faulty servers delay a subscriber for over 2 s

**Found by** the scenario `subscriptions`, whose p99 was 6.3 s on seed 465108.

**How it showed.** In simulated time, three faulty servers of twelve keep a change from a subscriber for 3.7 s. So a crowded machine is not the only cause, though the rest of the 6.3 s is unexplained.

**Cause.** Two waits add up. A server may answer under a header that is 1.1 s old, and can then fall silent, as can the two that are asked beside it. Silence alone costs 2.2 s.

**Fix.** None was tried. Asking a fourth server sooner would break the limits on calls in an overload.

**Test.** `beside_three_faulty_servers_a_subscriber_hears_within_2_s` is expected to fail.

**Cost.** None.
