# O14: a validator that joined a restored network late abstained for as long as the backup was old

**Found by** an independent test that followed the guide for backups.

**How it showed.** A validator joined a second history without `data`, in a folder that still had `voted`. After a backup that was 60 s old it voted after 75 s, and after a change of epoch not at all.

**Cause.** Its genuine record named a view of the first history, and it abstained until the second had passed that.

**Fix.** A state sync that finds another history than the file `executed` or the log shows puts the record in doubt. The validator then asks 2f + 1 voting peers, as any restored one does.
Another option was to doubt every record that is far ahead of the peers. But that is also what an intact validator sees when too many others were rolled back, and its record must hold then.

**Test.** `a_server_that_joins_without_data_does_not_sit_out_the_views_of_the_first_history`.

**What is left.** A folder that has `voted`, but neither `executed` nor a log, cannot tell, and nor can one that crashes just as it installs the state. It needs `troth disk restored`.

**Review.** An independent review approved the fix.
