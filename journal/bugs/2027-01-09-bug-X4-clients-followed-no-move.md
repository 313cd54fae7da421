---
state: fixed
---

# X4: clients never followed a validator whose old port refused connections

**Found by** an independent test under stress.

**How it showed.** Four validators moved one by one. After the last move, 0 of 10 clients that had run all along were answered.

**Cause.** A refused connection had become `Fault::NotConnected`, as is every failed `fetch`, and the address book looked only for `Unreachable`.

**Fix.** Both count now. That was the first guess at the whole fix, and it left four holes:

- A client stays with one server. If that one moves last, the client meets no failure until all its addresses are dead. So replies now carry `Troth-Moved`, and a client whose book is older reads the table before it hands over the answer, since a command has no next request.
  Reading the table on a timer would have cost most visits a second query.
- Old addresses that drop packets do not fail within a short run. Until a run has had a reply, every second place begins with the chain's URL.
- Four closed ports in a row look like an overload, so 2 of 10 clients backed off past their timeout. A refused call now goes on to the chain's URL at once, one time in a run.
- Two calls that failed together switched a place there and back.

**Test.** `finding_peers::a_client_that_never_saw_a_failure_follows_every_validator_that_moves`, which runs `troth sql -c` anew for each query. JavaScript clients share the code.

**Cost.** Nothing until a validator has announced a URL. From then on a reply has about 65 more bytes, and a client makes one more query at its first use, after each move, and after its server has restarted.
A client that finds over f ports refusing, as in an overload, makes at most one more query a minute.
