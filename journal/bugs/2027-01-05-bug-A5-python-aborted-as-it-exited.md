---
state: fixed
---

# A5: Python aborted as it exited

**How it showed.** Between 3 and 20% of runs of the example ended with "FATAL: exception not rethrown" and status 134, after the answer had come.

**Cause.** The library's threads woke the event loop by calling into Python. An exiting interpreter ends such a thread with `pthread_exit`, which cannot unwind through Rust.

**Fix.** Rust never calls into Python. UniFFI's callback is now a Rust function that fills a queue (`crates/ffi/src/python.rs`), and a daemon thread of Python's own empties it (`crates/ffi/append.py`).

**Tests.** The class `Exiting` in `crates/ffi/tests/test_process.py`.

**Cost.** One more thread, and one more handover for each call. The appended code replaces one private function of UniFFI's, so read it again when UniFFI is upgraded.

**Rejected.** An `atexit` hook that stops all wake-ups also ends the aborts, but any later hook that uses the library then hangs.

**Review.** An independent review read the fix, looked for a thread that could be inside the library as Python exits, and found no flaw. It ran the tests on a busy machine.
