---
state: fixed
---

# A17: Kotlin dropped the outcome of a write

**How it showed.** An independent tester of the clients wrote under `withTimeout`. Of about 5,900 writes that timed out and committed, 4 were not outstanding, so an app could have paid twice.

**The cause.** The library forgets a write as it returns its outcome. But Kotlin throws away the value of a coroutine that is cancelled before it has ended, or before its caller has been resumed.

**The fix.** For 5 s after an outcome, the bindings watch the calling coroutine and all those around it (`crates/ffi/append.kt`). If one is cancelled or fails, the write is outstanding again before whoever waits for that coroutine goes on.

**The test.** `Calls.kt` cancels the caller just after the call has returned. In the tester's case the race then came twice among 658 timeouts, and both writes were outstanding.

**The cost.** A write can be outstanding although the app was told, which settling it cannot harm. The bindings have one more method, `keepOutstanding`, and need kotlinx.coroutines 1.7.
No library can know what an app does with a value later on. One that must be sure signs first and stores the id, as [docs/sdks.md](../../docs/sdks.md) says.

**Wrong guesses.** Checking for a cancellation once more before the return only narrows the window. Listing every recent write as outstanding would let an app take another write's outcome for that of the one that timed out.

**Review.** An independent tester found that the outcome was still lost if the app had closed the object by then, as in `phone.begin().use { ... }`. The watch called a closed object, and ignored the error.
It now has a handle of its own, so a closed phone lives on for up to 5 s after a write. `Calls.kt` has this case too. Each of the two cases loses its write without its fix.

**A second review.** Another tester read the change, and ran nothing. The watch's handle is closed on every path, and a phone or transaction that lives on holds no lock on its home.
