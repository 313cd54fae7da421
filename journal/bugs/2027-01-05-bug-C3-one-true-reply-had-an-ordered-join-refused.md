---
state: fixed
---

# C3: one true reply had an ordered join refused

**How it showed.** A liar sent all 60,000 rows of a join's first table, and an empty piece of the second. Eleven honest servers then each
failed with "needs over 32 MiB", although they answer the query by themselves.

**The cause.** The partners of a whole batch of an ordered join must fit in memory, and the server chooses the batch. The client refused to share only a
batch that was too small. Also, a reply with no cursor went straight into the shared state, where the same error ended the answer at once.

**The fix.** A waiting batch of an ordered join stays with its server. Every reply now goes into an attempt of its server first, so a budget
that it passes counts against that server alone.

**The test.** `spoilers: one_true_reply_cannot_have_an_ordered_join_refused`.

**The cost.** That honest answer takes 8% more bytes, for second opinions. A query whose only reply is too large is now refused after
every server has sent it, and not after the first.

**Review.** An independent review read the fix and ran its test, though not without the fix. It found nothing. The later limit on the rows that one reply makes also counts against one server alone.
A second review found that the test passed without the fix, because since C5 the liar's 60,000 rows no longer fitted in one reply. It now sends 40,000 with the same 240,000 partners, and checks that this reply is whole and true.
It fails if both the rule for ordered joins and the later rule against sharing a large state are taken out. Neither was tried alone with the new test.

A further independent review read the rewritten test, and found it as strict as before on what it is meant to show.
