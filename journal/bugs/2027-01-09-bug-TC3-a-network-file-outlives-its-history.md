---
state: fixed
---

# TC3: a `network.json` outlives its history

**Found by** an independent test of the operator's tools.

**How it showed.** A file was exported after a change of epoch, and the network then started again from a backup of before that change. With that file, queries called honest servers liars, `backup take` failed, and `backup check` called a sound backup damaged. `cluster export` copied the old proof into the new file.

**Cause.** The proofs in the file are trusted like the founding, and whatever conflicts with them is reported as a lie or as damage. This is the side of O9 that clients and backups see.

**What was done.** The guide now says to go back to an older file.

**Why it stays.** A client must not fall back to the founding by itself, since the proofs in its file are what protects it from retired keys. `backup check` could verify from the founding only to choose its words, and `take` and `export` could compare the file's last proof with the servers' header. That would mend the reports but not the refusals, and was not built.

**Test.** `a_network_file_of_the_first_history_calls_no_backup_damaged` is expected to fail.

**[Named histories](../2027-01-10-a-name-for-each-history.md).** Under rules 4 a restart has a name. Clients, `backup check`, `backup take` and `cluster export` report it, and `cluster export --accept-restart` writes a file for the new history. The test is `histories::files_that_prove_an_epoch_of_the_first_history_accuse_nobody`.
