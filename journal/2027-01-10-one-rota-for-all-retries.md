---
area: overload
summary: Refused queries' late retries follow the rota, in browsers too, though only a model shows a gain; the mark stays, and a ration for writes lost
---

# One rota for all retries

## The problem

Only a native client could [mark its retries](bugs/2027-01-09-bug-G27-an-overload-outlasts-its-cause.md), by TCP's segment size, and four visitors in five are browsers.

## The second port

The plan was a second port that a server opens only while it has time to spare. It was worked out, and **not built.** In the model it is the mark, with every client marking, so the row "Marks" below is what it could gain at best.

- A network that allows only port 443 would drop every hedge and late retry. Among twelve servers those are seven of the first twelve calls, so one honest server would no longer be enough for such a visitor. Only a second *address* for each server avoids that.
- A browser keeps connections by port, so a hedge that wins would cost a second handshake, or the client would have to remember its port.
- Every existing network would need a new setting, a firewall rule and a new `network.json`, and would have no protection until then.

## The rota

G27's entry had set the rota aside without a run, since it "would leave servers idle". But a sixth of the servers is about what a network at 80% has to spare for old queries anyway.
These runs are of the model of a crowd in `crates/client/src/tests/crowd`, whose clocks all agree. Each cell has the seconds until waits are normal, and the queries that failed after the fault. The load is otherwise 60% of the capacity.

| Which calls come last | 150% for 30 s | 300% for 30 s | All dead for 30 s | The same at 20%, and the failures of the outage's last 18 s |
|---|---|---|---|---|
| None, as in browsers before | 34; 358 | 39; 1,252 | 33; 572 | 7; 353 |
| Marks | 17; 4 | 19; 183 | 15; 46 | 0; 694 |
| By the rota: first calls to further servers, from 10 s on | 18; 8 | 30; 791 | 21; 187 | 5; 374 |
| The same, spread over each slot | 24; 92 | 38; 1,808 | 24; 361 | 5; 255 |
| The same as the third row, but from the first refusals on | 19; 7 | 34; 828 | 20; 200 | 10; 185 |
| All calls from 10 s on, to any server whose slot it is | 15; 2 | 24; 532 | 15; 100 | 11; 1,139 |
| All but the last call, to a server whose turn it is anyway | 21; 67 | | 22; 241 | 14; 313 |
| **All calls from 10 s on, to such a server** | **14; 1** | | **19; 205** | **7; 1,050** |

The sixth row could miss the one honest server, which a test showed. **The price is in the last column.** After an outage of all servers, old queries time out although a lightly loaded network could have served more of them. The marks had two thirds of that cost.
Spreading the calls over their slot seemed kinder, and was worse, since a burst leaves the slot's servers free for the rest of the second.

## Real servers, and why the mark stays

These are single runs of `scripts/overload half-cpu --cores 0.25 --rows 20000 --rate 2500`, with impatient native clients, on a crowded machine.

| Switched on | Answers a second in the fault | Failed requests | Last second after it with a p99 over 1 s |
|---|--:|--:|--:|
| Neither | 1,679 | 1,450 | 11 |
| The mark | 1,839 | 3,325 | 3 |
| The rota | 1,683 | 4,885 | 15 |
| Both. The load ran 0.6 s late | 1,801 | 4,955 | 10 |

**So real servers have not confirmed the model.** The rota failed more old queries, and recovered no sooner. The mark also covers hedges, which the rota cannot, since liars know its slots. So the mark was not deleted.
Fifteen runs on a quiet machine were to settle this, and to switch off the pause, the resets, the 429, the places, the spacing, the newest first, the client's pause in dialling and the rules for floods in turn.
They were all void. With six cores for each at 3,700 queries a second, the load ran 10 to 20 s late and collapsed before the fault. **No mechanism was therefore deleted.** The commit "Try a rota" has the switches.

## A share of the processor for writes

**It lost, and writes still have no bounded share.** The commits whose subjects begin with "Try a ration" and "Try a rota" hold it. While a validator refused connections, it allowed so many writes for each second of its processor time.
Beyond that, each member got the same ration, and was refused with the notes that end a write at once. These runs are of `scripts/overload writes --real-visitors --cores 0.25 --rows 20000 --rate 2400`, one each, on a crowded machine.

| Writes for a second of processor time | Answers a second in the surge | Rows a second, of 4,800 | Writes that ended at once | Last second after it with a p99 over 1 s |
|---|--:|--:|--:|--:|
| Any | 1,647 | 831 | | 19 |
| 3,300 | 1,601 | 802 | 5,142 | 21 |
| 2,000 | 1,533 | 688 | 14,273 | 24 |

**The wrong guess** was that executing the writes starves the queries. Two thirds of the queries were answered throughout, and fewer rows did not add any.
Blocks became seconds apart as soon as the surge began, so each write went to further servers. At a rate of 1,300 it made 8.6 calls, and the writers made 50,000 connections against the visitors' 29,000.
Those handshakes are what keeps new visitors out. A refusal cannot end a write that has no connection, so only about one write in six ever saw one. The next thing to try is to keep a write with the server that holds it while blocks are merely slow.

## The targets that are still missed

- **Ten seconds (G40).** A query calls for 20 s, and after a long overload every visitor of the model is new, which alone overloads it. None of the designs above came under 14 s.
- **Real visitors after half of the CPU.** At 2,800 queries a second, waits were still long after 28 or 29 s with marks, with the rota and with neither. The servers had answered 1,100 a second for 20 s, and a real visitor never gives up.
  So 34,000 queries were owed, and 600 a second to spare would take a minute for those (*computed*). Each later query of an old visit is a first call, so no order of retries helps.
- **L1.** Its test asks that an unanswered query make seven calls, and it must call twelve servers. Narrow links were not run again.

## An independent review

This was by reading, and by the tests. A mirror's batch has at most 4,096 nonces, and at most 8,192 more wait to be tried again. A nonce that returns goes into a new root, so its reading cannot be older than it is.
The two tests that lost their marks have the same bodies, limits and model as before. The script's new phase excuses only the count of answers, which real visitors do not yet ask for, and still judges failures and waits.
A query's return to a cache is late from the start, so it neither swallows a server's reply nor delays a server's call.
