---
state: fixed
---

# Q26: an import called sound payments bad

**How it showed.** An independent tester of the clients imported three true histories of 30,000 entries under `solvency.sql`. No fund was overdrawn after any line, but 0, 11 and 26 payments were left out and named as bad, with exit code 1.

**The cause.** The batches of a round are sent side by side. A line's rejection stood once all earlier lines were settled, on the ground that a line can only *need* others.
Under a rule on a group's totals, a later payment that commits first can also take an earlier one's money.

**The fix.** For a table with a `FOR EACH` rule, a round is one batch, so the lines commit in the order of the file. The rule is still checked only as each batch ends.

**The test.** `import::a_later_payment_does_not_take_the_money_of_an_earlier_one`.

**The cost.** Such a table takes at most 2,000 rows in each block. A lone bad line costs about 45 transactions in a row, which is over 10 s, and a file whose every line breaks a rule is named at a few lines a second.

**What is unchanged.** In other tables, either of two lines with the same key may be the one that is stored. The other is named as bad.

**Review.** An independent tester imported 12,000 entries under `solvency.sql`, with payments that often empty their fund and one that overdraws it. The import was killed and resumed nine times. Exactly the sound lines were stored, and the bad one was named.
With a key that may not write those rows, the import went on at about four rejected transactions a second until it was stopped, which is the cost stated above.
