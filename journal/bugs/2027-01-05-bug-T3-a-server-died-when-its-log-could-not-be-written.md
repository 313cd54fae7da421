---
state: fixed
---

# T3: a server died when its log messages could not be written

**How it showed.** `troth serve net/server-0 2>/dev/full` exited at once with 101. Servers whose log collector had ended died together at their next message.

**Cause.** `tracing_subscriber` reports a failed write with `eprintln!`, which panics when stderr is what has failed.

**Fix.** That report is switched off, for validators and mirrors. A message that cannot be written is lost, and nothing else happens.

**Test.** `troth: faults::a_server_whose_messages_cannot_be_written_goes_on_voting`, which fails without the fix.

**Cost.** None.

**Review.** An independent review gave a server a pipe whose reader was stuck. The server hung at its first message, and never voted. Messages now go through a thread of their own.
A caller waits up to a second for its message, and not at all while earlier ones are unwritten. Beyond 1,000 they are dropped.
The test is `faults::a_server_whose_messages_nobody_reads_goes_on_voting`. The last words of a server that is stopping with an error still wait for the reader.
