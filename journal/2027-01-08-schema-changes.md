---
area: governance
summary: Tables and columns are added and indexes dropped by proposals, and clients and recovering servers follow
---

# The schema changes by proposals

## The problem

The schema was fixed at the founding. The store and the replies could already carry a newer catalogue, but reading the code showed that much else assumed the first one:

| Place | What would have happened |
|---|---|
| A mirror checked runs of blocks, and its own lag, by the first catalogue | Every mirror would have stopped |
| A state sync and `disk rebuild` paired the newest catalogue with an older header | The built state would not have matched |
| A repair without certificates read a peer's proofs by its own catalogue | It would have waited for a certificate |
| A client read a reply without a catalogue by the one that it had on arrival, and not the one that it had named | An honest server would have been called a liar |
| A saved answer took the client's catalogue, and not its reply's | It would not have verified |
| `SELECT *` was planned before the first reply | The first answer after a change would have lacked the new column |

## Decisions

These were argued and not measured. Only changes that rewrite no row are built: a new table, a nullable column and a dropped index.

**A proposal holds whole tables, and servers check them.** Sending SQL would put the parser into the rules of execution. But the catalogue's decoder checks only what a client needs, and members cannot
judge an index's layout. So a server makes each index anew from its key and its columns, and rejects the proposal if anything differs.

**A past catalogue is found by applying the enacted proposals to the first one.** Undoing later proposals from the newest catalogue would read fewer rows. But it needs rows as of a later height than the anchor's,
which on a halted chain only a liar may be able to prove. Storing old catalogues would have needed a new format, since one can be larger than a row.

**A client plans a query again if its first reply shows a wider table.** It keeps the reply if the scans are the same, so the usual case costs no round trip. Asking for the catalogue before each query would have doubled every latency.
The proxy must describe a query's columns before it runs it. So it does ask first, but only for `SELECT *` and for queries on PostgreSQL's catalogues.

**A run of blocks carries the catalogue once that differs from the first.** A mirror could name its newest instead, but runs wait on its disk during a state sync and are checked again later, so each must stand alone.

**The JavaScript client cannot propose a change of the schema,** so that the code which reads schemas stays out of the browser's download.

## For the upgrade of a released network

`PastCatalogue` and the mirror's request for blocks go by the network's first catalogue. An upgrade that changes the catalogue without a proposal must teach both of that step.

## An independent review

It found four faults, and each now has a test.

| Fault | Cure |
|---|---|
| Padding was free. An insert of 100,000 rows of one value into a table of 126 columns made 12.8 million cells, or about 300 MB (computed), before anything was charged | Each missing cell costs one work unit, charged first. Only checking that the work was affordable would have left it unpaid when the first row fails |
| A `CHECK` that was made by hand could be shown as another. A boolean that had to differ from 2 read as `flag <> true`, and forbade nothing | Servers reject a condition that compares unlike types |
| `CHECK (amount::smallint >= 0)` was shown as `amount + 0 >= 0`, though it rejects 40,000 | A cast to a narrower type is shown, also by `\d` and the proxy |
| A table could not get its primary key from `ALTER TABLE`, as `pg_dump` writes it | Proposals gather primary keys as schema files do |

On four servers and a mirror, one proposal added a table and a column, dropped an index, admitted member 65,535 and dropped another. Across it, a killed import resumed with no row lost or doubled,
an open transaction of the proxy committed, and saved answers verified. All five gave the same answer after `SIGKILL`, one of them from an empty disk, and again after 16 tables with 32 indexes each.

A liar cannot prove from a dropped index by leaving the catalogue out of its reply, since every proof's root includes the hash of the catalogue that reads it.

Two things were left. A row within 10 bytes of the limit cannot be updated after a new column unless it shrinks. And a proposal that was made by hand can name an enumeration like a built-in type,
which later proposals then get in its place. The members are shown its labels both times.
