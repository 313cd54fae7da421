# No move is inferred from change times

**The problem.** A validator took a change time that was later than its folder's modification time for a rename, and put its vote record in doubt. `chmod` and `chown` leave the same trace, and the entry points of containers run them before every start.
After a power cut on all validators, each waited for the others. `troth disk vouch` did not help, since the next start ran the command again.

**The options.** Letting a vouching win would still have needed an operator after each power cut. The parent folder's times tell a rename from a `chmod`, but a container cannot see them. So we removed the inference.

**Why a folder that is put back still does not vote twice.** A rename loses no vote. Only a copy that voted meanwhile does, and that copy leaves a note on the machine and a takeover with its peers before it votes.
The trace of the rename was never enough, because any new entry in the folder erased it. An operator's bound on liars, which a rename used to end, now ends at a note that a copy wrote after the bound was given.

**What is lost.** A folder that is put back untouched where no note can be read, as in a container without a lasting home, now relies on its peers alone, like one that was left behind on another machine. Its bound on liars also stays in force there.

**The tests.** Two cases asserted that a rename alone causes doubt or ends an operator's word. The first now asserts the opposite, and the second lets a copy vote in between. The names of marks keep their old form, with 0 for the time of the last rename.
