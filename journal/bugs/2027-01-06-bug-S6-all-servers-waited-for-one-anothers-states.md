---
state: fixed
---

# S6: after a disk fault that passed, all servers waited for one another's states

**How it showed.** An independent tester of the server made the syncs of the state hang for 130 s on three servers of four. In another run its reads failed for 3 s on all four.
No server came back once the disks were sound. Their logs said that waiting would not help, although a restart by hand cured it in a second.

**Causes.**

1. The log delivers no block while 64 await a save. The executor counted that time as a wait for its peers' blocks, and gave up on blocks that were in its own log.
2. A server that had stopped to fetch a state or a repair served nobody, and never looked at its own data again. With f or fewer left to serve, all waited for good.

## The fix

1. The executor does not count the time in which 64 blocks await a save.
2. A validator that still has its state and log waits 40 s for its peers. It then starts from its own data again if the chain has made no block, no segment has been repaired,
   and at most f peers offer a state that it could take. If the trouble recurs, so does the wait. A state sync that has begun was not given up in this way until [Y10](2027-01-06-bug-Y10-a-withheld-state-kept-a-server-from-its-own.md), and mirrors wait as before.

## Why it is safe

The second start is the one that a restart by hand makes: it checks the state against the log, reads the record of votes, and asks the peers before it votes. The wait has changed nothing on the disk,
except for segments that were repaired. A server may be restarted at any moment, so no argument about votes or confirmed writes changes.

Liars cannot prolong the wait (but see "A slow plan"), since a new block takes a quorum, and f + 1 offers include an honest one. Nor can they cut it short while honest peers have something to give, unless that takes over 20 s to plan and at most f have it.

## Tests

`troth: passing_faults` has one test for each cause, and `segment_repair::a_server_that_no_peer_can_repair_tries_its_own_state_again` has the wait for a repair. All three fail without the fix.

## What it cost

A server whose damage is real, and whose peers cannot help, opens its state and checks it again every 40 s or so. With `every_start_is_a_restore`, each of those starts counts as a restore.

## Wrong guesses

- To give up after a fixed time would have been simpler. But a slow link can make a plan take longer than any such time, and the server would then never finish one.
- To start again at once if a check of the state finds no damage would not do. The fault may last through that check, or may have been in the log.

**Review.** An independent tester ran both of the first tester's cases again on real servers, and all came back. It then left a server with a damaged state, and one with a log older than its state, to retry for four minutes beside one peer.
Neither became ready or changed its log, and their memory, threads and open files did not grow. The first fetched a state once a second peer was started, and answered rightly.
A reading of the code found no way for a retry to skip a check of the data that a restart makes, or to end a download that has begun. A slow link to a single peer, for which a plan takes over 20 s, was not tried.

## A slow plan

That untried case did fail. If at most f peers had a state that was new enough, and planning took over 20 s, the server gave the plan up, tried its own data, and began again, for ever. A plan can take hundreds of round trips.
It now waits on as long as one of the plan's queries is answered in each 40 s. That changes only how long it waits. A liar with a true state can draw the wait out by one query at a time, but a plan has a bounded number of those.
The test is `troth: standstill::a_slow_plan_is_not_given_up_while_its_queries_are_answered`.

**Review.** An independent tester read this change and ran its tests, but tried no slow link on real servers. It found no way for the longer wait to change which state is taken.
From the code, a liar that alone has a state that is new enough can also answer the whole plan and then withhold the rows. The server then waits, and does not try its own data again. That was so before this change, and has since been fixed as [Y10](2027-01-06-bug-Y10-a-withheld-state-kept-a-server-from-its-own.md).
