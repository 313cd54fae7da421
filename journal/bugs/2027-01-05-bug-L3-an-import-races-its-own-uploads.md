---
state: fixed
---

# L3: on a slow link an import raced its own uploads

**How it showed.** On a link of 1 Mbit/s to 12 idle servers, `troth import` ended after 20 s with no row imported. Told of only one server, it imported 30,000 rows in 17 s. At 2 Mbit/s it finished, but sent three times the bytes.

**The cause.** It sent eight batches at once. Each counted as late while it was still being uploaded, and went to further servers. The copies shared the link, so none arrived.

**The fix** has two parts.
- Any write of over 16 KiB gets the time that it would take at 256 kbit/s on top of the usual patience and of the 15 s that a call may last, and is not sent to two further servers at once. The schedule still gives every server its turn within the write's life.
- An import signs and sends only a window of bytes at a time. It starts at 64 KiB, and grows to what the link has been seen to carry in 3 s. A round that an earlier run stored is sent in parts,
  but settled as a whole, since a line is bad only if all earlier ones had ended before it.

With the real binary, 12 servers and a shaped link of 256 kbit/s, 30,000 rows took 87 s, and the scenario `slow-import` holds.

**The tests.** `troth: slow_link::an_import_on_a_slow_link_does_not_race_its_own_uploads`, and the unit tests of `import/window.rs` and `import/progress.rs`; `troth-client: a_large_write_has_time_to_cross`.

**The cost.** An import takes two or three more blocks to reach its full speed, and stays at 64 KiB a round while receipts take over 3 s. A silent server now holds a large write for up to 7.5 s by default in place of 2 s, and one of over 200 KiB for up to 12 s.

**Limits.** At 256 kbit/s, one write of over about 300 KiB needs a longer timeout, or it is still copied after four fifths of its life. After three silent servers, one of over about 60 KiB does. No client can tell that upload from a server that has swallowed it.
An application that makes many large writes at once must limit them itself, as the import does.

**Review.** An independent review read the import for rows that are lost or doubled when it resumes with another window, and found none: signed batches are always a prefix, and are never split. It found two other faults.
- After half of a write's life, a copy left every 0.7 s. So if two silent servers came first, or one for a write of 100 KiB, the copies shared the link and none could arrive in time (computed from the schedule).
  Now each copy has its time to upload until four fifths of the life have passed, even if an earlier call times out meanwhile. If all others are silent, the last server hears of a large write 1 s before it expires, not 1.4 s.
  The test is `a_large_write_has_a_slow_link_to_itself`.
- The test with real processes could have failed on a busy machine. Its link slept for each packet, so it slowed with the load, and its lock let one upload starve another. The link now goes by the clock and is shared equally.
  For a write of up to 16 KiB it guards only the first copy, since the second and third are meant to leave together if a block is late.
  A stall of about 2 s at the start of an upload could still fail it, with no fault in the client. The client times a call from when it decides on it, but the test's link began to carry it only once a thread had read the whole body.
  An idle link now counts an upload from the client's last reply, which came before that decision. Without a stall, that differs by the time that it takes to sign and store one round.

**A wrong guess.** A write's turn cannot begin when its body has been sent. A browser does not say when that is, the kernel takes the whole body at once, and a liar can read as slowly as it likes.

A further independent review read the rewritten test, and found it as strict as before on what it is meant to show.
