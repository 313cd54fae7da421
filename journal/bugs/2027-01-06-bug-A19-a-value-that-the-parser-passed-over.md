---
state: fixed
---

# A19: in JavaScript, a value that the parser passed over was ignored

**How it showed.** The review of [A18](2027-01-06-bug-A18-a-value-inside-an-escaped-string.md) found that a value inside a nested comment was ignored, and not refused. So was one after U+2028 in a `--` comment.
Worse, ``sql`SELECT * FROM t LIMIT${5}` `` became `LIMIT$1`, which is an alias for the table, and returned every row.

**The cause.** The `sql` tag checked its text with a regular expression, which is not the parser's tokenizer, and the parser lets unused values pass.

**The fix.** The wasm core now asks the tokenizer whether every value is used, and refuses the statement if one is not. The bindings for Python, Kotlin and Swift already made that check, and do not have the fault.

**The test.** `a value that the parser would pass over` in `js/troth/test/reading.test.ts`.

**The cost.** The browser's download grows by under 1 KB. The first version kept the numbers in a `BTreeSet`, whose code took the download over its limit.

**Review.** An independent tester read the change, and did not run it. Both places in the wasm core that take values make the check, and the tag gives each value its own number and refuses any other `$`, so no use can hide another's absence. Nothing was found.
