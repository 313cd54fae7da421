---
area: clients
summary: Why only one task may use a transaction, and what each language can notice
---

# A transaction belongs to one task

## The problem

A Python program ran a debit, made a task for the credit, and committed. When that task was cancelled before it started, the debit committed alone.
No line of such a task runs, so no library can see it. The program passed its tests, and lost money on the rare run with a cancellation.

## The options

| Option | Verdict |
|---|---|
| Watch the loop's tasks for cancellations | No: it cannot tell which of them meant to use the transaction |
| Only the owner may *await* a statement | No: it breaks `gather`, `shield`, and `wait_for` before Python 3.12, which are safe because a statement counts from its call |
| **Only the owner may *call* `run`, `sign` or `commit`** | **Chosen.** The unsafe program fails on its first ordinary run |

`sign` and `commit` are tied too. Otherwise an owner that is cancelled between two statements leaves a half for another task to commit.
A program whose helper task is cancelled on *every* run still commits the rest, since nothing distinguishes it from one without that task.

## The other languages

- **Kotlin** had the same fault. `begin` does not suspend and cannot see its coroutine, so the first call names the owner. That protects as well, because
  `commit` is tied too. Comparing jobs alone would refuse `withTimeout` and `withContext`, which have jobs of their own. Those jobs are frames
  on their caller's stack, and the guard follows them to it. It also remembers them, because `withTimeoutOrNull` can cut a block short between two statements without throwing.
- **Rust** lends a transaction to one caller at a time, but a future from `run` that `select!` dropped before polling it left no trace. A statement now counts from the call.
- **JavaScript** has no identity for a task in a browser, and cannot cancel a promise. Its risk is work that the body does not await. It now awaits an array of promises that the
  body returns, yields one turn of the event loop, and looks for late statements, of this try or an earlier one, just before it stores the transaction.
  A statement that comes later is refused, but cannot stop the rest. Refusing statements that overlap would break the safe `Promise.all`, and would not catch that one either.
- **Swift** has never been compiled here, so it has no guard.

## What remains

An independent review tried 13 ways of running a transfer's credit in Python and 8 in Kotlin, on real servers. Of those, 19 stored all or nothing.
One of the other two is the task that is cancelled before it starts, described above. In the other, the owner skips a statement itself. If it swallows a timeout that came before the block had called `run`,
as with `except TimeoutError` or an unchecked `withTimeoutOrNull`, the library sees the same as after an `if` that was not taken, and the rest can commit.
