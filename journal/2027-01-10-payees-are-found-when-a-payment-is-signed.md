---
area: app
summary: A new payee is looked up by name at signing and gets a random number; saved statements end with their earlier versions
---

# Payees are found when a payment is signed, and saved statements show their past

A trial of the app found six ways to wrong data. Two came from one design: a new payee's number was a hash of its name, so that offline phones would agree.
They did not agree with a manager who had inserted the name under another number, which gave a second payee for good. The hash also lets anyone confirm a guess at a name after it has been erased.

| Option | Outcome |
|---|---|
| A keyed hash | Phones would need a shared secret, and the manager's numbers would still differ |
| `UNIQUE (charity, lower(name))` | Running networks lack it, and it knows nothing of spacing or Unicode form |
| `ON CONFLICT` on the name | It needs that constraint |
| **Look the name up at signing, draw a number if it is new, and assert the charity's count of payees** | It works on every network. A race for any new payee aborts one phone, which looks again |

The phone already keeps its charity's payees, so the look-up fetches only newer ones. The count is asked before the list. In the other order, a payee that came between the two would be counted and not seen.
An abort used to be shown as a refusal. It now leads to a new signature, except for a reversal that another phone has made.
The first version took a failed guard for an abort, although it is a rejection. Its test passed all the same, because the two phones never raced. It now holds both writes until both are signed.

## Saved statements

Without closed books, a file looked untouched although entries had been changed or deleted. A second file would get lost, and old versions among the rows would spoil a spreadsheet's sum.
So they follow the rows with an empty `amount`, and a proof has them as a second query. Books without any keep today's columns.

A donor's total counted a reversal that lacked the donor's number, while the list and the file left it out. They now hold it, by its id.
For an entry that was reversed twice, the CSV file took the first reversal and the proof the greatest id. Both take the greatest id now, and the page lists all.
One corner is left: if one of two reversals is dated before its entry, the files can name it although the page does not list it.
