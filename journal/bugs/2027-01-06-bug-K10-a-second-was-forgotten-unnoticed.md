---
state: fixed
---

# K10: a server could forget its seconds unnoticed, and another then voted twice

**How it showed.** An independent review of [K4's fix](2027-01-06-bug-K4-more-than-f-lost-disks-halted-the-chain.md) staged this among 4 servers, none of which lied.
Two servers with old data seconded several rounds. Before they had voted, their newest data was put back, as docs/halts.md advises. A third server, which had given those rounds up, was then restored from a copy.
It asked the two how far the chain had come, and cast contradicting votes in three rounds. So a round could be both given up and final, which liars can turn into a fork (*reasoned*).

**Cause.** A server in doubt bounds its lost votes by asking enough peers that one honest signer of every certificate is among them. That signer must know how far it has signed, or else say that it does not vote.
A second left no record. It can be for any round beyond the recorded vote, and the silence that covered it was saved only in `data`. With that replaced, the seconder passed for whole.

**Fix.** Before a second leaves, the record in `voted` is raised to the end of its round (`Voted::record_second`). The server then sits that round out after any restart, and says that it votes only once it holds a certificate for it.
Unlike a vote of the engine, a second ends neither a doubt nor the operator's bound on liars, and it never lowers the record.

**Cost.** One rename and one sync for each seconded round. `troth disk vouch` does not lift the silence in a round that the server has seconded.

**Wrong guess.** A second needs no record, since it can never conflict with a final block. That is true of the second itself, but its certificate lets others vote in the next round.

**Tests.** `simulation: lost_disks::a_server_that_has_seconded_does_not_pass_for_one_that_has_lost_nothing` fails without the fix. `host/voted/tests.rs` checks the record on a real disk.
