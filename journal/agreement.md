---
area: testing
summary: 100,000 random queries and a real ledger, compared with SQLite
---

# Agreement with SQLite

A proof shows that a piece is what the database holds. It does not show that the planner asked for the right pieces, or
that the phone put them together rightly; and prover and verifier share one rule, so they would share its mistakes. So
`crates/lab/tests/agreement` compares whole answers with SQLite's. It was written independently of the code it tests.

    cargo test -p troth-lab --test agreement                                       # 3,000 queries, as in CI
    TROTH_SEED=10000 TROTH_QUERIES=102000 cargo test -p troth-lab --test agreement -- --nocapture

## Method

A seed makes one to three tables of up to some thousands of rows, and then blocks of writes and 50 queries in turn. Every
query goes from text through the planner, the request's encoding, the prover and the verifier. In two of three, each
page has its own tiny server budget, down to nothing. Blocks are committed between the pages.

- **Dialects are bridged in SQLite's text**: NULLS FIRST or LAST, the escape of LIKE, labels as integers, and periods by
  SQLite's own calendar. Sums and means are functions that return a blob which sorts as the exact number does.
- **Ties.** Adding tie-breakers to each query would have hidden the plans for short orders. Instead SQLite returns all
  the rows with their sort keys, and each place of the page must hold a row that ties for it, none more often than it
  exists. A page is also asked a second time, cut differently, and must come out the same.
- **History** in SQLite is a trigger that keeps old versions. SQLite answers before the writes between pages happen.
- **Writes** must commit or be rejected alike. SQLite checks keys after each row and Troth after each statement, so there an
  UPDATE is a DELETE and an INSERT.

A refused honest reply fails the test, as does an answer that makes no progress or passes the phone's default budget.
Two things are let pass, and counted. A phone given only 2 to 200 KB may refuse to sort, group or join. And Troth may
reject for too much work a transaction of 50 changes or more.

Not covered: joins of over 6,000 rows, `abs`, `round`, division by zero, `OWNED BY`, NUL in text, and the store on disk.

## The long run

Measured at commit e9c5634, with the second command above: **101,405 answers, and no disagreement**. It took 17 minutes
of CPU. Another 595 queries were refused for small memory. An earlier run of 101,201, on other seeds, was clean too.

| | | | |
|---|--:|---|--:|
| Schemas | 2,040 | Joins of two tables | 30,452 |
| Tables founded empty | 804 | Joins of three | 10,385 |
| Tables founded with over 2,000 rows | 180 | With a left join | 22,956 |
| Transactions committed | 131,089 | GROUP BY | 24,933 |
| Rejected by both | 93,926 | HAVING | 8,871 |
| Rejected for too much work | 38 | DISTINCT | 12,031 |
| Rows compared | 5,909,484 | Totals OVER () | 15,250 |
| Pages verified | 751,250 | ORDER BY with LIMIT | 37,940 |
| Answers with rows | 57,961 | With a sum, and a number beyond 64 bits | 868 |
| Answers of several pages | 38,850 | AS OF a height; a time | 25,204; 10,062 |
| With blocks between their pages | 16,879 | Every version | 16,907 |

## Can it fail?

We planted 16 bugs, one at a time: in judging summaries, totals, weeks before 1970, pinning pages to a height, left joins,
pushing down limits, CHECK, foreign keys and history. CI's 3,000 queries caught 14. The other two (`IN` with a NULL under
`NOT`, and a limit pushed into a join on two keys) fell within 20,000. One of the 14, grouping by week and month at once,
got through at first, and the generator now tries that more often.

## What it found

No wrong answer. Two needless refusals and one costly plan, none of them met by the generator as first written. Each now
has a test in `crates/lab/tests/answers/pages.rs`.

1. **A join of 400 rows with 400 on one value was refused** for memory, even with `LIMIT 2`. The generator's cap on joins
   hid it. Now the rows that there is no room for ask for the same piece again.
2. **No server could answer `ORDER BY ... LIMIT` for a few of 2,000 rows of 4 KB.** The search for the page's last row reads
   small subtrees whole, and so passed the largest budget although the proof was small. Now the piece goes without a last
   row. This came from a one-off run in which most wild texts were 2 or 9 KB long.
3. **`amount < 0` on the real ledger took 2.0 MB for two rows.** No key suited, so the primary key won the tie. An index
   that summarises the column now wins it: 2.6 KB.

After the fixes, that one-off run gave 14,538 right answers. Seven of its 300 cases stopped at a budget: unindexed writes,
sorts and joins over those long rows. One limit remains, known from reading: an ordered join holds all the partners of a
batch of the first table's rows, so `funds JOIN entries ORDER BY funds.id` is refused once they pass the phone's memory.

## A real ledger

UNHCR's contributions and spending for 2016 to 2023 (40,782 rows, CC BY 4.0, not in this repository) were loaded into 12
servers by `troth cluster up`, and asked through `troth sql --format json`. All ten example queries gave the rows that
SQLite gives, under Openhand's schema and under a plain PostgreSQL one with indexes on `(fund, kind, at)` and `(party, at)`.

| Query | Rows | Wire bytes, Openhand | Plain schema |
|---|--:|--:|--:|
| 1. A fund's payments over an amount in a month | 8 | 2,754 | 2,884 |
| 2. The same, in a month with none | 0 | 1,949 | 2,014 |
| 3. A fund's donations over an amount in a month | 19 | 3,060 | 3,241 |
| 4. The largest unearmarked donations in 81 days | 125 | 10,208 | 68,573 |
| 5. Count and sum of a fund's payments in a year | 1 | 2,016 | 2,500 |
| 6. The same, of its donations | 1 | 2,150 | 13,813 |
| 7. One entry | 1 | 1,798 | 1,837 |
| 8. A party's year | 66 | 3,417 | 3,989 |
| 9. Negative amounts | 2 | 2,559 | 2,321,134 |
| 10. A fund's amounts beyond 32 bits | 19 | 7,405 | 77,424 |

The plain schema summarises no amounts, hence its larger proofs. It also held the parties and countries, and 15 more
queries with joins, groups and whole-table sorts agreed with SQLite, in 19 KB to 19 MB.

The files write empty text as an empty field. As in PostgreSQL's COPY, that loads as NULL unless the column is NOT NULL.
With a nullable `memo`, four of the ten queries therefore show NULL where the expected rows have empty text.
