---
area: sql
summary: A transaction reserves its ids, ties its UUIDs to its member and takes its time from its snapshot, and validators run upserts
---

# A transaction generates its own values

**The problem.** Eight connections each inserted ten rows with `RETURNING id`, and 70 of the 80 transactions aborted. Each foresaw the next id, and only one could be right. A generated time or UUID could not be returned at all.

## Ids

| Option | Why not |
|---|---|
| Time, member and random bits | In JavaScript's 53 bits, 31 for seconds and 11 for the member leave 11. Two clients of one member then collide within about 50 inserts in a second. No 32-bit column can hold it |
| A hash of the transaction | 53 bits can be ground, and the ids have no order |
| A stripe of ids for each member | Two clients of one member still race |
| **A reservation in a transaction of its own** | It costs a commit, which spare ids share out |

Only the last was built, and the others were ruled out by this arithmetic. A reservation reads nothing, so it cannot abort. Validators accept a chosen id only from the member that has reserved it, and only for an hour.
A write by itself is still numbered by validators, and costs no more than before.

Each reservation asks for as many spare ids as were used in the last five seconds. A slow client thus leaves no gaps, and 1,000 single inserts take 10 reservations and waste 23 ids.
If all the connections of a proxy asked for spare ids at once, they would waste most of them, so only one does. The five seconds go by blocks' dates, which lets the transaction take ids with no clock and no round trip.

Reserving would be a cheap way to exhaust a 32-bit column, so each such id costs quota and work. A member can insert one of its own deleted ids again within the hour. Preventing that would cost a search of the history for each row.

## UUIDs

A plain random UUID could be taken by a member that sees the transaction in a mempool. So 74 bits are random, and 48 hold the member's number under a mask from the network, the column and those bits.
Validators refuse to let another member bring such a UUID into a key. Any other UUID is mistaken for one with a chance of one in 2^48 for each member.

## Times

The time is the date of the snapshot, so it equals `now()` in the transaction's queries, and `CHECK (at <= now())` holds. This gives a member no new power, since it could always write any time that the table's rules allow.
The client caps the transaction's expiry at an hour after that date. If a `CHECK` would refuse the time a minute later, validators fill it in as before.

**A wrong guess.** I first gave a write by itself the snapshot's time whenever its `RETURNING` computed with that. The update then counted as a read, and an existing test showed it aborting. It now does so only where it used to be refused (WC2).

## Upserts

One statement for each row holds the row, its key and the `SET`, with `excluded` folded into constants. The functions for `CASE`, `coalesce`, `least` and `greatest` can be decoded only within a `SET`.
That keeps them out of scans, summaries and catalogues, and lets older rules refuse them by looking at one place.

`DO NOTHING` in a transaction still counts as a read if it inserts, because the program is told its count of rows.

## Tests

`answers: reserved` has the races and the refusals. `clients_that_return_their_ids_and_upsert_one_row_never_abort` runs 32 connections through two proxies with one key, and all 160 transactions commit.

## An independent review

**A price did not protect narrow ids.** A member that no rule let write a row of a table reserved 28,959 of its `SMALLSERIAL` ids, with an ordinary client. All of them would cost 1 MB of quota, and nothing gives them back.
Now only the lower half of a column can be reserved, and past it a transaction goes on as under rules 3. A higher price would only have delayed the end, and a cap above the greatest id that is held rises with each honest insert.
A member can thus still make others' transactions abort each other, in a `SMALLSERIAL` at once and in a `SERIAL` for 34 GB of quota, but only real rows can stop their inserts.

**Two smaller faults.** A lone `INSERT` whose query read no table told the proxy's client of 0 rows. `troth dump` restarted an identity below ids that programs had been given.

**What held.** 24 connections of two members ran 1,600 transactions, while three of four validators were paused in turn and the fourth was killed. Each returned an id, a UUID and a time, inserted a child, and upserted one row, and a third were then deleted with their children.
None aborted, all returned values were the stored ones, and the counter was exact. Twelve kinds of computed write each aborted when another changed what they had read.
Of over 60 writes compared with PostgreSQL, one gave [a wrong result](2027-01-10-foreign-keys-actions.md). Six more differed by a refusal, or because Troth checks keys at the end of a statement.
No prefix of six `UPDATE`s and `DELETE`s took a cut-off keyword for an alias. `INSERT ... SELECT ... FROM t WHE;` does, as in PostgreSQL, since `FROM widgets w` is ordinary there.
