---
state: open
---
# LK3: A late last known state

**How it shows.** Runs on real processes had answers of 5 to 8 s, which we first put down to the machine's load. The client's scripted servers show them too, on a simulated clock.
Four of twelve addresses were silent, in 60 random patterns, and half of the clients began with a silent one. Each client asked three times. These are the median and the worst seconds until the rows:

| The other eight | First query | 1 s later | 41 s after that |
|---|---|---|---|
| answer under an old header | 2.4, 2.4 | 2.1, 10.6 | 0.9, 0.9 |
| refuse, since they have rebooted | 5.9, 10.6 | 0.6, 10.6 | 10.5, 11.4 |

**Cause,** by reading. The search waits for a sign of a halt, which only the query for a current answer can bring. Refusals count from the (f + 1)th on, and each silent server between them has a turn of 1.5 to 5 s.
The client also forgets which servers have answered its survey, so a later search can begin with silent ones.

**What to try.** Keep the survey's servers, and ask those first. Let a client that has had no current answer since its last survey search without a new sign. Neither helps a new client, which needs shorter turns after a first refusal. That must be weighed against an overload.

**Test.** `silent_and_waiting_servers_together_leave_the_last_known_state_within_3_s`, which is expected to fail.
