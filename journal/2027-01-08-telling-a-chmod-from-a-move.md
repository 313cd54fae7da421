---
area: recovery
summary: A change time casts no doubt where a note or a token shows that no copy has run
---

# Telling a chmod from a move

**The problem.** A validator took a change time that was later than its folder's modification time for a rename, and put its vote record in doubt. `chmod` and `chown` leave the same trace, and the entry points of containers run them before every start.
After a power cut on all validators, each waited for the others. `troth disk vouch` did not help, since the next start ran the command again.

**The options.**

| Option | Result |
|---|---|
| Let a vouching win | It still needs an operator after each power cut. |
| Look only at the parent folder's times, which a rename sets and a `chmod` does not | A container cannot see the parent of its volume. |
| Ignore change times, and rely on a copy's note and takeover | Built, in the commit "Stop inferring a move of a folder from its change time", and taken back. It lost confirmed writes. |
| Ignore a change time only where a witness shows that no copy has run | Chosen. |

**Why the third failed.** An independent review moved the folders of four real validators aside, ran copies in their place, and put the old folders back, with homes that did not last.
The peers' takeovers went back with their folders, so nobody was left to tell. The chain went on from below height 138 after it had reached 163, and 11 of 80 confirmed rows were gone. Release 0.1.0 halts there, with every validator in doubt.

**The rule.** A witness is the note for this path if it names the folder's own mark, or the token of an operator's word. A copy replaces the first and uses up the second. A note is no witness for a folder that holds it, since it moves with that folder.
No witness excuses a change that the parent folder's modification time bears out. A validator that has once started after a `chmod` has written its note, so an entry point needs no setup.
All the tests of release 0.1.0 hold unchanged, and the names of marks and bounds keep their form and meaning.

**What remains.** A container whose home does not outlast a power cut has no witness, and needs a vouching as before, which now works. And a witness errs if the copy had another home and another `/dev/shm`, while the rename is hidden by a mount or by a later `chmod`.
That folder sees exactly what it sees after an entry point's `chmod`, so no rule can tell the two apart. It relies on its peers, like a folder that was left behind on another machine.
