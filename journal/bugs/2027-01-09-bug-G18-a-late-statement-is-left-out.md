---
state: limit
---

# G18: a transaction commits without a statement that comes late (cannot be fixed)

**Found by** a review of the SDKs. It was a known limit. [An earlier entry](../2027-01-08-a-transaction-belongs-to-one-task.md) has the ways that were closed.

**What is left.** A body runs one statement and returns, and a timer calls `run` after the commit. Or the program catches a timeout before its second `run`, and commits.

**Why no library can tell.** Take two programs whose bodies run one statement and start a timer. One timer calls `run`, and the other refreshes a view. Until the timers fire, the library gets the same calls from both, and the second is sound.

- It could wait for all that the body has started, which Node's hooks can show and a browser cannot. But a sound body may start an interval, or leave a connection open, and would never commit.
- It could wait until nothing refers to the transaction. No platform promises to collect it, and a closure that never calls `run` may hold it too.
- A call of `commit` in the body changes nothing, since both programs would make it.

The same holds for the caught timeout, which gives the library the same calls as an `if` that was not taken. The late `run` itself fails, so the program does hear of it.

**Test.** "a transaction does not commit without a statement that comes late" is expected to fail.
