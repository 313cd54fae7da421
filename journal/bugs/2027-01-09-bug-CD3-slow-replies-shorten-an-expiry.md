---
state: open
---

# CD3: slow replies shorten a chosen expiry

**How it showed.** An independent test of E8's fix delayed replies by 4.5 s. Each write with `--expire 3` then expired, and was truly reported so.

**Cause.** A client cannot tell a slow request from a slow reply, so it counts a chosen life from the earliest that the time can be.

**State.** This is the cost of E8's fix, and is kept. Counting from any later time lets a write commit after its expiry. The default life is not affected, and the changelog has the step.
