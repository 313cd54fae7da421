---
state: fixed
---

# DB1: a liar flooded a Node program through an idle connection

**Found by** an independent test of the fix of M5, which caused it. No release has it.

**How it showed.** A server sent a whole reply, and then went on writing. The idle program read about 3 GB in 4 s.

**Cause.** The bytes were counted only until the request closed. Node's pool goes on reading an idle socket.

**Fix.** Each socket is counted for its whole life, and a new request only sets the count back.

**Test.** "nor is what it sends on a connection that has become idle", in `hostile-replies.test.ts`. The seeded server of `hostile-at-random.test.ts` does this too, to the command, Node, Python and a browser.

**Cost.** None.
