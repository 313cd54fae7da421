---
state: fixed
---

# DL1: a long reply over TLS passed for a lie

**Found by** one failure of `tls::requests_and_replies_of_many_records_share_a_connection` in CI, after the same code had passed twice. The fix of M6 caused it, and no release has it.

**How it showed.** Six clients on two shared cores each read 3.6 MB again and again from an honest server. All six were soon told that it "sent more than the 8 MiB that a reply may take", which was 6 of 28 answers.

**Cause.** A connection counts what it has read and no caller has taken yet, and allows 512 KiB. That rested on reads of 64 KiB, which were limited at the socket.
But TLS goes on reading until HTTP's buffer of about 400 KB is full. If the caller's thread was held up between taking one piece and deducting it, the next piece passed the limit.

**Fix.** Reads are limited above TLS as well.

**Test.** `a_long_reply_that_waits_to_be_read_through_tls_comes_in_small_pieces`, in the client.

**Cost.** A page of 1 MiB comes in 16 pieces or more. That was not measured.

**Wrong guess.** A first test only fetched a long reply on one thread. It passed without the fix, since nothing can come between the two steps there. So the test checks the size of the pieces.
