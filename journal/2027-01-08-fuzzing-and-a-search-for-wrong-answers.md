---
area: runs
summary: The fuzzer found nothing; the proxy could lose an upsert, and an import misread `12.-` and `5 K€`
---

# Fuzzing, and a search for wrong answers

An independent review fuzzed the parsers and decoders that changed since 0.1.0, and looked for wrong answers and lost data under default settings.
The fuzzer found no fault in the product. Reading the code, and inputs that were written for the purpose, found those below.

## What was wrong

| Fault | Fix |
|---|---|
| The proxy committed nothing for an upsert that found nothing to do. Its read may be seconds old, so after another client's `DELETE`, `ON CONFLICT DO NOTHING` dropped its row and succeeded | It commits its reads, as `troth sql` does. A read after an abort is recent enough, so a busy row cannot use up the 20 tries |
| An import stored the Swiss `12.-` as -12 | It is refused, since banks also write a minus sign last |
| An import stored `5 K€`, `5 M$` and `5¢` as 5 | Only known letters may precede a currency's sign, and cents are refused |
| A reversal could [precede its entry](2027-01-08-closed-books.md#reversals) | It names its entry's date |
| Each of the proxy's clients could gather 512 MiB for a compound query | Answers share 1 GiB beyond 32 MiB each |
| An ods file of about a kilobyte that repeats a cell 90 million times aborted `--load` under a cap of 1.5 GB | Over 10 million cells or 256 MiB of text are refused, in under a second |
| A transaction that foresaw an identity failed with P0004 if another took that id and deleted its row at once, so a driver did not retry it | The proxy marks those guards as it does its guards on counts, and reports 40001 |
| If a lone upsert changed the very key on which it conflicts, `RETURNING` gave the right rows in another order than PostgreSQL | Such an upsert also reads the rows that it replaced, which link the written rows to the proposed ones |

A strict read would also have mended the upsert, with no receipt. But a client is strict for all its reads or for none.
For the memory, a queue of compound queries would have held up the small subqueries of ordinary programs. So it is counted between pages, and what one page's evaluation takes is still bounded only for each client.

The library expands an ods sheet before Troth sees it, and its own limit of 100 million cells cannot be set. So Troth measures the XML in a pass of its own.
A streaming reader would need no limit, but would repeat the library's reading of cells. An xlsx sheet is streamed, and a value in its very last cell makes one bad line.

The proxy could have ordered an upsert's rows from the read that preceded its commit. But an SDK's `returned` has only the statement and the transaction's id, so the order comes from the history.

## What was left

[The limits](../docs/limits.md) list each of these.

- `2603041230` may mean 12:30 on 4 March 2026, and is stored as unix seconds in 2052. The documented rule takes every number of ten digits that has no leading zero and no reading as `YYYYMMDDHH`. Refusing `YYMMDDHHMM` too would refuse ordinary times, such as `1801011200` in January 2027. Refusing only those in the far future would break the rule as well.
- An ods file at the limits, with 10 million cells of 26 letters each, took 1.3 GB. One of as many numbers took 0.7 GB, and still aborted under `ulimit -d` of 1.5 GB, which also counts memory that is only reserved.
- By the library's source, an xls or xlsb sheet is expanded to as many as 100 million cells. No such file was tried.
- Outside the proxy, the lost race for an identity is still a rejection and not an abort, since the receipt says so.

## What held

All of this ran on four real servers, before those fixes.

| Check | Result |
|---|---|
| 1,837 random writes and transactions with `ON CONFLICT` and `RETURNING`, through the proxy and on PostgreSQL | 720 committed, and only that order differed. Troth alone refused 296, such as an `UPDATE` that divides a `NUMERIC` |
| Eight clients of two proxies raced for 40 s, beside a writer that used up ids | 137 increments returned each value once. All 286 returned ids were right, and each key had one winner |
| Five scripts with `COPY`, upserts and a compound query, cut at every byte, with and without a later `BEGIN; DELETE; ROLLBACK;` | None of 1,573 runs through `-f`, a pipe or psql changed a row |
| 73 variants of a CSV file | 42 gave the same rows, 15 were refused, and 16 had been changed on purpose |
| About 70 spellings of dates | Only numbers of ten digits were misread |

`check-promises quick` held on a build of 75de495b, which also lacks those fixes, with 38,683 verified answers.
The new rule for futile rounds was tried in the simulator, with writes of 500 KB on uplinks of 50 to 300 KB/s. They took under 1% longer than before.

## The fuzzer

The targets lay outside the workspace, so no check built or ran them, and three had gone stale. They are now a crate, and `./check` feeds each 400 seeded mutations, in about 5 s for all.

Each run had ten minutes and 512 MB. **The machine's load was 150 to 600 on 32 cores, so a run got only a part of one core.** The count of inputs is the better measure.

| Target | Inputs | Target | Inputs |
|---|---:|---|---:|
| `backup` | 73,686 | `proposal` | 443,005 |
| `catalogue` | 1,327,434 | `proxy` | 288,818 |
| `chunk` | 790,899 | `reading` | 1,980,864 |
| `envelope` | 603,430 | `reply` | 1,941,948 |
| `epochs` | 627,064 | `saved` | 108,291 |
| `fork` | 1,911,128 | `schema` | 498,713 |
| `http` | 1,055,823 | `script` | 172,195 |
| `import` | 59,887 | `stall` | 594,983 |
| `literal` | 1,197,208 | `submission` | 1,652,207 |
| `memory` | 4,897,769 | `votes` | 99,744 |
| `workbook` | 9,613 | | |

The other seven had their ten minutes later, on the same build of the product, which lacks the fixes for ods files, identities and `RETURNING`.

| Target | Inputs | Target | Inputs |
|---|---:|---|---:|
| `answer` | 215,136 | `network` | 7,546,041 |
| `block` | 7,972,025 | `request` | 6,173,627 |
| `certificate` | 2,907,042 | `sql` | 1,036,751 |
| `forgery` | 541,743 | | |

Two first stopped on a mistake in the target itself, and their counts are of a whole run after its repair. `request` assumed that a scan's table exists, and `sql` that no query asks about a time before the founding.
Three earlier runs ended on the limit of 10 s for an input. Those inputs take under 0.2 s of CPU, so the later runs allowed 100 s.

Not fuzzed: `ALTER TYPE`, which came later; xls and xlsb files; a backup that holds a block; notices of missing links; and the record of the newest block. The fuzzed states are too small for paged crowns, or for an index of several chunks.
