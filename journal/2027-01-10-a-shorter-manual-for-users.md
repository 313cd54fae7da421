---
area: project
summary: The users' pages tell each fact once, and rules for rare cases move to the crates whose code has them
---
# A shorter manual for users

## The problem

The pages for users and for reference took about 300 KB. A rule that one program in a thousand meets stood beside the first example, and `limits.md` repeated most of `known-issues.md` with the figures of single runs.

## The options

| Option | Result |
|---|---|
| Shorten each sentence | Earlier passes had done that, and left sentences that only their author could read. |
| Delete the rare cases | Tests and promises rest on them, and whoever meets one needs it. |
| Keep the common path in `docs/`, and move the rest beside its code | Chosen. Each guide links to its crate's notes. |

So part of the saving is a move, and not a cut. The notes are in `crates/sql`, `crates/proxy`, `crates/ffi` and `crates/import`. What only servers need of the protocol is in `crates/server/PROTOCOL.md` and `crates/database/RULES.md`.

One table of limits and bugs was planned. They stay two pages, since a bug should be fixed and a limit cannot be. The known issues could not shrink, because each row must keep its id, trigger, way round and test.

## The figures that left the page of limits

The known issues list these bugs. This is what had been measured for them, on the builds of those days.

### Overload and slow machines

| Limit | What to do | Tests |
|---|---|---|
| Full links recover slowly, because each unanswered query tries every server. [In our runs](2027-01-10-the-figures-of-earlier-builds.md#faults-on-narrow-links) queries and writes went on failing for a minute or more after a load that the links could not carry. The rota that ends this needs native clients whose clocks agree to about a second, so a crowd of browsers may keep the links full for as long as it lasts. | [Leave spare capacity](../docs/deploying.md#planning-for-overload), and reduce the load to end a collapse. | `a_query_that_no_server_answers_takes_no_more_packets` |
| A client asks the last of twelve servers after about 17 s, if the others are silent or refuse its connections. In a model at 60% of capacity, waits take longer than the target of 10 s to become normal after an overload or an outage of all servers, because a refused query goes on calling until its timeout. | Raise `--timeout`, or ask again. | `the_crowd_that_an_outage_leaves`, `an_overload_is_no_worse_for_hedging`, `with_a_time_reading_in_each_query_the_recovery`, `unfinished_replies_do_not_add_up` |
| A new client cannot tell a late reply from a silent server. If all replies take over 300 ms and no server refuses, its first query makes three calls, which can fill a narrow link. The native client avoids that by timing its handshakes, but a browser cannot. Three slow servers cost 1.26 calls for each query, and a query that no server answers makes 14 to 16. | Raise `Limits::patience` on a slow link. | `replies_that_take_a_second`, `hedges_are_earned_by_answers`, `three_slow_servers_cost_as_few_calls` |
| A validator can fall behind if it cannot execute `limits.work_per_s`, or a surge of writes beyond that. Its clients are still answered, but if a crash makes it part of the quorum, writes wait until it has caught up. | Lower the setting on all validators to what the slowest one executes, and size them all for surges. | `a_crash_does_not_stop_writes_beside_a_machine_below` |
| If more than f disks turn slow at once, views fail until their timeouts have grown. With syncs of 500 ms on four of twelve validators, requests took up to 15 s. With syncs of 1 s a few reads timed out, and on slower disks writes do too. | Repeat a read, and settle a write with `troth outcome`. Nothing is lost. | `writes_finish_in_time_when_four_disks` |
| On slow links, a member and a Byzantine validator together can slow the chain, by giving each leader transactions that its voters must fetch. Several members can do the same, and so can one that searches for transaction ids with a common prefix. In a simulation the chain ran at a quarter of its pace for the first 10 s. | Give validators fast uplinks. | `a_member_and_a_faulty_server_together` |

- If the usual load takes all of the validators' processor time, [an overload outlasts its cause](2027-01-10-the-figures-of-earlier-builds.md#twice-the-peak), by up to 23 s in our runs. At 80% of the capacity, [a surge of writes](2027-01-09-four-surges.md) was not over after 30 s.
- A new client in Chromium [misses the target of 600 ms](2027-01-10-the-figures-of-earlier-builds.md#new-clients-and-connections) among three silent or lying servers.
- Where the links are the bottleneck, a flood slows the chain. In a model, offering three times the capacity leaves a throughput of 43% of it, and our target is 80%.
- With 65 bytes of memory for each row, [the peak](2027-01-10-the-figures-of-earlier-builds.md#twelve-machines-in-three-sites) has been run for only ten minutes, on 45M rows without their history. The indexes fill their share of that memory after about seven minutes, and writes to the disk then double.
- A faulty server can still end a query with [a true proof of a stall](../docs/overload.md#a-stalled-chain) for 5 s after the quorum is back, if over f honest validators have a crowd. The same holds until the chain moves if they reach their quorum only through relays. Ask again.
- Just after a spell of slow disks or links, a view can still cost one grown timeout, which is about twice what a view took during that spell. That happens if a leader stays connected but does not propose, or if an outage of under 10 s loses votes. In a simulation with round trips of 8 s, a write took up to 21 s after such an outage, and our target is 10 s.
- A slow disk sets the chain's pace once the quorum needs it. With syncs of 500 ms on one of twelve validators and three others down, a header came about every 2.3 s, and up to 9.3 s apart. Requests took up to 10.2 s.
- Replacing three validators while three others lie paused writes for 4.3 to 7.4 s, and our target is 5 s.
- Three faulty leaders in a row stop writes for 2.4 s in each rotation. If faults move from one validator to another, a write can take over 25 s.
- One large transaction, or a step of a job, [recalls the memory that is lent](../docs/storage.md#the-loan) to the indexes. A server that needs that loan is then slower for at least two minutes, and any member can cause it.
- A start checks the blocks since the last start twice, up to 68 minutes' worth, so it takes longer after a heavy load.
- A validator counts as faulty until it has caught up, and it pauses while it fetches a damaged segment again.

### Slow or distant links between validators

| Limit | What to do | Tests |
|---|---|---|
| At round trips near two seconds, `--strict` reads can time out while a validator is away. With one of four away, most did at 2.1 s. At 1.7 s none did with TCP's CUBIC congestion control, but four in ten did with BBR. With BBR, ordinary reads also failed at 2.1 s. | Use CUBIC on such links. | `strict_answers_are_recent_at_round_trips_of_two` |
| A validator whose port for peers accepts connections and stays silent, as behind a stuck proxy, can fail to reach distant peers. At a round trip of 1.2 s, it had not connected after 400 s. | Open the port, or have the firewall drop its packets. | `the_pause_after_a_silent_relay` |
| A validator whose downlink carries only about three times the bytes of the writes can stay behind after an absence, and then loses its turns as leader. In a simulation it stayed about 20 s behind. | Provide at least four times the bytes of the writes. | `a_server_whose_link_carries_three_times` |

- Messages [go around a missing link](../docs/consensus.md#missing-links) through one validator, and not through a chain of several.
- About 1 MiB a second of transactions and blocks goes around each missing link. Views are lost while one validator has more than that for the other.
- A relay needs spare capacity. If two of three sites of four lose their route, each validator of the third carries 32 streams beside its own 11.
- Relayed messages beyond an origin's share of the relay's queue, which is 64 to 170 KiB among twelve validators, wait in one common queue. A Byzantine validator that saturates the relay's link can keep those out.

### Clocks and freshness

| Limit | What to do | Tests |
|---|---|---|
| Every query about the present waits for validators to sign the time. In the client's models the p99 latency is therefore over 500 ms just after three servers fall silent, against a target of 250. | None. | `three_bad_servers_leave_the_waits` |
| `troth verify --max-age` refuses an answer that was saved before most validators were down at once, because nothing shows how long the outage lasted. Among four validators, one restart beside a Byzantine validator can do the same. | Verify without `--max-age`, which still proves the answer's date. | `an_answer_that_was_saved_before_all_servers_restarted` |

### Others

- At 256 kbit/s, the first page of a long answer has timed out on real servers with eleven of twelve silent.
- Once the catalogue has changed, every run of blocks that a mirror fetches during a state sync carries it, which takes up to 1 MiB.
- The test `a_flushed_write_that_breaks_a_rule_over_sums` shows a driver losing an error that comes at the commit, and `proxy::scripts` compares damaged scripts with PostgreSQL.

## A second pass, for release 0.3.0

The features that came after the first pass brought the manual to 309 KB, against a limit of 300. This pass moved no page.

| Cut | Where it is told |
|---|---|
| The tables of commands, of the options of `troth sql` and `troth import`, and of exit codes | `--help`, which was compared with each row. What it lacks has stayed. |
| The meaning of each metric | Its `HELP` line. The names stay, since a test holds the page to them. |
| Steps of proofs in `consensus.md`, and mechanisms in `overload.md` and `storage.md` | The essay of the module that the sentence links to. |
| The tests of the limits | [Bugs that are limits](2027-01-10-bugs-that-are-limits.md#the-test-of-each-limit). |
| Where each further promise is broken, and the speeds of jobs | The known issues, and the page on performance. |

The protocol is a fifth of the manual and hardly shrank. Its table of rejections looks like a list that a program could print, but it is a format under the state root.
The changelog said that validators upgrade one at a time only from 0.2.1, while the guide still offered that from earlier releases. The guide now follows the changelog.
