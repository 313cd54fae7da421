# C6: a client stops calling before its timeout (open)

**How it shows.** The client's own link is down for 4 s, or the one server in reach loses one call. A short query makes 12 calls, and then waits out its 20 s.

**The cause.** Once more than f + 1 servers leave a short query unanswered, the client takes the network for overloaded, and does not call them again for 20 s.

**It is open.** Every further call also feeds a real overload, so the fix must be designed with that of the collapse under load (L1).

**The tests.** `asking: a_short_query_is_answered_if_the_link` and `one_honest_server_is_enough_though_it_drops_one_call` are expected failures.
