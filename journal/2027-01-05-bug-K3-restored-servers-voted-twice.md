# K3, P5, J3: restored servers voted twice, and with liars forked the chain

**How it showed.** One restored server and one liar of 4, or three of each among 12, proved a confirmed write absent. With no liar, a restored
leader signed two blocks for one view. Damage that the engine drops from its journal as a torn write had the same effect (J3).

**Cause.** A server could not tell an old disk from its own. If the chain stood still and no peer showed it a lost vote, it voted, since that is also how a
power loss on all servers looks.

## The fix

Each vote is journalled, then recorded outside `data`, and only then sent (`consensus/vote_record.rs`). The record is the name of a folder, which also holds
that folder's birth time and an inode number (`host/voted.rs`). [docs/restoring.md](../docs/restoring.md) has the commands and the setting.

| At a start | The server is silent through |
|---|---|
| The record is genuine, and the journal has that vote or a later one | the view before its last vote |
| The record is genuine, and the journal lacks that vote | that vote's view |
| The record is a copy, was moved, or is declared restored | M + 2, where M is the highest view shown once 2f + 1 peers that vote have answered |
| There is no record | the same, unless every peer answers and no round has ended anywhere |

The [older rules](rejoining.md) still apply besides, as a last defence against a rollback that leaves no trace.

## Why it is safe

1. **No vote is later than a genuine record.** The engine's voter is blocked until the record is synced, and that task also sends every certificate. A copy has another
   birth time or inode. Copying over existing files cannot change a name: it adds the old one, and any second entry causes doubt. An old folder that is put back is
   genuine, but the rename shows in its change time, and the doubt is saved before anything hides that. The folder that ran in its place has also left a note in the user's home.
2. **A crash never looks like a restore.** The journal is synced before the record, and a rename is atomic. Nothing depends on a device number or on the wall clock's being right.
3. **With a genuine record in view v,** the server never votes below v again. It votes in v only if its journal holds its last vote there.
   Damage cuts off the end of a view's file, so the journal then holds the earlier vote in v too.
4. **Without one, M + 2 bounds the lost votes.** A vote in view v needed a certificate for v - 1, which all but f servers signed. Of 2f + 1 peers that say they vote,
   f + 1 are honest, so one of those signed it. If that peer has run since, it holds a certificate for v - 2 at least. If it has restarted, it says that it votes only
   once it holds a certificate for the last view of its own silence, which by 3 or by this same argument is v - 2 at least. So M >= v - 2, however many servers were restored.
   Answers carry a number drawn at this start, so they come after every lost vote.
5. **The doubt lasts.** Only the first vote after the silence removes it, and from then on 3 applies. This silence is not saved in the gate, so that a true word from an operator can lift it.
6. **A server that takes itself for new** has heard every peer. A final block or a vote after view 2 would have left a certificate with an honest signer,
   unless all of those have lost their disks too. So it can repeat only a vote in view 1 or 2 that no honest peer holds, and nothing final is undone.

**What is left** is a whole disk that is rolled back unannounced, and the like cases in docs/restoring.md. No rule can notice that and also restart unattended after a power loss on all.
Twelve servers bear two of those beside three liars. The third forks the chain, and `simulation/restores` keeps that as an expected failure.

## Tests

`simulation/restores` stages the fork among 4 and 12 servers, with copied data, a copied or declared folder, an empty disk and a lost log, and has J3's case.
`troth: restores` does it with real copies, and runs the commands. `host/voted/tests.rs` tries eleven ways to put an old folder back.
`storms::with_noticed_restores` excuses no second vote.

**Review.** An independent review found three faults. A folder that was moved aside, put back and then changed passed for the last one;
the note in the user's home now gives it away. Servers that build their own first state, as in the reference run, had no record, and waited for every peer. The rename of a folder that is a container's
mount point went unseen; that one has no test. A folder that is left behind while a copy runs elsewhere is still not noticed, and is an expected failure in `host/voted/tests.rs`.

The review found the changed tests as strict as before. `when_every_server_goes_back` and the scenario `two-histories` need a false word to make their second history, and judge the client as they did.
`with_its_gate_held_open_it_would` now demands more of an empty disk. The older storms draw the same faults from the same seeds.
Without its fix, J3's case failed only on the server's status, since it damaged the whole journal, which the older rules notice. A further case now damages only the last vote, and that server votes twice without the fix.
Another review read the note in the user's home and the record of a server that builds its own first state, and found no fault in them. It found that K4's fix had broken step 4, which is [K10](2027-01-06-bug-K10-a-second-was-forgotten-unnoticed.md).

## What it cost

- One rename and one sync of a folder before each vote, which is two in a round. That lowers the slowest disk that the timeouts bear. It was not measured under load.
- A server whose whole folder was restored needs 2f + 1 peers that vote. Among 4 that is all of them, so a liar that does not answer keeps it out.
- More than f folders that are moved at once need their operators' word. So does a first start from copied folders while a server is absent, and a folder from before this change.
- `/v1/status` gains `restore` and `advice`. In an inquiry's answer, "votes" now excludes a server that sits rounds out.

## Wrong guesses

- A file that names its own inode and birth time misses a copy that is written over it in place, and a restore of the journal alone.
- Comparing a file's change time with a time in its contents would catch those. But a power cut can save either without the other, which would look like a restore.
- Syncing the record beside the journal, and not after it, would save the wait. A crash could then leave the record ahead.
- A header that is dated after the start could stand in for the 2f + 1 peers. That would make safety depend on clocks.
