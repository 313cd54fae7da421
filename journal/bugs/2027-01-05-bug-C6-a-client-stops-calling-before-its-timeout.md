---
state: fixed
---

# C6: a client stopped calling before its timeout

**How it showed.** The client's own link was down for 4 s, or the one server in reach lost one call. A short query made 12 calls, and then waited out its 20 s. An independent review of the client found it.

**The cause.** A short query called all servers within 4.8 s. Once more than f + 1 had left it unanswered, the client took the network for overloaded, and did not call them again for 20 s.

**The fix.** The pause is gone. The calls are spread over the whole timeout, as [L1](2027-01-05-bug-L1-a-crash-near-capacity-starts-a-collapse.md) needs too, and time is kept for two more.
Those go to servers that closed the connection or were busy, and otherwise to the two that were asked first. With a longer timeout the client goes on calling, at least once in 2 s.

**The tests.** `asking: a_short_query_is_answered_if_the_link`, `one_honest_server_is_enough_though_it_drops_one_call` and `one_honest_server_is_enough_though_the_link_is_down`.
`surrounded: the_only_server_in_reach_is_found` runs real servers, of which the client reaches exactly one.

**The cost.** An unanswered query makes 14 calls, not 12. A client that reaches only one of twelve servers, and gets silence from the others, may wait 17 s for its first answer, not 5.

**The limit.** The total is bounded, so not every server can be called twice in 20 s. If the only server in reach is asked late, and both packets of that attempt to connect are lost, the query still times out.

**Review.** An independent tester gave 288 new clients one real server among eleven silent addresses. None failed, and the slowest took 18.4 s.
The two second calls make a modelled crowd's recovery three or four times as long. [L1](2027-01-05-bug-L1-a-crash-near-capacity-starts-a-collapse.md) has the figures.
