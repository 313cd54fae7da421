---
area: runs
summary: The bugs up to Troth 0.2.1 as they were ranked then, with their other ids and those that have no entry
---

# The bugs that were known at 663fb55, and those found since

Independent reviews of commit 663fb55 found these bugs. [The list of promises](../promise-check/PROMISES.md), [the check of them](../promise-check/README.md) and the journal name them by these ids.
Each state links to the journal, and [the known issues](../README.md#known-issues) say what is left of those that are not fixed. [An earlier list](2027-01-06-an-early-list-of-known-issues.md) is kept too. Each table is in order, worst first. Every bug was reproduced, unless it is marked *read* or *computed*.

An id's letter names the review: A the app and Python, C the client, H hostile parties, J faults that the journal had admitted, K consensus, L load,
P the check of promises, Q SQL, S storage, T tests and documents, and Y state sync. A bug that two reviews found has two ids. [The last section](#the-bugs-that-were-known-at-0bbf725c) has the later bugs.

## Lost data and wrong answers

| Id | Also | What happens | State |
|---|---|---|---|
| T1 | T2 | A server says `ready` before it may vote, so replacing disks one at a time can halt the chain, and a test fails by chance | [fixed](bugs/2027-01-05-bug-T1-ready-did-not-mean-voting.md), [and T2](bugs/2027-01-05-bug-T2-the-test-of-combs-killed-a-server-too-early.md) |
| T4 | | A test of damaged segments sometimes damages the journal | [fixed](bugs/2027-01-05-bug-T4-a-test-of-damaged-segments-damaged-the-journal.md) |
| T5 | | The demo's test fails if a hedged request beats the liar | [fixed](bugs/2027-01-05-bug-T5-the-demos-browser-test-failed-by-chance.md) |
| T10 | | A stall of the machine fails the benchmark's queries, and so a test (found later) | [fixed](bugs/2027-01-06-bug-T10-a-stall-failed-the-benchmarks-queries.md) |
| Q1 | | `troth import` drops the rows after a bare carriage return, and exits 0 | [fixed](bugs/2027-01-05-bug-Q1-import-dropped-rows-after-a-carriage-return.md) |
| Q2 | | One unclosed quote swallows rows, in `import` and `--load`, with exit code 0 | [fixed](bugs/2027-01-05-bug-Q2-an-unclosed-quote-swallowed-rows.md) |
| K3 | P5 | Restored servers vote twice, and together with liars they fork the chain and lose a confirmed write | [partly fixed](bugs/2027-01-05-bug-K3-restored-servers-voted-twice.md) |
| K10 | | A server forgets unnoticed that it helped to give rounds up, so a restored peer votes twice in them (found in the review of K4) | [fixed](bugs/2027-01-06-bug-K10-a-second-was-forgotten-unnoticed.md) |
| K12 | | A rolled-back disk brings a used vouching back, and the chain forks despite `every_start_is_a_restore` (found by an independent tester) | [fixed](bugs/2027-01-06-bug-K12-a-rollback-brought-a-vouching-back.md) |
| K13 | | A server that has only followed the chain says that no round has ended, so new folders start a second chain (found by an independent tester) | [fixed](bugs/2027-01-06-bug-K13-a-follower-denied-the-chain.md) |
| K32 | | `troth disk recover` after `--despite-lost-votes` lets restored servers count as whole, and confirmed writes are lost (found by an independent tester) | [fixed](bugs/2027-01-07-bug-K32-a-word-that-was-taken-back-still-worked.md) |
| K33 | | A server whose `data` is missing says that no round has ended although it has voted, so new folders start a second chain (found by an independent tester) | [fixed](bugs/2027-01-07-bug-K33-a-voter-without-data-denied-the-chain.md), and so is the wait that the fix caused |
| K17 | | A mirror does not stop at a fork, and erases the last copy of confirmed writes (found by an independent tester) | [fixed](bugs/2027-01-06-bug-K17-a-mirror-erased-the-first-history.md) |
| Y8 | | A state that cannot be read is deleted by a state sync, although it may be the last of a first history (left open by K17's fix) | [fixed](bugs/2027-01-06-bug-Y8-an-unreadable-state-was-deleted.md) |
| Y9 | | While the chain stands still, a peer on the first history can get a state replaced by one of the second (found in the review of K17's fix) | [fixed](bugs/2027-01-06-bug-Y9-the-first-history-vouched-for-the-second.md) |
| Y15 | | A validator whose last confirmed writes are only in its log joins another history in silence (found by an independent tester) | [fixed](2027-01-08-record-the-newest-executed-block.md) |
| Y16 | | After a stop at a fork, `troth disk rebuild` refuses the data that holds the first history (found by an independent tester) | [fixed](bugs/2027-01-07-bug-Y16-a-rebuild-refused-the-data-of-a-fork.md) |
| K21 | | The documented backup command nests a second backup and copies a link for the data, and a disk of the documented size has no room for a state sync (found by an independent tester) | [fixed](bugs/2027-01-06-bug-K21-the-backup-recipe-lost-rows.md) |
| K2 | | After fast clocks are corrected, a `--strict` read is verified without a confirmed write | [fixed](bugs/2027-01-05-bug-K2-a-strict-read-missed-confirmed-writes.md) |
| K9 | | After all servers' clocks are set back, a liar can pass off an answer that lacks an old confirmed write (found in the review of K2) | [partly fixed](bugs/2027-01-06-bug-K9-clocks-that-were-set-back-made-old-headers-look-new.md) |
| Q3 | | `= ANY($1)` trims no-break spaces, and so reads and deletes the wrong row | [fixed](bugs/2027-01-05-bug-Q3-a-list-lost-the-spaces-of-its-items.md) |
| Q7 | | The CSV date `20260301` is stored as a day in 1970 | [fixed](bugs/2027-01-05-bug-Q7-a-date-without-dashes-became-a-day-in-1970.md) |
| A1 | | A payment that is changed while it is being stored is paid twice | [fixed](bugs/2027-01-05-bug-A1-a-payment-changed-while-it-was-stored-was-paid-twice.md) |
| A3 | | `outstanding()` hides a write whose outcome is unknown | [fixed](bugs/2027-01-05-bug-A3-outstanding-hid-an-unknown-write.md) |
| Q4 | | An `UPDATE` that changed rows reaches JDBC as 0 rows | [fixed](bugs/2027-01-05-bug-Q4-changed-rows-reached-jdbc-as-0.md) |
| Q6 | | A failed query's reads are forgotten, so a write skew commits | [fixed](bugs/2027-01-05-bug-Q6-a-failed-query-s-reads-were-forgotten.md) |
| H4 | | The founder holds every key, and can fork the network alone | [fixed](bugs/2027-01-05-bug-H4-the-founder-held-every-key.md) |
| C4 | | One liar holds a small answer for 69 s, and it is accepted that old | [partly fixed](bugs/2027-01-05-bug-C4-a-liar-held-a-small-answer.md) |
| C8 | P6 | A client in use accepts another history, which lacks its own confirmed write | [fixed](bugs/2027-01-05-bug-C8-a-client-in-use-missed-a-fork.md) |
| T6 | | `--strict` is sound for clocks 500 ms apart, and a second is promised (*read*) | [fixed](bugs/2027-01-06-bug-T6-strict-reads-allowed-clocks-only-500-ms.md) |
| J1 | | If both of a phone's clocks stop, liars can show it a state 5 minutes old (*read*) | [fixed](bugs/2027-01-05-bug-J1-an-old-state-passed-when-both-clocks-stopped.md); with `--cached` the age is [not called proven](2027-01-08-an-age-says-whether-it-is-proven.md) |
| T9 | | A server that is started on another network's data overwrites it | [fixed](bugs/2027-01-05-bug-T9-another-networks-data-was-overwritten.md) |
| P7 | | A power cut after `cluster init --tls` loses `network.json` and the TLS keys | [fixed](bugs/2027-01-05-bug-P7-a-power-cut-lost-the-end-of-a-founding.md) |
| T8 | | A founding that is killed late resumes without TLS | [fixed](bugs/2027-01-05-bug-T8-a-killed-founding-resumed-without-tls.md) |
| A10 | | Half of a Python transaction commits after a statement was cancelled | [fixed](2027-01-08-a-transaction-belongs-to-one-task.md) |
| A14 | | Half of a Python or Kotlin transaction commits while another task is giving it a statement (found in the review of A10) | [fixed](bugs/2027-01-05-bug-A14-half-of-a-transaction-committed-beside-a-late-statement.md) |
| A20 | | Half of a JavaScript transaction commits after a statement was refused for one of its values (found by an independent tester) | [fixed](bugs/2027-01-07-bug-A20-half-of-a-javascript-transaction-committed.md) |
| Q31 | | The shell drops SQL that is pasted after a backslash command, so half of a transaction commits (found by an independent tester) | [fixed](bugs/2027-01-07-bug-Q31-the-shell-dropped-pasted-sql.md) |
| Q34 | | In `troth sql`, a query that lacks its `;` takes the next `BEGIN` for an alias, so a write that is rolled back commits (found by an independent tester) | [fixed](2027-01-08-damaged-scripts.md) |
| A2 | | A payment that is discarded just too late is paid, without a word | [fixed](bugs/2027-01-05-bug-A2-a-late-discard-was-paid-in-silence.md) |
| A7 | | The app shows another folder's network as checked | [fixed](bugs/2027-01-05-bug-A7-two-copies-of-the-app-shared-one-network.md) |
| A11 | | After a failed start, a link replaces the trusted network without the warnings | [fixed](bugs/2027-01-05-bug-A11-a-failed-start-forgot-the-network.md) |
| A12 | | One green stamp covers figures of different heights, which contradict each other | [fixed](bugs/2027-01-05-bug-A12-one-stamp-covered-several-heights.md) |
| C11 | | A write that was reported as unsent commits later, so it is paid twice (found by a tester) | [fixed](bugs/2027-01-06-bug-C11-a-write-that-was-called-unsent-committed-later.md) |
| Q17 | | A write with a comment after an operator commits, and reaches JDBC as 0 rows (found by a tester) | [fixed](bugs/2027-01-06-bug-Q17-a-committed-write-had-no-count.md) |
| Q18 | | The proxy drops the offset of a `timestamp(0) with time zone` parameter, and compares labels as text (found by a tester) | [fixed](bugs/2027-01-06-bug-Q18-the-proxy-misread-two-types-of-parameter.md) |
| A17 | | In Kotlin, a write under `withTimeout` can commit, tell nobody, and not be outstanding (found by an independent tester) | [fixed](bugs/2027-01-06-bug-A17-kotlin-dropped-an-outcome.md) |
| A18 | | In JavaScript, a value inside an `E'...'` string is taken for the text `$1` (found by an independent tester) | [fixed](bugs/2027-01-06-bug-A18-a-value-inside-an-escaped-string.md) |
| A15 | | Python takes a string for the list of parameters, and deletes another row (found by a tester) | [fixed](bugs/2027-01-06-bug-A15-python-took-a-string-for-the-parameters.md) |
| Q19 | | Ctrl-C during `--load` from a pipe founds the network with only some of its rows (found by a tester) | [fixed](bugs/2027-01-06-bug-Q19-an-interrupted-load-founded-a-network.md) |
| Q33 | | After a restore from backups, a repeated import reports the lost rows as imported (found by an independent tester) | [fixed](bugs/2027-01-07-bug-Q33-an-import-passed-over-a-fork.md) |
| Q32 | | A file that is imported again after a `DELETE` stores nothing, and is reported as imported (found by an independent tester) | [fixed](bugs/2027-01-07-bug-Q32-a-repeated-import-reported-deleted-rows.md) |
| Q13 | | The proxy works out the arguments of `EXECUTE` wrongly, and stores them | [fixed](bugs/2027-01-05-bug-Q13-execute-stored-wrong-arguments.md) |
| Q14 | | A time zone that a driver asks for is ignored, so times are stored an hour out | [fixed](bugs/2027-01-05-bug-Q14-a-driver-s-time-zone-was-ignored.md) |
| A19 | | In JavaScript, a value inside a nested comment or straight after a word is ignored (found by an independent tester) | [fixed](bugs/2027-01-06-bug-A19-a-value-that-the-parser-passed-over.md) |
| Q24 | | A portal that is run twice reports a write or a commit that it has not made (found with Q23) | [fixed](bugs/2027-01-06-bug-Q24-a-portal-repeated-its-tag.md) |
| Q23 | | A cursor outlives the rollback of its transaction (found by an independent tester) | [fixed](bugs/2027-01-06-bug-Q23-a-cursor-outlived-its-rollback.md) |
| Q12 | | The proxy's own interpreter compares decimals as text | [fixed](bugs/2027-01-05-bug-Q12-the-interpreter-disagreed-with-postgresql.md) |
| Q9 | | The proxy answers a statement of over 1 MiB by its first MiB | [fixed](bugs/2027-01-05-bug-Q9-a-long-statement-was-answered-by-its-beginning.md) |
| Q15 | | A message with a syntax error at its end is partly run | [fixed](bugs/2027-01-05-bug-Q15-a-message-with-a-syntax-error-was-run-in-part.md) |
| Q8 | | `ON UPDATE RESTRICT` is accepted and not enforced | [fixed](bugs/2027-01-05-bug-Q8-on-update-restrict-was-not-enforced.md) |
| Q10 | | `READ ONLY` can be lifted | [fixed](bugs/2027-01-05-bug-Q10-read-only-could-be-lifted.md) |

## Ways to stop the chain, or to keep a server out, for good

| Id | Also | What happens | State |
|---|---|---|---|
| H1 | | One member sends 2.5 MB to each server, and no block is made for minutes | [partly fixed](bugs/2027-01-05-bug-H1-a-member-made-every-leader-lose-its-round.md): what is left needs a faulty server, further members, or a search for ids |
| P8 | | With slow syncs on four honest servers no block is made, because timeouts never grow | [fixed](bugs/2027-01-06-bug-P8-slow-disks-stopped-the-chain.md) |
| K6 | S4 | The block log takes about 25 MB of memory and 84 open files more each day, on every server, for ever | [fixed](bugs/2027-01-05-bug-K6-the-block-log-grew-for-ever.md) |
| K1 | | A block that divides the executors halts the chain, and the documented cure cannot work | [fixed](bugs/2027-01-05-bug-K1-divided-servers-saved-their-own-results.md) |
| K4 | P1 | More than f old or empty disks halt the chain, and put all data out of reach | [fixed](bugs/2027-01-06-bug-K4-more-than-f-lost-disks-halted-the-chain.md) |
| K11 | | A network cannot be started again from backups that were taken at different times (found by an independent tester) | [partly fixed](bugs/2027-01-06-bug-K11-a-network-could-not-start-from-its-backups.md) |
| K5 | | With f dead, a server that needs a state halts the chain | [fixed](bugs/2027-01-05-bug-K5-no-state-sync-while-the-chain-stood-still.md) |
| K14 | | A server that lacks a few blocks which no peer has never fetches a state, so with f dead the chain halts (found by an independent tester) | [fixed](bugs/2027-01-06-bug-K14-a-small-gap-was-never-filled.md) |
| S5 | | A repair needs a quorum once the peers have restarted | [fixed](bugs/2027-01-05-bug-S5-restarted-peers-served-no-repair.md) |
| S6 | | After a disk fault that passes, all servers wait for one another's states for ever (found by an independent tester) | [fixed](bugs/2027-01-06-bug-S6-all-servers-waited-for-one-anothers-states.md) |
| K18 | | Servers that start while `data` is out of reach wait for ever (found by an independent tester) | [fixed](bugs/2027-01-06-bug-K18-servers-never-looked-for-their-data-again.md) |
| K19 | | If `data/state` or `data/log` is a mount point, a state sync deletes the state or fails, at every start (found by an independent tester) | [fixed](bugs/2027-01-06-bug-K19-a-state-on-its-own-volume-was-deleted.md) |
| K20 | | A vouching for data without its record is overruled by the server's own old takeover (found by an independent tester) | [fixed](bugs/2027-01-06-bug-K20-a-vouching-was-overruled.md) |
| T3 | | A server dies when its log cannot be written | [fixed](bugs/2027-01-05-bug-T3-a-server-died-when-its-log-could-not-be-written.md) |
| Y2 | | One quick liar keeps a state sync or a repair from ever ending | [fixed](bugs/2027-01-05-bug-Y2-a-quick-liar-won-every-piece-of-a-state-sync.md) |
| Y6 | | A server cannot mend itself after a bad renewal of its certificate, or after its peers have changed their URLs (found by an independent tester) | [fixed](bugs/2027-01-06-bug-Y6-tls-kept-a-server-from-mending-itself.md) |
| K16 | | Servers that are far apart refuse each other's calls for ever, so one restart can halt the chain (found by an independent tester) | [fixed](bugs/2027-01-06-bug-K16-distant-servers-never-connected-again.md) |
| K26 | | A server whose port for peers drops packets has its own calls refused (found in the review of K16's fix) | [fixed](bugs/2027-01-06-bug-K26-a-server-that-could-not-be-called-was-refused.md) |
| K30 | | Such a server can take minutes to reach distant peers (found in the review of K26's fix) | [partly fixed](bugs/2027-01-06-bug-K30-a-distant-server-that-cannot-be-called-links-slowly.md): not if the port accepts connections and says nothing. [Resets were fixed later](2027-01-08-route-around-missing-links.md) |
| K27 | | A network that starts again from a backup waits for a block that nobody has, and no log says so (found by an independent tester) | [fixed](bugs/2027-01-06-bug-K27-a-backup-knew-of-a-block-that-it-lacked.md) |
| P12 | | A running server exits if a file of old votes is missing (found by an independent tester) | [fixed](bugs/2027-01-06-bug-P12-a-missing-file-of-votes-stopped-a-server.md) |
| P13 | | A file of blocks from another time makes a server spin for ever (found by an independent tester) | [fixed](bugs/2027-01-06-bug-P13-a-file-of-blocks-from-another-time.md) |
| P14 | | A stop during a state sync can panic (found by an independent tester) | [fixed](bugs/2027-01-06-bug-P14-a-stop-during-a-state-sync-panicked.md) |
| K15 | | A restarted server with a slow disk never stores another block (found by a storm) | [fixed](bugs/2027-01-06-bug-K15-a-restarted-server-with-a-slow-disk-stored-no-block.md) |
| K7 | | A server that is cut off while it replays gives the replay up | [fixed](bugs/2027-01-05-bug-K7-a-partition-passed-for-trimmed-logs.md) |
| K8 | P4 | After a quorum's clocks were fast, reads and writes stop until that date | [partly fixed](bugs/2027-01-05-bug-K8-fast-clocks-stop-the-chain-until-their-date.md) |
| K23 | | One liar holds a state sync for ever by replaying "no such block yet" (found in the review of K17's fix) | [fixed](bugs/2027-01-06-bug-K23-a-liar-held-the-check-of-the-history.md) |
| Y10 | | A liar that offers a state and withholds it keeps a server from trying its own data again (found in the review of S6's fix) | [fixed](bugs/2027-01-06-bug-Y10-a-withheld-state-kept-a-server-from-its-own.md) |
| K24 | | Two servers that are a round trip of 1 s apart never make a block (found by an independent tester) | [fixed](bugs/2027-01-06-bug-K24-timeouts-swung-between-two-distant-sites.md), and [later for two distant pairs](2027-01-08-timeouts-grow-only-for-slowness.md) |
| Y12 | | A server whose save is slow can still take that for blocks that its peers lack (found by a chance failure of S6's test) | [fixed](bugs/2027-01-06-bug-Y12-a-wait-for-a-save-still-counted-as-one-for-peers.md) |
| K22 | | A validator on a modest or distant link never catches up after an absence (found by an independent tester) | [partly fixed](bugs/2027-01-06-bug-K22-late-blocks-kept-a-validators-link-full.md) |
| Y7 | | A mirror that is behind, or new, floods its own link with copies and never catches up (found by an independent tester) | [fixed](bugs/2027-01-06-bug-Y7-a-mirror-flooded-its-own-link.md) |
| Y3 | | An upstream that doles out blocks keeps a mirror behind for good | [fixed](bugs/2027-01-05-bug-Y3-doled-blocks-kept-a-mirror-behind.md) |
| J2 | | A mirror of mirrors never catches up if its snapshot outlasts their feed (*read*) | [fixed](bugs/2027-01-05-bug-J2-a-mirror-of-mirrors-never-caught-up.md) |
| J3 | | The engine drops some damage to its journal in silence, which loses a vote (*read*) | [fixed](bugs/2027-01-06-bug-J3-damage-to-the-journal-lost-a-vote.md) |
| T11 | | A server with new `data` says `ready` just before its first vote, and a restart then halts the chain while f others are down (found by an independent tester) | [fixed](bugs/2027-01-06-bug-T11-ready-came-before-the-first-vote.md) |

## Crashes, hangs and security holes

| Id | Also | What happens | State |
|---|---|---|---|
| C1 | | Once every address has lied, as behind a captive portal, a client loops for ever and takes gigabytes | [fixed](bugs/2027-01-05-bug-C1-a-client-looped-once-every-server-had-lied.md) |
| S1 | | Two short `DELETE`s get every 512 MB server killed, and again at each restart | [fixed](bugs/2027-01-05-bug-S1-a-short-delete-killed-every-small-server.md) |
| S2 | | Anyone kills a 512 MB server with a few queries | [fixed](bugs/2027-01-05-bug-S2-a-few-queries-killed-a-small-server.md) |
| H2 | | One member fills every disk at 139 MB a second, or every server's memory | [fixed](bugs/2027-01-05-bug-H2-a-member-can-fill-every-disk.md) |
| Y1 | | One faulty validator gets its peers killed by asking for one block 64 times | [fixed](bugs/2027-01-05-bug-Y1-a-burst-of-requests-for-one-block-killed-servers.md) |
| H3 | A13 | A validator with a member's key has all of another member's inserts rejected | [fixed](bugs/2027-01-05-bug-H3-a-validator-took-the-ids-of-anothers-inserts.md) |
| C2 | | One liar makes the check of a reply take minutes | [fixed](bugs/2027-01-05-bug-C2-a-liars-cursors-piled-up.md) |
| C3 | | One true reply has an ordinary join refused | [fixed](bugs/2027-01-05-bug-C3-one-true-reply-had-an-ordered-join-refused.md) |
| C5 | | A phone's 64 MiB is passed in four ways, two of them with honest servers | [fixed](bugs/2027-01-05-bug-C5-a-client-passed-a-phones-memory.md) |
| Q5 | | Any local user aborts the proxy, or has it take any amount of memory | [fixed](bugs/2027-01-05-bug-Q5-one-statement-ended-the-proxy.md) |
| S3 | | A member writes rows that no server with the same memory can state-sync | [fixed](bugs/2027-01-05-bug-S3-a-state-sync-needed-more-memory-than-its-peers.md) |
| J5 | | Faulty validators' queues do not fit a small server (*computed*), and honest writes have never been run to their end under its cap | [fixed](bugs/2027-01-05-bug-J5-the-worst-case-does-not-fit-a-small-server.md) |
| J8 | | A validator that lags keeps 128 blocks in memory, which its reserve does not count (found in the review of J5) | [fixed](bugs/2027-01-06-bug-J8-a-server-that-lags-keeps-128-blocks.md) |
| H5 | | One member's rows get a donor's total refused, and another member's write rejected | [fixed](bugs/2027-01-05-bug-H5-one-members-rows-spoiled-others-answers.md) |
| H8 | | A stranger makes a server exit by using up its files | [fixed](bugs/2027-01-05-bug-H8-a-stranger-used-up-a-servers-files.md) |
| A5 | | An ordinary Python program aborts as it exits, in 3 to 20% of runs | [fixed](bugs/2027-01-05-bug-A5-python-aborted-as-it-exited.md) |
| A6 | | A fork in Python hangs the parent and the child | [fixed](bugs/2027-01-05-bug-A6-a-fork-hung-parent-and-child.md) |
| A16 | | In Node, a killed process locks the storage for good against runs with short timeouts (found by an independent tester) | [fixed](bugs/2027-01-06-bug-A16-a-dead-process-kept-its-lock.md) |
| C7 | | A locked home, or another tab, hangs a client past its timeout | [fixed](bugs/2027-01-05-bug-C7-a-locked-home-hung-every-request.md) |
| A4 | | After its worker fails, the app checks and sends nothing until it is restarted | [fixed](bugs/2027-01-05-bug-A4-the-app-never-connected-again.md) |
| A9 | | Without a worker, a request that runs out of memory never ends | [fixed](bugs/2027-01-05-bug-A9-a-trap-outside-the-worker-hung-the-request.md) |
| A8 | | With full storage a payment is not recorded, and the whole message is "." | [fixed](bugs/2027-01-05-bug-A8-full-storage-said-nothing.md) |
| Q11 | | `= ANY($1)` in a simple query panics its connection | [fixed](bugs/2027-01-05-bug-Q11-a-parameter-in-a-simple-query-panicked.md) |
| H9 | | A member has the same transactions logged again and again | [fixed](bugs/2027-01-05-bug-H9-the-same-transactions-are-logged-again.md) |
| H7 | | 100 addresses keep four in five new clients out, where the documents say over a thousand | [fixed](bugs/2027-01-05-bug-H7-a-hundred-addresses-keep-new-clients-out.md) |
| Y5 | | Forged gossip costs each peer 13 times what the documents say, and its sender is never ignored | [fixed](bugs/2027-01-05-bug-Y5-forged-gossip-is-never-held-against-its-sender.md) |
| J4 | | Reading ahead lets failing transactions cost seconds on all cores | [fixed](bugs/2027-01-06-bug-J4-reading-ahead-for-failing-transactions-took-seconds.md) |
| H10 | | A stranger on the port for peers delays a restart by seconds | [fixed](bugs/2027-01-05-bug-H10-strangers-fill-the-port-for-peers.md) |
| H6 | | A member's stolen key can never be revoked | [fixed](bugs/2027-01-05-bug-H6-a-members-key-cannot-be-revoked.md) |

## Requests that do not finish

| Id | Also | What happens | State |
|---|---|---|---|
| L1 | P2 | Killing three servers near capacity starts a collapse that outlasts their return | [partly fixed](bugs/2027-01-05-bug-L1-a-crash-near-capacity-starts-a-collapse.md) |
| L2 | P3 | A slower honest server falls behind without limit, and one crash then stops every write for minutes | [partly fixed](bugs/2027-01-05-bug-L2-a-slower-server-is-left-behind.md): it holds down to a stated least machine |
| P15 | | When four of twelve disks turn slow, no header comes for up to 41 s, and requests time out (found by an independent tester) | [partly fixed](bugs/2027-01-06-bug-P15-requests-time-out-when-four-disks-turn-slow.md): writes now seldom time out, but reads still do |
| K28 | | At round trips near 1.7 s a server takes up to minutes to reconnect, and strict reads time out with one of four away (found by an independent tester) | [partly fixed](bugs/2027-01-06-bug-K28-distant-servers-reconnect-slowly.md): servers reconnect in seconds, but strict reads still time out near 2 s |
| C6 | | A link that is down for 4 s fails a query that has 20 s | [fixed](bugs/2027-01-05-bug-C6-a-client-stops-calling-before-its-timeout.md) |
| C9 | L4 | On a link of 256 to 400 kbit/s, an answer of several pages never comes | [partly fixed](bugs/2027-01-05-bug-C9-a-slow-link-never-gets-a-full-page.md): what is left needs most servers out of reach |
| L3 | | On a link of 1 Mbit/s, `troth import` imports nothing | [fixed](bugs/2027-01-05-bug-L3-an-import-races-its-own-uploads.md) |
| T7 | | A query as of a time before the founding times out if one server is away | [fixed](bugs/2027-01-05-bug-T7-a-query-before-the-founding-timed-out.md) |
| J6 | | One write through Node took 23 s with at most three servers faulty, and was never traced (*read*) | [not traced](bugs/2027-01-06-bug-J6-one-write-took-23-seconds.md): three paths can take so long, and none breaks a promise |
| Y4 | | One slow peer makes a state sync 22 times longer | [fixed](bugs/2027-01-05-bug-Y4-one-slow-peer-set-the-pace-of-a-state-sync.md) |
| Q20 | | A transaction aborts for a row that only the phone could rule out (found by a tester) | [partly fixed](bugs/2027-01-06-bug-Q20-a-transaction-aborts-for-a-row-that-it-ruled-out.md) |
| P9 | | On very slow disks, an included write ends as `unknown` (found by an independent tester) | [fixed](bugs/2027-01-06-bug-P9-a-receipt-was-refused-for-its-age.md) |
| Y11 | | A mirror that is far behind reports no lag, and that it is ready (found by an independent tester) | [fixed](bugs/2027-01-06-bug-Y11-a-mirror-did-not-know-that-it-was-behind.md) |
| Y14 | | A certificate of a first history that was dated ahead makes a mirror of the second seem behind (found in the review of Y11's fix) | [fixed](bugs/2027-01-06-bug-Y14-an-old-certificate-made-a-mirror-seem-behind.md) |
| P10 | | A restored server that is only slow to catch up suggests `--despite-lost-votes` (found by an independent review) | [fixed](bugs/2027-01-06-bug-P10-the-last-resort-was-suggested-too-soon.md) |
| Y13 | | A distant mirror is ready, and answers no query (found by an independent tester) | [fixed](bugs/2027-01-06-bug-Y13-a-distant-mirror-answered-no-query.md) |
| C12 | | A slow query never finishes while another process uses the same home (found by an independent tester) | [fixed](bugs/2027-01-06-bug-C12-another-process-starved-a-query.md) |
| C13 | | A long answer outlasts its timeout, since its pages earn time back (found by the check of the promises) | [cannot be fixed](bugs/2027-01-06-bug-C13-a-long-answer-outlasts-its-timeout.md) without failing honest answers |
| Q21 | | Through pg8000, a lone `UPDATE` fails whenever others add matching rows (found by an independent tester) | [fixed](bugs/2027-01-06-bug-Q21-a-flush-made-a-lone-write-abort.md) |
| Q22 | | The proxy reports a conflict as a failed `ASSERT` (found by an independent tester) | [fixed](bugs/2027-01-06-bug-Q22-a-conflict-passed-for-a-failed-assert.md) |
| Q25 | | A sum of 0 through the proxy hangs Go's pgx (found by an independent tester) | [fixed](bugs/2027-01-06-bug-Q25-a-sum-of-zero-hung-a-driver.md) |
| Q26 | | An import calls sound payments bad, because later ones committed first (found by an independent tester) | [fixed](bugs/2027-01-06-bug-Q26-an-import-called-sound-payments-bad.md) |
| Q35 | | An import cuts its batches through a double entry, and calls its sound lines bad (found by an independent tester) | [fixed](2027-01-08-an-import-checks-and-gathers-first.md) |
| Q27 | | A join on many keys aborts for a row at a key that it never asked for (found by an independent tester) | [open](bugs/2027-01-06-bug-Q27-a-join-on-many-keys-reads-too-much.md) |
| Q28 | | A refused query with `begin` in a literal leaves the connection in a failed transaction (found by an independent tester) | [fixed](bugs/2027-01-06-bug-Q28-a-word-in-a-literal-opened-a-transaction.md) |
| Q29 | | SQLAlchemy's reflection through asyncpg is refused (found by an independent tester) | [fixed](bugs/2027-01-06-bug-Q29-a-cast-to-char-is-refused.md) |
| Q30 | | SQLAlchemy's reflection of indexes through pg8000 fails (found by an independent tester) | [fixed](bugs/2027-01-06-bug-Q30-an-int2vector-is-described-as-text.md) |
| Q16 | | Through the proxy 800 updates are rejected, where the documents promise 2,000 | [fixed](bugs/2027-01-05-bug-Q16-counts-used-up-the-limit-on-work.md) |

## Gaps in the checks

| Id | Also | What happens | State |
|---|---|---|---|
| J7 | | Six planted bugs passed the tests that concern them, and no test floods real servers with queries | [fixed](bugs/2027-01-06-bug-J7-six-planted-bugs-passed-the-tests.md) |
| L5 | | The benchmark calls answers wrong if an earlier run's writes arrive late | [fixed](bugs/2027-01-06-bug-L5-other-runs-writes-counted-as-wrong-answers.md) |
| K31 | | A storm does not restart a server that a full disk stops just after the faults end, and reports that it stays behind (found by storms on new seeds) | [fixed](bugs/2027-01-06-bug-K31-a-storm-took-a-late-stop-for-lag.md) |

## Other ids

C10 is not a bug: a total that is too costly is refused only after 1.2 GiB, and no client can avoid that cost.
R1 to R8 are flaws that a second review found in the first drafts of fixes. None of those drafts was in 663fb55.

| Id | Draft for | The flaw |
|---|---|---|
| R1 | K5 | A server with an empty disk that accepts an old snapshot votes again in rounds that it has forgotten |
| R2 | K5 | A lone offer of an old snapshot makes a server replace its state by an older one |
| R3 | K1 | The executor and the saver can wait for each other for good |
| R4 | K6 | With trimmed logs, a long absence and a power loss halt the chain |
| R5 | K2 | A strict read still misses writes if one honest server is merely behind |
| R6 | K4 | A restored server that votes to give a round up can be banned by its peers for 60 s |
| R7 | K1 | Memory has no bound while no certificate comes |
| R8 | K3 | An operator's declaration of a restore is unsafe both as a setting and as a flag for one start |

## Formats that the fixes changed

Servers and clients from before and after the fixes do not work together, and a network must be founded anew. [protocol.md](../docs/protocol.md) and [storage.md](../docs/storage.md) describe the present formats.

| Bug | Change |
|---|---|
| K2, T6 | A strict time reading has 2f + 1 stamps, and is asked for with `?strict` |
| K9 | A stamp has 16 more bytes, which say what dates it covers. A reply to a clock probe has up to 17 more |
| C8, J1 | Every reply proves its descent from the client's newest header, and every query about the present has a nonce. No encoding changed |
| C5 | A reply's rows are limited by the width of the query |
| C9 | A request may end with one more byte, which asks for smaller pages |
| H2, H9 | There is a new system table, `troth_quotas`, and a new reason for a rejection, `over_quota` |
| C12 | A client's record of what it has seen can end with 24 more bytes, which say what request has the turn, for how long, and how often it was overtaken |
| H6 | There is a new statement, `Replace`, with three new reasons for a rejection |
| S1, Q16 | The work that is charged differs in blocks that change over 8 MiB of rows, and for a guard that names one row |
| S5 | The store's superblock holds the certificate of the state's header or of a later one, or points to the end of a long one. The stored plan of a state sync has a certificate too. Validators can call `POST /v1/repair`. An anchor can be the first header, with no finalization |
| K3, T9 | A server's folder has a record of its last vote, in `voted`. Its `data` and `data/log` each name their network by an empty file |
| K12 | The file in a server's record of its last vote names its key and network. `troth disk vouch` and `recover` also leave a token in `/dev/shm`, which is an empty folder |
| H1 | Peers acknowledge gossip, and send a long transaction in pieces: see [frames.rs](../crates/node/src/gossip/frames.rs) |
| K3 | Rounds 1 and 2 have no block. A server without a record of its own announces a takeover, which its peers save and show in their answers. The name of the record has one more number, and a file beside it names the folder's last takeover |
| K3 | A server that is vouched for announces a takeover too. Servers remind each other of takeovers twice a second, in a new message. A further note in the user's home names a server's last start |
| K3 | A server sends each peer a grant of its lease for each new round, and when it is asked, in two new messages. Their channel allows 128 messages a second, where it allowed 32 |
| K3 | The high 26 bits of a takeover's number name its history, and are 0 in the first |
| K11 | `voted` can hold an operator's word that a second history may begin |
| K19 | A log that is a link or a mount point is set aside inside itself, in `setting-aside` and then `damaged` |
| Y8 | A state that cannot be read is kept in `data/kept-N` |
| P10 | The status has `restore_stuck` |
| K4 | Peers have one more message, by which a server helps to give up a round |
| L2 | Peers have one more message, by which a server warns that a validator lags. `limits.work_per_s` is new |
| K5, K6, K8 | The stored plan of a state sync has a least height. `limits.blocks_kept` has a default, and `timing.clock_ahead_s` is new |

## The bugs that were known at 0bbf725c

Independent tests of commit 0bbf725c found most of these. The letters are B the app, D clients, E caches and browsers, F old disks, G what the documents had admitted, M a review of the code, N the chain,
O the operator's tools, R a record under faults, U imports, V answers, W writes, and X stress. R1 to R4 here are not the flaws in drafts above.
CA, CB and CC are [three further tests](2027-01-09-three-independent-tests.md), DA to DC are [three more](2027-01-09-three-more-independent-tests.md), and FA to FC [a third set](2027-01-09-a-third-set-of-independent-tests.md). Other pairs of letters are reviews and tests of the fixes. The entry of a fixed bug may still name a small limit.

| Id | Also | What happened | State |
|---|---|---|---|
| D1 | W1 | An upsert went by a dropped UNIQUE, and left rows out | [fixed](bugs/2027-01-09-bug-D1-an-upsert-went-by-a-dropped-unique.md) |
| D6 | | Drivers lost a rejection that came only at Sync | [partly fixed](bugs/2027-01-09-bug-D6-an-error-at-sync-was-lost.md) |
| D7 | | The bindings sent a write after its cancellation had returned | [fixed](bugs/2027-01-09-bug-D7-a-cancelled-write-was-sent-afterwards.md) |
| E1 | | One flipped bit in a home gave a wrong verified answer | [fixed](bugs/2027-01-09-bug-E1-a-damaged-home-gave-a-wrong-answer.md) |
| E11 | | A transaction committed over a row with a new label | [fixed](bugs/2027-01-09-bug-E11-a-transaction-committed-over-a-new-label.md) |
| W6 | V9 | A date beyond the calendar was clamped and stored | [partly fixed](bugs/2027-01-09-bug-W6-a-date-beyond-the-calendar-was-clamped.md) |
| U12 | | A date without quotes meant 1 January 1970 | [fixed](bugs/2027-01-09-bug-U12-a-date-without-quotes-was-1970.md) |
| D2 | V2 | A new column changed a view | [partly fixed](bugs/2027-01-09-bug-D2-a-new-column-changed-a-view.md) |
| V1 | | A month stood for 30 days | [fixed](bugs/2027-01-09-bug-V1-a-month-stood-for-30-days.md) |
| V3 | | A view, a subquery or WITH hid a second moment | [fixed](bugs/2027-01-09-bug-V3-a-view-hid-a-second-moment.md) |
| D3 | | A new subscriber to `SELECT *` missed an added column | [fixed](bugs/2027-01-09-bug-D3-a-subscriber-missed-an-added-column.md) |
| D4 | R4 | The proxy answered by an old schema | [fixed](bugs/2027-01-09-bug-D4-the-proxy-answered-by-an-old-schema.md) |
| E4 | | A transaction's own `DELETE ... LIKE` was shown without a new label | [fixed](bugs/2027-01-09-bug-E4-own-writes-missed-a-new-label.md) |
| E14 | CB2, CA6 | The rows of a stall went by an old schema | [fixed](bugs/2027-01-09-bug-E14-a-stalls-rows-went-by-an-old-schema.md) |
| V5 | | `AS OF '...:10.000Z'` meant the end of that second | [partly fixed](bugs/2027-01-09-bug-V5-a-fraction-of-zero-meant-the-end-of-a-second.md) |
| E13 | RC1 | The client's own work counted towards no age or timeout | [fixed](bugs/2027-01-09-bug-E13-the-clients-work-was-not-counted.md) |
| E12 | | The wait for a saved answer's date was not counted | [fixed](bugs/2027-01-09-bug-E12-the-wait-for-a-date-was-not-counted.md) |
| E7 | | A transaction's later query looked new | [fixed](bugs/2027-01-09-bug-E7-a-transactions-later-query-looked-new.md) |
| E6 | | A busy page got an answer over `maxAnswerAgeMs` | [fixed](bugs/2027-01-09-bug-E6-a-busy-page-got-an-old-answer.md) |
| E8 | | A write committed after its `--expire` | [partly fixed](bugs/2027-01-09-bug-E8-a-write-outlived-its-expiry.md) |
| R3 | G55 | An outage passed for a missing table | [fixed](bugs/2027-01-09-bug-R3-an-outage-passed-for-a-missing-table.md) |
| E5 | | Valid SQL was refused by an old catalogue | [fixed](bugs/2027-01-09-bug-E5-valid-sql-was-refused-by-an-old-catalogue.md) |
| D5 | | A subscriber behind many unwanted rows could never resume | [fixed](bugs/2027-01-09-bug-D5-a-subscriber-could-never-resume.md) |
| R1 | | A subscription to `SELECT *` ended at a new label | [fixed](bugs/2027-01-09-bug-R1-a-subscription-ended-at-a-new-label.md) |
| R2 | | `troth watch` ended if it began during an outage | [fixed](bugs/2027-01-09-bug-R2-watch-ended-if-it-began-in-an-outage.md) |
| V4 | | An answer that was saved after a new index did not verify | [fixed](bugs/2027-01-09-bug-V4-an-answer-saved-after-a-new-index-did-not-verify.md) |
| V6 | | A saved answer did not record its budget | [fixed](bugs/2027-01-09-bug-V6-a-saved-answer-lacked-its-budget.md) |
| V7 | | A long proof from JavaScript did not verify | [fixed](bugs/2027-01-09-bug-V7-a-long-proof-from-javascript-did-not-verify.md) |
| W2 | | An upsert was cut into statements that broke a foreign key | [partly fixed](bugs/2027-01-09-bug-W2-an-upsert-broke-a-foreign-key.md) |
| W7 | | `DO NOTHING` was rejected by a UNIQUE whose job was pending | [fixed](bugs/2027-01-09-bug-W7-do-nothing-ignored-a-new-unique.md) |
| W4 | W9 | An upsert or a returned id aborted without a conflict | [partly fixed](bugs/2027-01-09-bug-W4-a-write-aborted-without-a-conflict.md) |
| O11 | | A validator that had missed a boundary passed a fork, and deleted the last copy of a write | [fixed](bugs/2027-01-09-bug-O11-a-follower-passed-a-fork.md) |
| O16 | | A restart from copies passed over an intact newcomer | [partly fixed](bugs/2027-01-09-bug-O16-a-restart-passed-over-an-intact-newcomer.md) |
| O2 | | A start erased the key that a restart from an older backup needed | [fixed](bugs/2027-01-09-bug-O2-a-start-erased-a-key.md) |
| M2 | | A new key that could not be read was deleted | [fixed](bugs/2027-01-09-bug-M2-an-unreadable-key-was-deleted.md) |
| O3 | | `backup take` deleted files that were not its own | [fixed](bugs/2027-01-09-bug-O3-a-backup-deleted-other-files.md) |
| G2 | | A write for a copy of a network was sent to the original | [partly fixed](bugs/2027-01-09-bug-G2-an-outstanding-write-went-to-another-history.md) |
| G7 | | A backup lacked confirmed writes, and passed its check | [fixed](bugs/2027-01-09-bug-G7-a-backup-lacked-confirmed-writes.md) |
| G5 | | Updates succeeded on a damaged backup | [fixed](bugs/2027-01-09-bug-G5-an-update-kept-a-damaged-backup.md) |
| M3 | | A backup's `network.json` stayed empty | [fixed](bugs/2027-01-09-bug-M3-a-backups-network-file-stayed-empty.md) |
| O13 | | A backup's `network.json` listed only the servers of `--server` | [fixed](bugs/2027-01-09-bug-O13-a-backups-network-file-listed-one-server.md) |
| O4 | | `disk rebuild` stopped at the end of an epoch | [fixed](bugs/2027-01-09-bug-O4-a-rebuild-stopped-at-a-boundary.md) |
| O17 | | A first backup that was killed early counted as damaged for good | [fixed](bugs/2027-01-09-bug-O17-a-first-backup-that-was-killed-early-was-stuck.md) |
| O8 | | Rebuilt validators began a second history without an operator's word | [fixed](bugs/2027-01-09-bug-O8-a-rebuild-began-a-second-history.md) |
| U1 | | A workbook's second sheet was not imported | [fixed](bugs/2027-01-09-bug-U1-a-second-sheet-was-passed-over.md) |
| U2 | | `--totals skip` dropped real payments | [fixed](bugs/2027-01-09-bug-U2-totals-skip-dropped-payments.md) |
| G13 | | Two equal gifts in exports that split a day were taken for one | [partly fixed](bugs/2027-01-09-bug-G13-equal-gifts-in-a-split-day.md) |
| U3 | | An overlapping export was stored twice once a spreadsheet had saved it | [partly fixed](bugs/2027-01-09-bug-U3-padded-text-was-stored-twice.md) |
| U4 | | A reference that was twice in a file stored a gift twice | [fixed](bugs/2027-01-09-bug-U4-a-repeated-reference.md) |
| U5 | | Resuming with another key started again | [fixed](bugs/2027-01-09-bug-U5-a-new-key-started-again.md) |
| E2 | | Adding `OWNED BY` made an overlapping export be stored twice | [fixed](bugs/2027-01-09-bug-E2-made-ids-changed-with-owned-by.md) |
| E3 | | An import planned on a state of any age | [fixed](bugs/2027-01-09-bug-E3-an-import-went-by-an-old-state.md) |
| G17 | | A repeated import counted rows that had been deleted | [fixed](bugs/2027-01-09-bug-G17-deleted-rows-were-counted.md) |
| U7 | | `[except]` let a line through | [fixed](bugs/2027-01-09-bug-U7-except-missed-a-line.md) |
| U9 | | Rows of totals were stored as gifts | [partly fixed](bugs/2027-01-09-bug-U9-totals-were-stored-as-gifts.md) |
| B8 | | A payment was stored for good under another person | [fixed](bugs/2027-01-09-bug-B8-a-payment-was-stored-under-another-person.md) |
| U6 | | A refund that was marked CR was stored as a payment | [fixed](bugs/2027-01-09-bug-U6-a-refund-was-stored-as-a-payment.md) |
| M1 | | An xlsx formula that was never computed was stored as 0 | [partly fixed](bugs/2027-01-09-bug-M1-an-uncomputed-formula-was-zero.md) |
| U8 | | A value in a column with no name was dropped | [fixed](bugs/2027-01-09-bug-U8-a-value-without-a-name-was-dropped.md) |
| U13 | | One amount in another currency was stored as pounds | [partly fixed](bugs/2027-01-09-bug-U13-one-foreign-amount.md) |
| G9 | | A file that was cut in its last field was stored | [partly fixed](bugs/2027-01-09-bug-G9-a-cut-file-was-stored.md) |
| G16 | | An xls formula that was never computed was stored as NULL | [partly fixed](bugs/2027-01-09-bug-G16-an-xls-formula-was-empty.md) |
| G52 | | An import guessed in documented cases | [partly fixed](bugs/2027-01-09-bug-G52-an-import-guessed.md) |
| G14 | | A lone date without separators was taken for unix seconds | [partly fixed](bugs/2027-01-09-bug-G14-a-lone-compact-time.md) |
| G15 | | Years of other calendars were stored as ours | [fixed](bugs/2027-01-09-bug-G15-other-calendars.md) |
| U10 | | The text of a box was stored as part of an ods cell | [fixed](bugs/2027-01-09-bug-U10-an-ods-text-box.md) |
| U11 | | An emoji in an xls file was garbled | [fixed](bugs/2027-01-09-bug-U11-an-xls-emoji.md) |
| B12 | | The form changed or guessed what was typed | [fixed](bugs/2027-01-09-bug-B12-the-form-changed-what-was-typed.md) |
| B11 | | Two tabs stored one draft twice | [fixed](bugs/2027-01-09-bug-B11-two-tabs-stored-one-draft-twice.md) |
| B1 | | A filter on amounts parted an entry from its reversal | [fixed](bugs/2027-01-09-bug-B1-a-filter-parted-an-entry-from-its-reversal.md) |
| B2 | | A reversed entry had no mark in a statement or a saved file | [fixed](bugs/2027-01-09-bug-B2-a-reversed-entry-had-no-mark.md) |
| B3 | | "No entry was changed" was shown above an entry that had been moved there | [fixed](bugs/2027-01-09-bug-B3-a-moved-entry-got-an-all-clear.md) |
| B10 | | An expired key was shown as working | [fixed](bugs/2027-01-09-bug-B10-an-expired-key-was-shown-as-working.md) |
| B4 | | Without closed books, an entry's page hid its reversal from donors | [fixed](bugs/2027-01-09-bug-B4-an-entrys-page-hid-its-reversal.md) |
| B5 | | The warning that a followed fund cannot be checked kept vanishing | [fixed](bugs/2027-01-09-bug-B5-the-warning-about-a-followed-fund-kept-vanishing.md) |
| B6 | | My gifts showed one donor's number above another's gifts | [fixed](bugs/2027-01-09-bug-B6-one-donors-number-stood-above-anothers-gifts.md) |
| U14 | | Two ordinary files were refused | [fixed](bugs/2027-01-09-bug-U14-ordinary-files-were-refused.md) |
| U15 | | A fee that a formula worked out was refused | [fixed](bugs/2027-01-09-bug-U15-a-computed-fee-was-refused.md) |
| U16 | | The manual's example of an import failed | [fixed](bugs/2027-01-09-bug-U16-the-manuals-example-failed.md) |
| N7 | | A validator that had missed epochs did not vote | [fixed](bugs/2027-01-09-bug-N7-a-validator-that-missed-epochs-did-not-vote.md) |
| N1 | | The chain halted for good if only the leaver had saved the epoch's last state | [fixed](bugs/2027-01-09-bug-N1-a-power-cut-at-a-boundary-halted-the-chain.md) |
| O12 | | Admitting a newcomer whose folder had been moved halted the chain | [partly fixed](bugs/2027-01-09-bug-O12-a-moved-newcomer-halted-the-chain.md) |
| N8 | | A validator that had missed a change never learnt the newcomer's address | [fixed](bugs/2027-01-09-bug-N8-a-laggard-never-found-the-newcomer.md) |
| N3 | | A newcomer without a state waited for a block that needed its vote | [fixed](bugs/2027-01-09-bug-N3-a-newcomer-without-a-state-waited.md) |
| N2 | O15 | A newcomer that moved was cut off for good | [fixed](bugs/2027-01-09-bug-N2-a-newcomer-that-moved-was-cut-off.md) |
| X4 | | Clients never followed a validator whose old port refused connections | [fixed](bugs/2027-01-09-bug-X4-clients-followed-no-move.md) |
| G47 | | A client used only as many validators as its file listed | [partly fixed](bugs/2027-01-09-bug-G47-a-client-used-only-listed-places.md) |
| N6 | | A newcomer at the leaver's address linked slowly | [fixed](bugs/2027-01-09-bug-N6-a-newcomer-at-the-leavers-address.md) |
| O9 | | One validator that joined a restored network late halted all of it | [partly fixed](bugs/2027-01-09-bug-O9-a-late-validator-halted-a-restored-network.md) |
| O6 | | A network could not start at new addresses once it had announced others | [fixed](bugs/2027-01-09-bug-O6-no-start-at-new-addresses.md) |
| O7 | | `disk recover` did not resume the chain if an intact validator was two epochs behind | [fixed](bugs/2027-01-09-bug-O7-recover-did-not-resume-after-two-epochs.md) |
| O5 | | A network that was rebuilt from an earlier epoch waited for ever | [fixed](bugs/2027-01-09-bug-O5-a-rebuilt-network-waited-for-ever.md) |
| O14 | | A validator that joined a restored network late abstained for as long as the backup was old | [fixed](bugs/2027-01-09-bug-O14-a-late-validator-sat-out-the-first-history.md) |
| N9 | | `troth cluster export` wrote a retired committee | [fixed](bugs/2027-01-09-bug-N9-export-wrote-a-retired-committee.md) |
| O1 | | `troth status` passed for another network's servers | [partly fixed](bugs/2027-01-09-bug-O1-the-status-passed-for-another-network.md) |
| M4 | | An HTTP cache hid a halt from `troth status` and `/readyz` | [fixed](bugs/2027-01-09-bug-M4-a-cache-hid-a-halt.md) |
| X1 | | One member had the honest leaders suspended | [fixed](bugs/2027-01-09-bug-X1-one-member-had-honest-leaders-suspended.md) |
| H2 | | Under the default quota, one member could fill every validator | [partly fixed](bugs/2027-01-09-bug-H2-one-member-could-fill-every-disk.md) |
| W10 | | A UNIQUE that ignores case was undercharged | [fixed](bugs/2027-01-09-bug-W10-a-unique-that-ignores-case-was-undercharged.md) |
| X2 | | One member's candidates hid the validators' addresses | [fixed](bugs/2027-01-09-bug-X2-candidates-hid-the-addresses.md) |
| M5 | | One lying server killed a Node program with one short reply | [partly fixed](bugs/2027-01-09-bug-M5-one-liar-killed-a-node-program.md) |
| G21 | | Retired keys deceived a new client, although a listed validator was honest | [partly fixed](bugs/2027-01-09-bug-G21-retired-keys-deceived-a-new-client.md) |
| M6 | | HTTP's framing escaped the bound on a liar's bytes | [partly fixed](bugs/2027-01-09-bug-M6-framing-escaped-the-bound-on-bytes.md) |
| X8 | | A full table of connections never recovered from a surge | [fixed](bugs/2027-01-09-bug-X8-a-full-table-of-connections-never-recovered.md) |
| G89 | | Slow peers passed for a full link | [fixed](bugs/2027-01-09-bug-G89-slow-peers-passed-for-a-full-link.md) |
| X6 | | `scripts/overload` replaced the machine's `/etc/hosts` while it ran | [fixed](bugs/2027-01-09-bug-X6-the-overload-script-replaced-etc-hosts.md) |
| CA1 | | A distant validator never learnt of an epoch | [fixed](bugs/2027-01-09-bug-CA1-a-distant-validator-missed-epochs.md) |
| CA2 | | A client on a slow link never learnt the validators' addresses | [fixed](bugs/2027-01-09-bug-CA2-a-distant-client-learnt-no-address.md) |
| CA3 | | A native client over 1.9 s away never connects | [fixed](bugs/2027-01-09-bug-CA3-a-distant-client-never-connects.md) |
| CA4 | | A distant validator never rejoined while the chain moved | [fixed](bugs/2027-01-09-bug-CA4-a-distant-validator-never-rejoined.md) |
| CA5 | | A long answer times out at a round trip of 0.9 s | [fixed](bugs/2027-01-09-bug-CA5-a-long-answer-fails-at-a-long-round-trip.md) |
| CB1 | | `--save` kept an answer that showed own writes | [fixed](bugs/2027-01-09-bug-CB1-a-saved-answer-hid-own-writes.md) |
| CB3 | | A new proxy refused a query on an added column every time | [fixed](bugs/2027-01-09-bug-CB3-the-proxy-hid-an-outdated-error.md) |
| CB4 | | `INSERT ... RETURNING` makes a transaction without a query abort | [fixed](bugs/2027-01-09-bug-CB4-returning-makes-blind-writes-abort.md) |
| CB5 | | Others' writes have a small transaction rejected for too much work | [fixed](bugs/2027-01-09-bug-CB5-others-writes-reject-a-small-transaction.md) |
| CB6 | | The client sends and signs conditions that no server decodes | [fixed](bugs/2027-01-09-bug-CB6-the-client-signs-what-no-server-decodes.md) |
| CB7 | | A version that no state held ended a subscription | [fixed](bugs/2027-01-09-bug-CB7-a-passing-version-ended-a-subscription.md) |
| CC1 | | Turning TLS on cut off validators that had announced a URL | [fixed](bugs/2027-01-09-bug-CC1-announced-urls-overruled-tls.md) |
| CC2 | G48 | Nobody looked for a validator that had only moved | [fixed](bugs/2027-01-09-bug-CC2-a-moved-validator-was-not-looked-for.md) |
| CC3 | | `troth mirror` deleted files that were not its own | [fixed](bugs/2027-01-09-bug-CC3-a-mirror-deleted-files-of-others.md) |
| CC4 | | A restart from copies passed over an intact founder that had moved | [fixed](bugs/2027-01-09-bug-CC4-a-restart-passed-over-a-moved-founder.md) |
| CC5 | | A second loaded file got the first one's generated ids | [fixed](bugs/2027-01-09-bug-CC5-loaded-files-shared-ids.md) |
| CC6 | | A renewal that no client accepts replaces a good certificate | [fixed](bugs/2027-01-09-bug-CC6-a-bad-renewal-replaces-a-good-certificate.md) |
| CC7 | | A superseded proposal is shown as open | [fixed](bugs/2027-01-09-bug-CC7-a-superseded-proposal-is-shown-as-open.md) |
| CC8 | CC11 | A validator that joined a second history with its old log ran state syncs in a loop | [fixed](bugs/2027-01-09-bug-CC8-joining-a-second-history-synced-in-a-loop.md) |
| CC9 | | One proposal takes 98 MB of a quota | [fixed](bugs/2027-01-09-bug-CC9-one-proposal-takes-98-mb.md) |
| CC10 | | A founder that loses its disk finds no peer once the others have left | [fixed](bugs/2027-01-09-bug-CC10-a-founder-without-its-disk-finds-no-peer.md) |
| F1 | | Four undeclared rollbacks fork twelve validators | [fixed](bugs/2027-01-09-bug-F1-four-rollbacks-mislead-declared-restores.md) |
| G51 | | Old folders pass for current after a `chmod` | [partly fixed](bugs/2027-01-09-bug-G51-old-folders-pass-for-current.md) |
| O10 | | A halted chain cannot be backed up after a restart | [fixed](bugs/2027-01-09-bug-O10-no-backup-of-a-halted-chain-after-a-restart.md) |
| M7 | | `lost+found` defeats the defence against a failed sync | [fixed](bugs/2027-01-09-bug-M7-unsynced-pages-stay-cached.md) |
| N5 | | `proposal show` misstates an outdated proposal | [fixed](bugs/2027-01-09-bug-N5-an-outdated-proposal-is-misstated.md) |
| W8 | | A write commits although its `RETURNING` fails | [partly fixed](bugs/2027-01-09-bug-W8-a-failed-returning-commits.md) |
| V8 | | Clients disagree on the last digit of `power` | [fixed](bugs/2027-01-09-bug-V8-clients-disagree-on-a-power.md) |
| N4 | | A validator's key can become a member's | [fixed](bugs/2027-01-09-bug-N4-a-validators-key-becomes-a-members.md) |
| W3 | | A revoked key can be granted again | [fixed](bugs/2027-01-09-bug-W3-a-revoked-key-comes-back.md) |
| W5 | | Unique texts that begin alike stop all writes to a table | [open](bugs/2027-01-09-bug-W5-unique-texts-that-begin-alike.md) |
| E9 | | One stalled download hangs every `connect` | [fixed](bugs/2027-01-09-bug-E9-a-stalled-download-hangs-connect.md) |
| E10 | | A client is stuck after the site's data is cleared | [fixed](bugs/2027-01-09-bug-E10-a-client-is-stuck-after-its-data-is-cleared.md) |
| G27 | | An overload outlasts a shortage of processor time | [partly fixed](bugs/2027-01-09-bug-G27-an-overload-outlasts-its-cause.md) |
| G30 | | Restarted validators stay behind on busy cores | [partly fixed](bugs/2027-01-09-bug-G30-restarted-validators-stay-behind.md) |
| G31 | | One laggard makes writes fail in a surge | [fixed](bugs/2027-01-09-bug-G31-writes-fail-in-a-surge.md) |
| X3 | | Large proposals make `proposal list` take memory without a bound | [fixed](bugs/2027-01-09-bug-X3-the-list-of-proposals-takes-any-memory.md) |
| X5 | | A query of 600 bytes takes the proxy 2 GB | [fixed](bugs/2027-01-09-bug-X5-a-short-query-takes-the-proxy-2-gb.md) |
| X7 | | One member shuts out another's large writes | [fixed](bugs/2027-01-09-bug-X7-one-member-shuts-out-large-writes.md) |
| RC2 | | Payments were skipped as totals | [fixed](bugs/2027-01-09-bug-RC2-payments-were-skipped-as-totals.md) |
| RR1 | | A candidate whose `data` had been moved away fetched its state again on admission | [fixed](bugs/2027-01-09-bug-RR1-a-candidate-fetched-its-state-twice.md) |
| CD1 | | A pipeline's dry runs took quadratic quota | [fixed](bugs/2027-01-09-bug-CD1-dry-runs-took-quadratic-quota.md) |
| CD2 | | A dry run aborted its own commit | [fixed](bugs/2027-01-09-bug-CD2-a-dry-run-aborted-its-own-commit.md) |
| CD3 | | Slow replies shorten a chosen expiry | [a cost of E8's fix](bugs/2027-01-09-bug-CD3-slow-replies-shorten-an-expiry.md) |
| RC3 | | Two text keys were taken for one | [fixed](bugs/2027-01-09-bug-RC3-two-keys-were-taken-for-one.md) |
| B7 | | Small faults on the donors' pages | [fixed](bugs/2027-01-09-bug-B7-small-faults-on-the-donors-pages.md) |
| B9 | | Two phones made one payee twice | [fixed](bugs/2027-01-09-bug-B9-two-phones-made-one-payee-twice.md) |
| B13 | | Small faults on the staff's pages | [fixed](bugs/2027-01-09-bug-B13-small-faults-on-the-staffs-pages.md) |
| DA1 | | `troth sql --save` overwrote a key | [fixed](bugs/2027-01-09-bug-DA1-save-overwrote-a-key.md) |
| DA2 | | A larger committee kept small servers from their next start | [fixed](bugs/2027-01-09-bug-DA2-a-larger-committee-kept-small-servers-from-starting.md) |
| DA3 | | A process believed a jump of its clock once it changed its role | [fixed](bugs/2027-01-09-bug-DA3-a-new-role-believed-a-jump-of-the-clock.md) |
| DB1 | | A liar flooded a Node program through an idle connection | [fixed](bugs/2027-01-09-bug-DB1-a-liar-flooded-an-idle-connection.md) |
| DB2 | | After one reversal, a large fund's statement could not be saved | [fixed](bugs/2027-01-09-bug-DB2-a-large-fund-could-not-be-saved.md) |
| DB3 | | A reference that a spreadsheet had saved was stored twice | [fixed](bugs/2027-01-09-bug-DB3-a-respelt-reference-was-stored-twice.md) |
| DB4 | | Totals and balances were stored beside a filter, a footer or a count | [fixed](bugs/2027-01-09-bug-DB4-totals-beside-a-filter-were-stored.md) |
| DB5 | | A payment with a reference was skipped as a total | [fixed](bugs/2027-01-09-bug-DB5-a-payment-with-a-reference-was-skipped.md) |
| DB6 | | A dry run still aborted its own commit | [partly fixed](bugs/2027-01-09-bug-DB6-a-dry-run-still-aborted-its-commit.md) |
| DB7 | | A dry run took the last room of its key | [fixed](bugs/2027-01-09-bug-DB7-a-dry-run-took-the-room-of-its-commit.md) |
| DB8 | | The app hid deleted and renumbered entries | [fixed](bugs/2027-01-09-bug-DB8-the-app-hid-deleted-and-renumbered-entries.md) |
| DB9 | | A lone write failed if its messages ended near 8 KiB | [partly fixed](bugs/2027-01-09-bug-DB9-a-lone-write-failed-at-certain-lengths.md) |
| DB10 | | A resumed import stored lines twice | [fixed](bugs/2027-01-09-bug-DB10-a-resumed-import-doubled-text-keys.md) |
| DC1 | | One validator's plain restore halted a second history | [partly fixed](bugs/2027-01-09-bug-DC1-a-plain-restore-halted-a-second-history.md) |
| DC2 | | A validator without data that started with a restored quorum did not vote | [fixed](bugs/2027-01-09-bug-DC2-an-early-joiner-never-voted.md) |
| DC3 | | A mirror looked for moved validators only once | [fixed](bugs/2027-01-09-bug-DC3-a-mirror-looked-for-validators-once.md) |
| DC4 | | A recovery hung if the intact validators had all moved | [fixed](bugs/2027-01-09-bug-DC4-a-recovery-hung-if-the-intact-validators-had-moved.md) |
| DF1 | | A `\copy` that ended in `;` was refused | [fixed](bugs/2027-01-09-bug-DF1-a-backslash-copy-with-a-semicolon-was-refused.md) |
| DF2 | | Writes by `\gset` and `\gexec` were refused | [partly fixed](bugs/2027-01-09-bug-DF2-writes-by-gset-were-refused.md) |
| DF3 | | `psql -1` committed half of a script's second transaction | [fixed](bugs/2027-01-09-bug-DF3-psql-committed-a-cut-second-transaction.md) |
| DF4 | | A total was stored because its reference was filled | [fixed](bugs/2027-01-09-bug-DF4-a-total-with-a-reference-was-stored.md) |
| DF5 | | A dry run rejected a double entry after its first line | [fixed](bugs/2027-01-09-bug-DF5-a-dry-run-rejected-a-double-entry.md) |
| DF6 | | One deletion was listed many times | [fixed](bugs/2027-01-09-bug-DF6-one-deletion-was-listed-many-times.md) |
| DF7 | | Two codes were taken for one date | [fixed](bugs/2027-01-09-bug-DF7-two-codes-were-taken-for-one-date.md) |
| DF8 | | A lone write fails if its Sync is late | [open](bugs/2027-01-09-bug-DF8-a-late-sync-fails-a-lone-write.md) |
| DG1 | | A copy halted a second history that had passed its height | [fixed](bugs/2027-01-09-bug-DG1-a-copy-halted-a-second-history-that-had-passed-it.md) |
| DG2 | | A repeated import doubled lines that another file had mended | [fixed](bugs/2027-01-09-bug-DG2-a-repeated-import-doubled-mended-lines.md) |
| DL1 | | A long reply over TLS passed for a lie | [fixed](bugs/2027-01-09-bug-DL1-a-long-reply-over-tls-passed-for-a-lie.md) |
| DL2 | | Time at two steps was left out of an answer's age | [fixed](bugs/2027-01-09-bug-DL2-time-at-two-steps-was-left-out-of-an-age.md) |
| DM1 | | A restart from copies waited if its intact validator had rebooted | [fixed](bugs/2027-01-09-bug-DM1-a-restart-from-copies-awaited-a-rebooted-validator.md) |
| DM2 | | If all start together, a validator of the first history halts the second | [fixed](bugs/2027-01-09-bug-DM2-a-start-of-all-lets-the-first-history-in.md) |
| DM3 | | A late validator with the first history's proofs cannot end the wait after reboots | [fixed](bugs/2027-01-09-bug-DM3-a-late-validator-cannot-end-the-wait-after-reboots.md) |
| DR1 | | An admission just after a power cut halted the chain | [fixed](bugs/2027-01-09-bug-DR1-an-admission-after-a-power-cut-halted-the-chain.md) |
| DR2 | | A kill during the first start lost its word | [fixed](bugs/2027-01-09-bug-DR2-a-kill-during-the-first-start-lost-its-word.md) |
| DR3 | | One slow clock halted the chain after a power cut on all | [fixed](bugs/2027-01-09-bug-DR3-one-slow-clock-halted-the-chain-after-a-power-cut.md) |
| G1 | | Copies that went unnoticed | [partly fixed](bugs/2027-01-09-bug-G1-copies-that-went-unnoticed.md) |
| G4 | | A validator that was restored just before a change of validators counts among the f | [open](bugs/2027-01-09-bug-G4-a-restore-just-before-a-change-of-validators.md) |
| G6 | | A backup cannot restart a network whose validators have left | [open](bugs/2027-01-09-bug-G6-a-backup-outlived-its-validators.md) |
| G8 | | A mount id that was reused let a state sync drop another history's writes | [fixed](bugs/2027-01-09-bug-G8-a-mount-id-was-reused.md) |
| G10 | | A first statement that was cut off ran through psql | [partly fixed](bugs/2027-01-09-bug-G10-a-cut-first-statement-of-psql.md) |
| G11 | | `psql -1` and `COPY` stored the first part of a cut script | [partly fixed](bugs/2027-01-09-bug-G11-psql-committed-a-cut-script.md) |
| G12 | | Writes whose `BEGIN` was lost committed one by one | [partly fixed](bugs/2027-01-09-bug-G12-writes-without-their-begin.md) |
| G18 | | A transaction commits without a statement that comes late | [cannot be fixed](bugs/2027-01-09-bug-G18-a-late-statement-is-left-out.md) |
| G19 | | The proxy ignored `search_path` | [partly fixed](bugs/2027-01-09-bug-G19-the-search-path-was-ignored.md) |
| G20 | | A lost race for an id passed for a failed guard | [fixed](bugs/2027-01-09-bug-G20-a-lost-id-passed-for-a-failed-guard.md) |
| G22 | | Outside Linux, other users could write with the proxy's key | [partly fixed](bugs/2027-01-09-bug-G22-other-users-could-write-through-the-proxy.md) |
| G24 | | A stolen staff key could use up its member's quota | [fixed](bugs/2027-01-09-bug-G24-a-stolen-staff-key-used-up-the-quota.md) |
| G25 | | A Byzantine leader spends a member's quota | [open](bugs/2027-01-09-bug-G25-a-leader-spends-a-members-quota.md) |
| G26 | | An approval or a consent could not be taken back | [fixed](bugs/2027-01-09-bug-G26-a-vote-could-not-be-taken-back.md) |
| G33 | | After a power cut, a `chmod` halted the chain | [partly fixed](bugs/2027-01-09-bug-G33-a-chmod-halted-the-chain.md) |
| G36 | | A small workbook took an import gigabytes | [fixed](bugs/2027-01-09-bug-G36-a-small-workbook-took-gigabytes.md) |
| G37 | | The proxy could fill its disk or its memory | [fixed](bugs/2027-01-09-bug-G37-the-proxy-could-fill-its-disk-or-memory.md) |
| G44 | G45 | One party slows the others' writes | [open](bugs/2027-01-09-bug-G44-one-party-slows-the-others.md) |
| G46 | | A long answer can fail if its index is dropped | [open](bugs/2027-01-09-bug-G46-an-answer-loses-its-index.md) |
| G53 | | A browser whose storage was cleared forgets its newest header | [cannot be fixed](bugs/2027-01-09-bug-G53-a-cleared-browser-forgets-its-header.md) |
| G54 | | Two phones reversed one entry | [fixed](bugs/2027-01-09-bug-G54-two-phones-reversed-one-entry.md) |
| G57 | | An altered client commits over a conflict | [open](bugs/2027-01-09-bug-G57-a-client-can-hide-its-reads.md) |
| G58 | | Old data piled up after ordinary power cuts | [partly fixed](bugs/2027-01-09-bug-G58-kept-data-piled-up.md) |
| G59 | | A bug in execution would stop the chain | [open](bugs/2027-01-09-bug-G59-a-bug-in-execution-stops-the-chain.md) |
| G61 | | A write's outcome was forgotten before it was told | [fixed](bugs/2027-01-09-bug-G61-an-outcome-was-forgotten-before-it-was-told.md) |
| G42 | | Faulty servers delay a subscriber for over 2 s | [open](bugs/2027-01-09-bug-G42-liars-delay-a-subscriber.md) |
| G50 | PR2 | A short answer can need more proof than a phone accepts | [open](bugs/2027-01-09-bug-G50-a-short-answer-needs-a-long-proof.md) |
| G56 | | Any page of the app's origin can sign with its staff key | [open](bugs/2027-01-09-bug-G56-any-page-of-the-origin-can-sign.md) |
| G65 | | A sheet stayed open after Back | [fixed](bugs/2027-01-09-bug-G65-a-sheet-stayed-open-after-back.md) |
| G66 | | A storm held a traitor to a promise | [fixed](bugs/2027-01-09-bug-G66-a-storm-held-a-traitor-to-a-promise.md) |
| G70 | | Two of the app's tests failed by chance | [open](2027-01-09-tests-that-failed-by-chance.md) |
| G78 | | A slow server votes late after a restart with a wrong clock | [open](bugs/2027-01-09-bug-G78-a-slow-server-votes-late-after-a-restart.md) |
| G83 | | A new client can miss a column that was just added | [open](bugs/2027-01-09-bug-G83-a-new-client-can-miss-a-new-column.md) |
| G84 | | Five tests were staged more kindly | [fixed](2027-01-09-the-loosened-tests-and-promises.md) |
| G85 | | One staff key uses up the receipts of others | [open](bugs/2027-01-09-bug-G85-one-key-uses-up-the-receipts-of-others.md) |
| G86 | | Three limits on size were raised | [open](2027-01-09-the-loosened-tests-and-promises.md) |
| G90 | | Eleven scenarios had not run | [fixed](2027-01-09-tests-that-failed-by-chance.md) |
| FT1 | | `grown-timeouts` missed its pace on a crowded machine | [open](2027-01-09-tests-that-failed-by-chance.md) |
| PR1 | | An overloaded server refuses queries | [open](2027-01-09-the-loosened-tests-and-promises.md) |
| PR4 | | A client can ask one server twice before it asks another | [open](2027-01-09-the-loosened-tests-and-promises.md) |
| PR3 | | Fewer entries fit in one transaction | [open](2027-01-09-the-loosened-tests-and-promises.md) |
| G99 | | The longest timeout overflowed | [fixed](bugs/2027-01-09-bug-G99-the-longest-timeout-overflowed.md) |
| H3 | H5 | Without safeguards, a member takes others' ids and inflates their answers | [open](bugs/2027-01-09-bug-H3-a-schema-without-safeguards.md) |
| H4 | | The founder of a trial network holds every key | [open](bugs/2027-01-09-bug-H4-a-trials-founder-holds-every-key.md) |
| K3 | | Rolled-back disks forked the chain | [partly fixed](bugs/2027-01-09-bug-K3-rolled-back-disks-forked-the-chain.md) |
| K3b | K3c | An original votes beside a copy that was vouched for | [partly fixed](bugs/2027-01-09-bug-K3b-K3c-an-original-votes-beside-a-vouched-copy.md) |
| K11 | | Rows that survived only in a state could not be read out | [fixed](bugs/2027-01-09-bug-K11-rows-in-a-state-could-not-be-read.md) |
| K12 | | A machine that goes back together with its memory votes twice | [open](bugs/2027-01-09-bug-K12-a-machine-goes-back-with-its-memory.md) |
| K33 | | A second chain began from the genesis | [partly fixed](bugs/2027-01-09-bug-K33-a-second-chain-begins-from-the-genesis.md) |
| RS1 | | Restarts after an epoch's last block left the epoch open for good | [fixed](bugs/2027-01-09-bug-RS1-restarts-after-the-last-block-left-an-epoch-open.md) |
| Y11 | | A mirror whose upstreams were all behind said that it was ready | [fixed](bugs/2027-01-09-bug-Y11-a-mirror-behind-stale-upstreams-was-ready.md) |
| FA1 | | The protocol did not list rules 3 | [fixed](bugs/2027-01-09-bug-FA1-the-protocol-lacked-rules-3.md) |
| FA2 | | The statement after `SET RULES 3` was read by rules 2 | [fixed](bugs/2027-01-09-bug-FA2-the-statement-after-the-vote-was-read-by-the-old-rules.md) |
| FA3 | | One member's payees made others' searches fail | [fixed](bugs/2027-01-09-bug-FA3-one-members-names-ended-the-others-searches.md) |
| FA4 | | A statement that named a new column took up to twice its timeout | [fixed](bugs/2027-01-09-bug-FA4-a-statement-took-twice-its-timeout.md) |
| FB1 | | A mapping's filters misread amounts and dates | [fixed](bugs/2027-01-09-bug-FB1-a-filter-misread-amounts.md) |
| FB2 | | Rows under a merged cell got the default | [fixed](bugs/2027-01-09-bug-FB2-merged-cells-got-the-default.md) |
| FB3 | | A zone in a heading and a column of currencies were ignored | [fixed](bugs/2027-01-09-bug-FB3-a-named-zone-or-currency-was-ignored.md) |
| FB5 | | JDBC's `setDate` was always refused | [fixed](bugs/2027-01-09-bug-FB5-jdbcs-dates-were-refused.md) |
| FB7 | | UTF-8 under a mapping's encoding was garbled and doubled | [fixed](bugs/2027-01-09-bug-FB7-utf-8-was-garbled.md) |
| FB8 | | A half-converted column was stored with swapped dates | [fixed](bugs/2027-01-09-bug-FB8-a-half-converted-column.md) |
| FB10 | | A statement that a spreadsheet had saved doubled some lines | [fixed](bugs/2027-01-09-bug-FB10-a-resaved-statement-doubled-lines.md) |
| FC4 | | Rows of quoted blanks were dropped | [fixed](bugs/2027-01-09-bug-FC4-quoted-blanks-were-dropped.md) |
| FC5 | | A damaged log was called whole | [fixed](bugs/2027-01-09-bug-FC5-a-damaged-log-was-called-whole.md) |
| FC7 | | A start erased the intact blocks behind one damaged byte | [partly fixed](bugs/2027-01-09-bug-FC7-a-start-erased-the-blocks-behind-damage.md) |
| FC10 | | `proposal show` misstated an append-only table | [fixed](bugs/2027-01-09-bug-FC10-a-proposal-misstated-an-append-only-table.md) |
| FC11 | | `cluster join` refused a new volume | [fixed](bugs/2027-01-09-bug-FC11-join-refused-a-new-volume.md) |
| FC12 | | `cluster join --running` took a member's key | [fixed](bugs/2027-01-09-bug-FC12-join-took-a-members-key.md) |
| FD1 | | Merged cells defeated a filter | [fixed](bugs/2027-01-09-bug-FD1-merged-cells-defeated-a-filter.md) |
| FD2 | | An upgrade doubled lines | [fixed](bugs/2027-01-09-bug-FD2-an-upgrade-doubled-lines.md) |
| FD3 | | `--lookalikes new` was ignored | [fixed](bugs/2027-01-09-bug-FD3-lookalikes-new-was-ignored.md) |
| FD4 | | Deleted rows were followed to another fund | [fixed](bugs/2027-01-09-bug-FD4-deleted-rows-were-followed.md) |
| FD5 | | The wrong column of currencies counted | [fixed](bugs/2027-01-09-bug-FD5-the-wrong-currency-column-counted.md) |
| FD6 | | Round thousands slipped through | [fixed](bugs/2027-01-09-bug-FD6-round-thousands-slipped.md) |
| FD8 | | Sound files were refused | [fixed](bugs/2027-01-09-bug-FD8-sound-files-were-refused.md) |
| FD10 | | A `\gset` switched the guard against cuts off | [fixed](bugs/2027-01-09-bug-FD10-a-gset-switched-the-guard-against-cuts-off.md) |
| FD11 | | A write whose `BEGIN` was lost still committed | [fixed](bugs/2027-01-09-bug-FD11-a-lost-begin-still-committed.md) |
| FD12 | | A failed statement's wait was charged to the next | [fixed](bugs/2027-01-09-bug-FD12-a-wait-was-charged-to-the-next-statement.md) |
| FD13 | | Two corrections reopened cases | [fixed](bugs/2027-01-09-bug-FD13-two-corrections-reopened-cases.md) |
| FS1 | | A laggard kept the chain waiting while it asked silent addresses | [fixed](bugs/2027-01-09-bug-FS1-a-laggard-waited-for-silent-addresses.md) |
| FS2 | | A laggard that pulled blocks never asked a newcomer that started later | [fixed](bugs/2027-01-09-bug-FS2-a-laggard-did-not-ask-a-late-newcomer.md) |
| G28 | | A server was killed for lack of memory, and did not say so | [fixed](bugs/2027-01-09-bug-G28-a-server-was-killed-for-lack-of-memory.md) |
| G60 | | Restarted validators stay behind on busy cores | [fixed](bugs/2027-01-09-bug-G30-restarted-validators-stay-behind.md) |
| G80 | | A server was killed for lack of memory, and did not say so | [fixed](bugs/2027-01-09-bug-G28-a-server-was-killed-for-lack-of-memory.md) |
| G81 | | Tests and promises about overload had been loosened | [fixed](bugs/2027-01-09-bug-G74-the-limits-of-the-overload-tests.md) |
| G82 | | Tests and promises about overload had been loosened | [fixed](bugs/2027-01-09-bug-G74-the-limits-of-the-overload-tests.md) |
| G96 | | A disk that hung stalled `/livez` | [fixed](bugs/2027-01-09-bug-G96-a-hanging-disk-stalled-the-health-checks.md) |
| FB4 | | Lines with an empty reference were stored again | [fixed](bugs/2027-01-09-bug-FB4-an-empty-reference-doubled-a-line.md) |
| FB6 | | A cursor of another history hid changes | [partly fixed](bugs/2027-01-09-bug-FB6-a-cursor-of-another-history-hid-changes.md) |
| FB9 | | Two ditto marks swallowed a line | [fixed](bugs/2027-01-09-bug-FB9-ditto-marks-swallowed-a-line.md) |
| FB11 | | A debit's format and a workbook's epoch were ignored | [fixed](bugs/2027-01-09-bug-FB11-a-workbooks-marks-were-ignored.md) |
| FB12 | | A row that was moved to another fund was imported again | [fixed](bugs/2027-01-09-bug-FB12-a-moved-row-was-imported-again.md) |
| FC6 | | A validator that moved back kept its dead address on the chain | [partly fixed](bugs/2027-01-09-bug-FC6-a-validator-that-moved-back-kept-its-dead-address.md) |
| FD7 | | Changed lines with no key were doubled | [fixed](bugs/2027-01-09-bug-FD7-changed-lines-with-no-key-were-doubled.md) |
| FD9 | | Smaller slips of imports | [fixed](bugs/2027-01-09-bug-FD9-smaller-slips-of-imports.md) |
| TD2 | | A corrected line in a sheet of one day was stored twice | [partly fixed](bugs/2027-01-09-bug-TD2-a-corrected-sheet-of-one-day.md): the rest is in TD4 |
| TD4 | | An export with reworded descriptions was doubled | [partly fixed](bugs/2027-01-09-bug-TD4-reworded-lines-were-doubled.md) |
| TD5 | | Interleaved card statements lost an equal line | [partly fixed](bugs/2027-01-09-bug-TD5-interleaved-statements-lost-a-line.md): the rest is in G13 |
| TD8 | | Sound sheets were refused for their number formats | [fixed](bugs/2027-01-09-bug-TD8-sound-formats-were-refused.md) |
| TD9 | | A resumed import doubled lines with empty references | [partly fixed](bugs/2027-01-09-bug-TD9-a-resumed-import-doubled-lines-with-no-key.md): the rest is in U3 |
| TD10 | | A row that was corrected in the table and in the sheet was stored again | [fixed](bugs/2027-01-09-bug-TD10-a-row-corrected-twice-was-stored-again.md) |
| TD11b | | A corrected line with an empty reference was doubled | [partly fixed](bugs/2027-01-09-bug-TD11b-a-corrected-line-with-no-key-was-doubled.md): the rest is in TD4 |
| TD16 | | The advice on rejected lines could lose one with a made id | [partly fixed](bugs/2027-01-09-bug-TD16-wrong-advice-on-rejected-lines.md) |
| TD17 | TF6 | A newly given time zone doubled the overlap | [fixed](bugs/2027-01-09-bug-TD17-a-new-time-zone-doubled-the-overlap.md) |
| FA5 | | Upserts on a hot fund abort each other | [partly fixed](bugs/2027-01-09-bug-FA5-upserts-on-a-hot-fund-abort.md) |
| TB1 | | A cut `DELETE` ran if the session had a name, or the write followed `\;` | [fixed](bugs/2027-01-09-bug-TB1-a-name-switched-the-guard-against-cuts-off.md) |
| TB2 | | More writes whose `BEGIN` was lost still committed | [fixed](bugs/2027-01-09-bug-TB2-more-writes-committed-without-their-begin.md) |
| TB3 | | A cut file stored a cut amount, or committed with the next file | [fixed](bugs/2027-01-09-bug-TB3-a-cut-file-committed-with-the-next.md) |
| TB4 | | Sound scripts of psql were refused as cut off | [fixed](bugs/2027-01-09-bug-TB4-sound-scripts-were-refused.md) |
| TB5 | | A `CHECK` is computed in UTC in a session of another zone | [open](bugs/2027-01-09-bug-TB5-a-check-is-computed-in-utc.md) |
| TB6 | | Through the proxy, `now()` moved within a transaction | [fixed](bugs/2027-01-09-bug-TB6-now-moved-within-a-transaction.md) |
| TB7 | | A locked home ended `troth watch` | [fixed](bugs/2027-01-09-bug-TB7-a-locked-home-ended-a-watcher.md) |
| TB8 | | A lone `UPDATE` aborted for its `RETURNING` | [partly fixed](bugs/2027-01-09-bug-TB8-a-lone-update-aborted-for-its-returning.md) |
| TB9 | | Small differences between the proxy and PostgreSQL | [partly fixed](bugs/2027-01-09-bug-TB9-small-differences-of-the-proxy.md) |
| TB10 | | After a change of the schema, the app showed a wrong sign, or no statement | [fixed](bugs/2027-01-09-bug-TB10-the-app-after-a-change-of-the-schema.md) |
| TB11 | | A parameter was refused where a literal ran | [fixed](bugs/2027-01-09-bug-TB11-a-parameter-was-refused-where-a-literal-ran.md) |
| G38 | | A faulty server ends a query with the proof of a stall that is over | [open](bugs/2027-01-09-bug-G38-a-proof-of-a-stall-that-is-over.md) |
| FC3 | | An earlier release without its disk holds up upgraded peers | [open](bugs/2027-01-09-bug-FC3-an-old-release-without-its-disk-held-up-upgraded-peers.md) |
| G23 | | A stranger with many addresses keeps new clients out (open) | [open](bugs/2027-01-09-bug-G23-a-flood-from-many-addresses.md) |
| G74 | | Tests and promises about overload had been loosened | [open](bugs/2027-01-09-bug-G74-the-limits-of-the-overload-tests.md) |
| G32 | | Reads stop after all machines were frozen (open) | [open](bugs/2027-01-09-bug-G32-reads-stop-after-all-machines-were-frozen.md) |
| G35 | | A missing link that needs two relays stops the chain (open) | [open](bugs/2027-01-09-bug-G35-a-link-that-needs-two-relays.md) |
| G41 | | Writes pause beside faulty leaders, and after a short outage (open) | [open](bugs/2027-01-09-bug-G41-writes-pause-beside-faulty-leaders.md) |
| G64 | | A network of 0.1.0 with a nearly full catalogue never upgrades (open) | [open](bugs/2027-01-09-bug-G64-the-upgrade-from-the-first-release.md) |
| FC1 | | Running servers did not trust a new TLS authority | [fixed](bugs/2027-01-09-bug-FC1-servers-did-not-trust-a-new-authority.md) |
| FC2 | | A candidate that could not vote was admitted | [fixed](bugs/2027-01-09-bug-FC2-a-candidate-that-could-not-vote-was-admitted.md) |
| FC8 | | Validators with different backups never started | [fixed](bugs/2027-01-09-bug-FC8-different-backups-never-started.md) |
| FC9 | | A backup of the present history was refused as given up | [fixed](bugs/2027-01-09-bug-FC9-a-present-backup-was-called-given-up.md) |
| DL3 | | A silenced twin gave contradictory advice | [fixed](bugs/2027-01-09-bug-DL3-a-twin-gave-contradictory-advice.md) |
| DL4 | | A backup kept its first addresses | [fixed](bugs/2027-01-09-bug-DL4-a-backup-kept-its-first-addresses.md) |
| DL5 | | A validator that was down showed as ready | [fixed](bugs/2027-01-09-bug-DL5-a-dead-validator-showed-as-ready.md) |
| DL6 | | A key could be retired by the proofs of another history | [fixed](bugs/2027-01-09-bug-DL6-a-key-could-be-retired-by-another-history.md) |
| G3 | | An operator's word can be wrong | [open](bugs/2027-01-09-bug-G3-an-operators-word-can-be-wrong.md) |
| G94 | | An assertion of the engine passes for damage | [open](bugs/2027-01-09-bug-G94-an-assertion-passes-for-damage.md) |
| FR1 | | A validator from before the fork carried the first history past the handshake | [fixed](bugs/2027-01-09-bug-FR1-a-validator-from-before-the-fork-was-a-bridge.md) |
| TE1 | | A conditional `ROLLBACK` got an unrelated write refused | [fixed](bugs/2027-01-09-bug-TE1-a-conditional-rollback-held-a-write-back.md) |
| TE2 | | A long here-document and a prepared query were refused | [partly fixed](bugs/2027-01-09-bug-TE2-more-sound-scripts-were-refused.md) |
| TE3 | | Each driver's first query searched all processes | [partly fixed](bugs/2027-01-09-bug-TE3-each-connection-searched-the-processes.md) |
| TB12 | | A byte that was not UTF-8 split a transaction | [fixed](bugs/2027-01-09-bug-TB12-a-bad-byte-split-a-transaction.md) |
| TD1 | | Balances with other English labels were stored as gifts | [fixed](bugs/2027-01-09-bug-TD1-balances-were-stored-as-gifts.md) |
| TD3 | | A column of zones was read only in the first 100 lines | [fixed](bugs/2027-01-09-bug-TD3-a-late-zone-was-missed.md) |
| TD6 | | Joined exports without references doubled their overlap | [fixed](bugs/2027-01-09-bug-TD6-joined-exports-doubled-their-overlap.md) |
| TD7 | | A bank's fee was refused or left out as a total | [fixed](bugs/2027-01-09-bug-TD7-a-fee-was-taken-for-a-total.md) |
| TD11a | | Quoted empty references were rejected | [fixed](bugs/2027-01-09-bug-TD11a-quoted-empty-references-were-rejected.md) |
| TD12 | | A filter missed numbers that a spreadsheet had respelt | [fixed](bugs/2027-01-09-bug-TD12-a-filter-missed-respelt-numbers.md) |
| TD13 | | One typed date hid a half-converted column | [fixed](bugs/2027-01-09-bug-TD13-a-typed-date-hid-swapped-ones.md) |
| TD14 | | Card statements were refused for a second column of currencies | [fixed](bugs/2027-01-09-bug-TD14-card-statements-were-refused.md) |
| TD15 | | Subtotals between the lines were stored as gifts | [fixed](bugs/2027-01-09-bug-TD15-subtotals-were-stored-as-gifts.md) |
| TF1 | TF2 to TF5 | Slips in the fixes to the reader | [fixed](bugs/2027-01-09-bug-TF1-slips-in-the-fixes-to-the-reader.md) |
| TS1 | | Validators of an earlier epoch wait for more offers of a state | [open](bugs/2027-01-09-bug-TS1-validators-of-an-earlier-epoch-wait.md) |
| TG1 | TG2 | Writes wait at a mirror beside held-back members | [open](2027-01-09-a-fourth-set-of-independent-tests.md) |
| TH1 | | The benchmark runs out of sockets as it begins | [open](2027-01-09-a-fourth-set-of-independent-tests.md#what-the-fixes-cost) |
| TA1 | | A staff key held up its revocation at a mirror | [fixed](bugs/2027-01-09-bug-TA1-a-staff-key-held-up-its-revocation-at-a-mirror.md) |
| TR1 | | A rebooted candidate said that it was not suspect | [fixed](bugs/2027-01-09-bug-TR1-a-rebooted-candidate-denied-being-suspect.md) |
| TR2 | | A restart by signatures gave wrong advice beside an intact validator | [fixed](bugs/2027-01-09-bug-TR2-a-restart-by-signatures-gave-wrong-advice.md) |
| TR3 | | A start rechecked too few blocks after a new file had begun | [fixed](bugs/2027-01-09-bug-TR3-too-few-blocks-were-rechecked.md) |
| TC1 | | The handshake missed a fork across epochs | [fixed](bugs/2027-01-09-bug-TC1-the-handshake-missed-a-fork-across-epochs.md) |
| TC2 | | A `chmod` beside a new file halts the chain | [open](bugs/2027-01-09-bug-TC2-a-chmod-beside-a-new-file-halts-the-chain.md) |
| TA2 | | Near a full disk, a member's own writes hid its revocation | [fixed](bugs/2027-01-09-bug-TA2-a-members-writes-hid-its-revocation.md) |
| TA3 | | Members that were held back took all of a mirror's turns | [fixed](bugs/2027-01-09-bug-TA3-held-back-members-took-a-mirrors-turns.md) |
| TA4 | | Near a full disk, a member could revoke or vote only five times | [fixed](bugs/2027-01-09-bug-TA4-a-held-back-member-could-vote-five-times.md) |
| TA5 | TG3 | A fetched state was fetched again if an epoch had ended meanwhile | [open](bugs/2027-01-09-bug-TA5-a-fetched-state-was-fetched-again.md) |
| TC3 | | A `network.json` outlives its history | [open](bugs/2027-01-09-bug-TC3-a-network-file-outlives-its-history.md) |
| FS3 | | A fresh snapshot was given up within seconds | [fixed](bugs/2027-01-09-bug-FS3-a-snapshot-was-given-up-before-peers-had-connected.md) |

These are [open](../README.md#known-issues), and have no new entry: C4, C9, C13, G29, G34, G39, G40, G43, G49, G62, G63, G67, G68, G69, G71, G72, G73, G75, G76, G77, G79, G87, G88, G91, G92, G93, G95, G97, G98, G100, G101, H1, H10, J1, J6, K4, K5, K8, K9, K20, K22, K28, K30, L1, L2, L3, P15, Q20, Q27, RS2.
Where an older table calls one of them fixed, its id now stands for what that fix left.
