---
state: fixed
---

# T9: a server overwrote another network's data

**How it showed.** A server that was started on another network's `data` called the log damaged, said that it "may be deleted", and replaced the state. A mirror replaced it too.

**Cause.** The state's network was compared only after the log had been opened, and a mismatch counted as damage, which calls for a state sync.

**Fix.** The state's header, or the root of a first state, is compared as soon as the store is open, and a mismatch stops the server. A state that is about to be replaced unread is
read first, and so is the plan of an unfinished state sync. A log names no network, and a state may be missing or damaged. So `data` and `data/log` each get an empty file, `network-ID`.

**Test.** `troth: other_network` gives a server six mixtures of the two networks' data, and a mirror two, and compares every file afterwards.

**Cost.** Two empty files. A mirror's folder can no longer be used for another network until its `data` is removed.

**Wrong guess.** Comparing the header alone is not enough: with no log, the server fetches a state before it opens the old one.

**Review.** An independent review took both checks out, and the test then failed, since the server went on to fetch a state. It tried no further mixtures.
