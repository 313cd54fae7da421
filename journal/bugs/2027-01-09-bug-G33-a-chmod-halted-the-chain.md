---
state: partly fixed
---

# G33: after a power cut, a `chmod` halted the chain

**Found by** a reading of the manual, which admitted it.

**How it showed.** Validators whose entry point runs `chmod`, and that keep no home, all waited for `troth disk vouch` after a power cut on all.

**Cause.** The trace of a `chmod` counted as a rename unless a note in the home excused it.

**Fix.** A rename changes the parent folder's entries. So a trace needs no excuse if those have not changed since the last vote, or if the folder is the root of a file system.

**Tests.** `reboots::nor_do_they_in_containers_that_run_chmod`, and `a_chmod_after_a_reboot_needs_no_note`.

**Cost.** A rename goes unnoticed if a later command, such as `rsync -a`, sets the parent's modification time back. The folder is then still suspect, unless its machine has kept its memory.

**What is left.** A folder that is mounted from a container's host still needs a lasting home, as the shipped Compose file gives it. To ignore that trace would let a quorum of old folders fork the chain, which [once lost confirmed rows](../2027-01-08-telling-a-chmod-from-a-move.md).
`a_chmod_of_a_mounted_folder` is expected to fail.
