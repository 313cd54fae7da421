---
area: runs
summary: The known issues before the first release
---

# What the README listed as open on 2027-01-08

These two sections are kept as they stood, since they tie each limit to the id of its bug.

## Known issues

These bugs are open, worst first. Each names its tests, which run in `./check` and are marked as expected to fail. [The index of bugs](2027-01-09-the-lists-of-bugs.md) links each id to its journal entry.

- **K3: an undeclared rollback of a whole disk can fork the chain.** A server cannot see that its disk went back to a snapshot, unless its operator [says so](../docs/restoring.md), and may then vote twice.
  Twelve servers bear two of those beside three liars, and four bear none beside one.
  Tests: `twelve_servers_bear_three_undeclared`, `four_servers_bear_one_undeclared`.
- **K3: among exactly 3f + 1 servers, so not among twelve, an old folder can vote beside a copy that was vouched for on another machine.** That server counts as one that lies, until an honest peer tells the old folder.
  It takes an old folder that is started again, and hears only liars and peers that missed the copy. So stop the original for good, and delete its folder. Test: `among_4_no_vouched_copy`.
- **K3: an original that was only paused can vote beside a copy that was vouched for on another machine,** if it then hears only liars. Among twelve servers its lease ends that within two rounds.
  That server counts as one that lies meanwhile. So stop the original before you vouch for a copy. Test: `a_paused_original_enters_no_round`.
