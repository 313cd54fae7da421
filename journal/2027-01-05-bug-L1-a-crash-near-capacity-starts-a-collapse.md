# L1: killing three servers near capacity starts a collapse (open)

**How it shows.** Twelve servers' links are limited in packets, and nine alone carry the load at two thirds of that. When three are killed, answers stop within 10 s, and do not resume when the three are back.
Calls rise from 1 to between 9 and 12 for each query, and the chain stops.

**The cause.** Lateness makes more load. Every new client has two free hedges, a query calls all 12 servers within 4.8 s, and clients ask twice once headers are 3 s old.
Each further call is a handshake, which crowds out the validators' own messages, and the rounds' timeouts do not grow (P8).

**What was tried.** One prototype made clients earn their hedges and spread their calls over the whole timeout. Another made a server accept fewer connections when its peers' probes came late.
Together they cured the collapse at two thirds of capacity. But one run in three still collapsed at 85%, and so did one after four servers were paused for 20 s.
A silent server then cost a new client 2.5 s and not 0.3, and eleven of the client's tests had to change. Neither is in the code.
With `--no-hedging`, or with a link of its own for the port for peers, the unchanged code survived the three kills.

**The tests.** `troth-client: known_issues::full_queues_do_not_make_new_clients_call_more_servers` and `a_stall_of_six_seconds_does_not_send_a_query_to_every_server` are expected failures.
They pin the client's part of the cause. The collapse itself takes 12 real servers and 100 s, and is not in `./check`.

**The other fixes may have made it worse.** In two of three runs of the scenario `near-capacity` after them, the collapse began before any server was killed, with the links 56% busy.
In three runs of 663fb55 it began only after the kill, and 2,026 to 3,655 queries timed out, against 3,556 to 4,967 now. This was not traced.
The first suspect is the time reading that every query now waits for (J1), since a later reply makes a hedge likelier. The second is the cutting off of pages that arrive slowly (C9).
