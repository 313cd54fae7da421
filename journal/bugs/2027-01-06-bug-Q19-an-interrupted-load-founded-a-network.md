---
state: fixed
---

# Q19: Ctrl-C during `--load` from a pipe founded a network with only some of its rows

**Who found it.** An independent tester of the operator's tools.

**How it showed.** A slow export was piped into `troth cluster init --load`, and the operator pressed Ctrl-C. The network was founded with 19 of 50 rows, and the exit code was 0.

**Cause.** The load looked for an interruption only after each row. Ctrl-C also ended the pipe's writer, so the load saw the end of its file and never looked again.

**Fix.** It looks once more at the end of each file. That costs nothing.

**Test.** `founding_crashes::a_founding_that_is_interrupted_while_it_waits_for_a_pipe_is_absent`.

**Review.** An independent tester sent Ctrl-C to a whole pipeline, so that the signal raced with the end of the file. None of 150 tries founded a network, against 5 of 5 before the fix.
A writer that dies for another reason still looks like the end of the file, as it does to any program.