- **C4: if only liars are in reach, they can draw an answer out for minutes.** The answer is right and states its age, and `--max-answer-age` bounds that. Test: `a_liar_that_alone_is_in_reach`.
- **K11: a network cannot start again from copies of folders that hold no whole state, or no block.** A state's file that is copied while it changes can be torn, and a state alone gives the engine nowhere to begin.
  [`troth backup`](../docs/backups.md) has neither problem. One whole state and one log, even of different servers and times, [are enough](../docs/restoring.md#if-no-backup-is-sound). Test: `a_backup_without_any_block_will_do`.
- **L1: a crowd that gets no answers can keep the servers' links full,** because each unanswered query must try all twelve servers. [On narrow links](2027-01-08-prove-a-stall-before-the-crowd-waits.md), three crashes and stalls of 20 and 60 s no longer start that.
  A load that the links cannot bear does, and so did a stall that ended after 10 s. It then stops writes too, and lasts as long as the load. Test: `a_query_that_no_server_answers_takes_no_more_packets`.
- **The fix of L1 lengthens some waits.** The last of twelve servers is asked after 17 s, and has only the rest of the timeout.
  In the model of a crowd, at 0.6 of the capacity, waits are normal [24 to 34 s](2027-01-08-the-models-old-limits.md) after an overload or an outage. Tests: `an_overload_is_no_worse_for_hedging`, `the_crowd_that_an_outage_leaves` (two), `with_a_time_reading_in_each_query_the_recovery`, `unfinished_replies_do_not_add_up`.
- **L2: a server that cannot execute `limits.work_per_s` can still fall behind,** if the load exceeds what it can do. Its clients are answered, but if another server crashes, writes wait until it has caught up.
  The chain cannot slow down further for it, or a liar could stop the peak from being carried. Lower the setting to what the slowest machine executes. Test: `a_crash_does_not_stop_writes_beside_a_machine_below`.
- **P15: when more than f disks turn slow at once, requests can time out although no server is faulty.** Rounds are lost until their timeouts have grown, and each takes three syncs in a row.
  With syncs of 500 ms on four of twelve servers requests took up to 15 s. With syncs of 1 s a few reads timed out, and on slower disks writes do too. Nothing is lost. Test: `four_disks_of_twelve_take_seconds_to_sync`.
- **H1: on slow links between servers, a member and a faulty server together can slow the chain,** by giving each leader transactions that its voters must ask for. In a simulation a quarter of the pace was left for the first 10 s.
  Several members together can do the same, and so can one that searches for transaction ids that begin alike. Test: `a_member_and_a_faulty_server_together`.
- **K24: four servers in two sites that are a round trip of over a second apart can be very slow,** if the sites lead in turn. Their timeouts grow and shrink out of step with the rounds.
  Writes then took 8 to 16 s, and some timed out. Nothing is lost. Test: `it_keeps_its_pace_between_two_distant_pairs`.
- **K30: a server whose port for peers resets connections, or accepts them and says nothing, can fail to reach distant peers.** At a round trip of 1.2 s it could take over a minute with resets, and behind a silent relay it had no peer after 400 s.
  Open the port, or have the firewall drop its packets. Test: `the_pause_after_a_silent_relay`.
- **K28: at round trips near two seconds between servers, `--strict` reads can time out while a server is away,** since their answers count as too old. With one of four away at 2.1 s most did.
  At 1.7 s none did with TCP's CUBIC congestion control, but four in ten did with BBR. With BBR, ordinary reads also failed at 2.1 s. Test: `strict_answers_are_recent_at_round_trips_of_two`.
- **K22: a validator whose downlink carries only about three times the bytes of the writes can stay behind after an absence,** since it fetches each new block more than twice once it votes again. It then loses its rounds as leader.
  In a simulation it stayed about 20 s behind, and drew level on a link of four times those bytes. Test: `a_server_whose_link_carries_three_times`.
- **C9: at 256 kbit/s, a long answer can time out if three servers lie and eight more are silent,** mostly before the client has noticed that its link is slow. In a simulation with six kinds of liar that was 17 runs of 600.
  On real servers the first page has also timed out with eleven silent and no liar, which no test reproduces. Test: `nor_can_they_before_the_client_knows_that_its_link_is_slow`.
- **Q20: a transaction can abort for a row that its query had ruled out,** if only the phone can tell: by decimal arithmetic, by a condition on two tables, by `HAVING`, or by a limit on totals.
  So can a join, for a row at a key that it never asked for, if it has over 32 keys of several columns or over 64 KiB of keys (Q27).
  Tests: `a_row_that_only_decimals_rule_out`, `a_row_between_33_keys`.
- **The fix of K33 makes `troth disk recover` wait for good if all servers stopped before the network's first block was final,** and more than f have lost their `data`. No write can have been confirmed by then,
  so `troth disk vouch --despite-lost-votes` on those ends the wait and loses nothing. Test: `two_servers_without_data_recover_before_the_first_block`.
- **The fix of J1 makes queries miss their target for waits just after three servers turn bad,** since each now waits for a time reading. In the client's model the p99 is up to 540 ms, not 250. Test: `three_bad_servers_leave_the_waits_within`.
- **K9: `troth verify --max-age` refuses an answer that was saved before most servers were down at once,** because nothing can show how long that lasted. Among four servers, so may one restart beside a liar.
  Test: `an_answer_that_was_saved_before_all_servers_restarted`.
- **The fix of K9 makes a client with `--cached` ask a server for the time once in every `--max-age`,** where it asked once in 5 minutes. Test: `a_reading_lasts_five_minutes`.
- **K8: among four servers, a liar and one restarted server get a wrong jump of all clocks believed.** The chain then [needs its operators](../docs/halts.md#the-newest-block-is-dated-in-the-future).
  Twelve servers bear two restarts beside three liars. Test: `a_liar_of_4_and_a_restarted_server`.
- **C13: a long answer can outlast its timeout,** since [its pages earn time back](../docs/threat-model.md#what-a-byzantine-server-can-cost-a-client), as `--timeout` says. The check of promise 11 does not allow that, and found 7 such calls of 226,871 at five times its load.
  A fixed deadline would fail honest answers that need longer to arrive, and so break promise 10. Once no page comes, the answer ends within one timeout. Test: `a_long_answer_both_finishes_and_ends_by_its_timeout`.

## Limits, missed targets and missing features

- **Speed.** With all 12 servers up at the peak no request failed, but the slowest 1% waited 100 to 400 ms, where we aim at 150. If the virtual network shares a server's 4 cores, they answer only two thirds of the peak.
  After an hour of peak writes a server's memory reaches its budget, and blocks take about twice as long. [docs/performance.md](2027-01-08-measurements-up-to-the-first-release.md) has the figures, and what the fixes cost.
- **Overload.** Where the network is the bottleneck, a flood slows the chain. In a model, three times the capacity leaves 43% of it, where we aim at 80%. Many phones behind one address get only that address's share.
  See [docs/overload.md](../docs/overload.md), and [what one party can cost the others](../docs/threat-model.md#what-one-party-can-cost-the-others).
- **Faulty servers cost time.** Three faulty leaders in a row stop writes for 2.4 s in each of their turns.
  If faults move from server to server, a write with a timeout of 60 s can take over 25 s. That breaks no promise, and may explain one write of 23 s that [was never traced](bugs/2027-01-06-bug-J6-one-write-took-23-seconds.md) (J6).
  A server counts as faulty until it has [caught up](replay.md), and stops while it fetches a damaged segment again.
- **Some halts need the operators:** fewer than 2f + 1 whole disks, or a quorum of servers that start with fast clocks. [docs/halts.md](../docs/halts.md) has the commands.
- **A server needs 1,368 MB of memory** in a network of twelve, and 1,112 MB in one of four. [docs/storage.md](../docs/storage.md#memory) has the division.
- **Members, servers, tables and [storage quotas](../docs/quotas.md) are fixed at the founding.** A thief with a staff key can use up its member's quota, which returns only at the daily rate.
  Without [safeguards.sql](../examples/openhand/safeguards.sql), one member can take the ids of another's inserts, or swell others' answers. The default schema lacks them, and a founding warns of that.
- **Costly queries.** One on a column that no index serves reads every row that might match: a country's total takes 76 MB at 8M rows, unless the network has [countries.sql](../examples/openhand/countries.sql).
  A million rows in an order that no index serves took 1.5 GiB of proof. A total that is too costly is [refused only after 1.2 GiB](../docs/threat-model.md#what-a-byzantine-server-can-cost-a-client).
  Evidence of over 32 MiB before the first row can be saved only by `troth sql --save`.
- **Large transactions.** One can update only about 1,000 scattered rows of a large table. The limit on work does not count waits for the disk, so one can take over the 500 ms that we aim at.
- **SQL.** No column can be a `NUMERIC` or a `DATE`. There is no `INTERVAL`, no floating point, and no fraction of a second. Troth accepts [a few things that PostgreSQL refuses](../docs/sql.md#what-troth-accepts-and-postgresql-refuses).
  [The proxy](../docs/proxy.md) has no `COPY`, `RETURNING` or subqueries.
- **Networks.** [TLS](../docs/tls.md) has been run only with private certificate authorities, and a server does not obtain or renew a certificate by itself. A faulty validator can draw 8 MB of old blocks a second from each peer.
  The port for peers keeps places only for the addresses in `peers`, so let only validators reach it. A mirror that follows only mirrors, and falls far behind, fetches the whole state again.
- **Phones.** The app has run only in Chromium, never on a real phone, and [misses its targets](2027-01-08-measurements-up-to-the-first-release.md#on-a-phone) for a page and for a return. Only its own machine can reach the demo.
  The Swift bindings have never been compiled, and no Android or iOS build has been made.
