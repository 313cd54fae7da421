---
state: open
---

# K12: a machine that goes back together with its memory votes twice

**Found by** reading, as what [the first fix of K12](2027-01-06-bug-K12-a-rollback-brought-a-vouching-back.md) left. [The restart rule](../2027-01-09-the-restart-rule.md) leaves it too, since the copy in memory comes back with the disk.

**No protocol can fix it.** Take four validators A, B, C and L. A snapshot is taken of A, while all messages to and from C are delayed. A, B and the liar L confirm a write. B is then cut off, A goes back to the snapshot, and L acts as if it had gone back too.
A and C now hold, and receive, exactly what they would if B had crashed at the time of the snapshot and L were honest. In that case the chain must go on, so it goes on here, without the write. Such a machine therefore counts among the f liars.

**What was considered.** Only a sign from outside the machine's memory can tell the two cases apart. None of these was built.

- A jump of the wall clock comes only once the time is synchronized again, and the validator can vote before that. A paused machine shows the same jump.
- Broken connections are no sign, since A's connection to C has carried nothing since the snapshot, and L can take its own back. A partition would also count as a reboot, so one beside a dead validator would halt four for good.
- A hypervisor's generation id would do, where there is one. The tests have no hypervisor, and code for it could not have been run.

**What still helps.** If the process starts again after the restore, it abstains as before when a peer shows it a later vote of its own, or when the chain moves without it.

**Tests.** `a_machine_that_goes_back_with_its_memory` and `two_machines_that_go_back_with_their_memory` are expected to fail.
