---
state: fixed
---

# C2: a liar's cursors piled up, and made one reply take minutes to check

**How it showed.** A liar ended each small, true page at a new cursor of 506 sorts, and then sent 1.2 MB of rows. After 300 such pages,
that reply took 15 s of CPU natively and 151 s in wasm, whatever the timeout.

**The cause.** A cursor that no honest server would make was kept from other servers, but the liar's own attempt kept each one.
Every leaf of a later reply was compared with all of them.

**The fix.** A server that has sent such a cursor is dropped from the answer once its cursors have over 128 sorts in all.

**The test.** `spoilers: the_time_for_a_reply_depends_only`. Before the fix, the same reply took 0.09 s, 1.1 s and 6.2 s after 0, 14 and 100 cursors.

**The cost.** None.

**A wrong guess.** Dropping a server at its first odd cursor fails `forgeries: way_of_cutting` in the wasm build, which requires that any true cut be accepted.

**Review.** An independent review read the fix, and repeated the attack of 300 pages with the real binary, which was refused after 4 ms of CPU. The review found nothing,
and did not run the test without the fix.
A second review took the limit out. `a_server_that_sends_many_odd_cursors` failed, but the test of time still passed: since C5 its large reply no longer fitted in one page, and was rejected at once.
It now has 25,000 rows and checks that they fit. Without the limit it fails, with 0.06 s, 0.7 s and 5 s.

A further independent review read the rewritten test, and found it as strict as before on what it is meant to show.

A later tester saw the first script of this attack refused for its proof, before it reached the limit. So `a_server_that_sends_many_odd_cursors` now also checks that it is the limit which ends the answer:
the server is dropped for making too little progress, at its 43rd page.

**Review.** An independent tester read and ran the changed test. It keeps its earlier assertions and only adds to them.
