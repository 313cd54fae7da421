---
state: fixed
---

# A12: One stamp covered answers of several heights

**How it showed.** "1 entry, 500.00 out" stood above "There are none. That too is proven", under one green stamp.

**Cause.** A view's balance, list and totals were three questions, each on its own timer.

**Fix.** A stamp takes one question. Its first statement is about the present, and the others are asked `AS OF` that height; `checked.ts` refuses any other.
A refresh replaces all figures at once. An empty view still shows each part as it comes.

**Tests.** In `js/app/test/faults.test.ts`: "a total that is called checked" and "a row that is written between a view's statements".

**Cost.** A fund's statement and a donor's totals come one round trip later. A new filter, *Show more* and *Add these up* ask for the whole view again, which is about 4 KB more for a fund's balance.

**Review.** An independent review read the fix, looked for a partial answer or an error that could leave two heights on the screen, and found no flaw. It ran the tests on a busy machine.
