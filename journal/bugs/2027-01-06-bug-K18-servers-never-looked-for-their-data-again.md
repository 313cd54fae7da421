---
state: fixed
---

# K18: servers that started without their data never looked for it again

**How it showed.** An independent tester of the operator's tools started four servers 5 s before their volumes were mounted. They waited for a peer's state for ever, although every disk was whole.
A few seconds of I/O errors under a supervisor did the same. The tester also read that a state which comes back during a state sync could be replaced by an older one.

**Cause.** The fix of S6 lets a server that waits in vain try its own data again, but it judged only once whether there is any. The least height of a snapshot was also taken only once.
Both used `Path::exists`, which is false for every error.

**The fix.**

- A server that waits looks for its data every second. Once that is there, the usual wait of 40 s begins, after which it tries the data.
  It does not try at once, since an operator may still be copying files into place.
- An error other than a missing file ends the start, with `cannot look for`.
- The old state is read again just before it is replaced. If it is not the one that the plan was made for, the snapshot is discarded and planned again.
- A stored plan that is older than the state is discarded, since it kept the server from trying that state.

**Why it is safe.** Trying its own data is no more than a restart does, and the record of votes is outside `data`.

**Tests.** In `troth: volumes`, `servers_whose_data_comes_late_try_it`, `data_that_cannot_be_read_is_not_taken_for_missing` and `a_state_that_comes_back_during_a_state_sync` fail without the fix.

**Cost.** A state sync opens the old state twice, and so does a mirror's, which never did. A server whose state comes back during a state sync fetches everything again.

**Review.** An independent tester ran the first case again, and all four servers were back 43 s after their volumes. A server and a mirror whose volumes were empty fetched a state into them.
A state that came into reach between two starts could still be replaced by one of another history, which is fixed and told under K17.
