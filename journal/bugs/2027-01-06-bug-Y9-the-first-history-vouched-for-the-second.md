---
state: fixed
---

# Y9: a peer on the first history could vouch for a snapshot of the second

**How it showed.** [An independent review](../2027-01-06-a-fresh-review-of-the-fixes.md) read it in the code, and a test has since shown it. A server that had lost its log held the last state of a first history.
The second history stood still. One peer offered a state of the second, another proved the server's own header under a certificate of the first, and the server replaced its state.

**Cause.** While the chain stands still, the client that plans a state sync takes headers of any age and remembers none. So nothing tied the answer about the old header to the state that was offered.

**The fix.** A state holds all earlier headers. Once the new one has been built, and its root has been checked, the server looks up the height of its old state in it.
If that names another block, it discards the new state and stops at the fork. Every state sync does so, also one that was resumed, a mirror's, and one in place of a replay.
Peers are still asked first, since that usually spares the download.

**Why it is safe.** The check needs no peer, and reads the very state that would be installed. It can only refuse a state sync, and only if quorums have certified two histories.

**Test.** `troth: forks::a_peer_with_the_first_history_does_not_vouch_for_a_snapshot_of_the_second` fails without the fix.

**Cost.** The new state is opened once more.

**A design that was dropped.** One query could prove both headers under one certificate. But a stored plan would still rest on a check from an earlier run.

**Review.** An independent tester started a real validator and a mirror 83 times from the last state of a first history, which was cut short, overwritten in one sector, or damaged throughout.
Each time the server either stopped at the fork or set the state aside, and the state was kept byte for byte. Those peers were honest, so the case of a peer with the first history was only read, as was its test.
