---
state: fixed
---

# A18: a value inside an escaped string was taken for text

**How it showed.** An independent tester of the clients put a value after `E'\'` in JavaScript's `sql` tag. The query returned the text `$1`, where a value inside quotes is meant to be refused.

**The cause.** The check took the escaped quote for the end of the string.

**The fix.** It now reads `E'...'` as the parser does. The test is `a value inside an escaped string` in `js/troth/test`. The fix cost nothing.

**Review.** An independent tester tried escaped strings and comments in Node, and found no wrong answer. The check does not know that comments nest, so a value inside a nested one is ignored and not refused.
