---
state: fixed
---

# P9: on very slow disks, included writes ended as unknown

**How it showed.** An independent tester of the core made each sync take 600 ms on four of twelve servers. Of 665 writes, 67 ended as `unknown`, although all had been included.
The scenario `slow-disks` also met this once in two runs, while the timeouts were growing.

**The cause.** A header is dated when its block is proposed, and was certified 8 to 17 s later. The client refused the receipt because that header was over `--max-age`.

**The fix.** A receipt is final, so the client takes it under a header of any age, and states that age. It still demands a recent header before it believes that there is none.

**The test.** `current/clocks: a_receipt_is_taken_under_an_old_header`. The fix cost nothing.

**What it does not change.** In that run 33 queries timed out too, and they still would. No answer within `--max-age` existed, and the third promise forbids an older one. On such disks, clients must allow a greater age.

**Review.** An independent tester read what else depends on an answer's age, and found no fault. Such a header must still reach the client's floor, and `expired` still needs a recent one. The test fails without the fix.
