---
state: fixed
---

# P12: a missing file of old votes stopped a running server

**How it showed.** An independent tester of the core deleted one file of the journal of votes under a running server. Within seconds the server exited with `unable to prune journal`. A stopped server bore the same loss.

**The cause.** The engine panics if a file that it wants to delete is missing, and that part of it is not watched for damage.

**The fix.** `runtime/disk.rs` takes a file that is really gone for deleted. The engine had no more use for it. A file that is missing at a start is handled as before (J3).

**The test.** `mending::a_running_server_bears_the_loss_of_old_files_of_votes`. The fix costs nothing.

**What is unchanged.** A server still exits if the whole folder of that journal goes while it runs.

**Review.** An independent tester reran the first case once on four real servers under load, with a file removed from a stopped server and from a running one. No server exited, and every promise held.
