---
state: partly fixed
---

# M6: HTTP's framing escaped the bound on a liar's bytes

**How it showed.** In an independent review, a mock server sent interim responses, or spaces after a chunk's size, without end. One `count(*)` read over 400 MiB natively, and 2.4 GiB in Node.

**Cause.** Only the data of a body was counted, and the HTTP libraries limit neither of the two.

**The fix.** The TCP socket counts all that it reads, which includes TLS's padding and tickets. Each piece of a body deducts its own bytes and a sixteenth more, and the call ends once 512 KiB are left over.
The count is in the one HTTP client that validators, mirrors and backups use too. Node's transport has the same rule.

Counting the socket's bytes against the call's own limit was the first plan. But an honest reply of nearly that size would then fail for its TLS records, and a mirror raises its limit in the middle of a reply.
The libraries read ahead of their callers, so a native read is limited to 64 KiB. That keeps an unread body from passing for framing.

**Tests.** `troth-client: tests::framing`, and the last three in `js/troth/test/hostile-replies.test.ts`. No test sends TLS padding or tickets.

**Cost.** A liar can still add 512 KiB and a sixteenth to each reply. A browser shows a page none of these bytes, so nothing changes there.

**What is left** has the expected failure "nor are they by a program that passes Node's own fetch".
