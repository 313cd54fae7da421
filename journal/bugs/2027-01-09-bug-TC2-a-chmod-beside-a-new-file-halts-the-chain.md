---
state: open
---

# TC2: a `chmod` beside a new file halts the chain

**Found by** an independent test of the operator's tools.

**How it showed.** After a power cut on all, or an upgrade of all, a start script made a file beside each folder and then ran `chmod -R`. Every validator waited for `troth disk vouch`.

**Cause.** It is the cost of [the fix of G51](2027-01-09-bug-G51-old-folders-pass-for-current.md). The parent's entries have changed since the last vote, the folder has a later trace, and no copy in memory excuses that.

**Why it stays.** The report proposed to let the note in the home excuse the trace. That was the rule before G51, and under it a confirmed row was proven absent.
An old folder that is moved back and then given a `chmod` has the same times and the same note, so no rule over those can accept one and doubt the other. A halt that a command ends is the lesser harm.

**Test.** `a_chmod_beside_a_new_file_is_no_rename_after_a_reboot` is expected to fail.
