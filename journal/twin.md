---
area: testing
summary: How the wasm build is held to the native verdict on every forgery, and what that found
---

# The forgeries, on wasm

The wasm client is the same Rust on a narrower machine: a `usize` of 32 bits, 1 MiB of stack, 4 GiB of addresses, and panics that trap.
It must give the native verdict on every case that the forgery tests make. All figures are *measured*.

| Option | Against it |
|---|---|
| Compile the tests to wasm | they need the database and the server, and would try another build than the one that ships |
| Write the cases to a file | there are 670,000, and a phone's nonces cannot be recorded beforehand |
| **Hand each case to Node as the test makes it** | the tests run twice, which adds 165 s on 2 busy cores |

With `TROTH_TWIN` set, [`twin`](../crates/testkit/src/wasm_twin.rs) does the last. Nothing is sampled, and a refusal must have the same words.

- **Replies, certificates, receipts, readings, forks and networks** go to `Core.verdict`. Decoding a query and showing findings would add
  5 KB (gzip) to the download, so `troth-glue` cuts that export out after linking. These cases run on the uncut module, which has the
  same code for all else.
- **Whole phones** run on the very file that ships, from SQL to rows, with scripted clocks. For the forgeries that take a memory, the twin
  has the native phone's seed, so it must also send the same bytes and store the same.

Node gets half its usual stack. A refused reply may not take the module past 64 MiB, and nothing may take it past 1 GiB.

## What it found

Nothing false was ever believed. But three pieces of SQL trapped, and two refusals differed. [Their tests](../crates/testkit/tests/forgeries/narrow.rs) stay.

| Case | Before | Now |
|---|---|---|
| a subquery in the `LIMIT` of a subquery, over and over | no depth was counted, so the stack overflowed | refused |
| a text of 100 KB under 16 `BETWEEN`s | copied until the addresses ran out | refused |
| a long column named 1,000 times in a select list | the same | refused at 512 MiB |
| a bound's length, or a `$n`, beyond 2^32 | refused in other words | the same words |

| Case | Module's memory, MiB |
|---|--:|
| the costliest forgery | 23 |
| a true reply of 8 MiB: 65,536 rows in one chain | 43 |
| a true reply of 65,536 rows of 126 columns, nearly all NULL | 392 |

The last is more than some phones will give, and only a table that wide can cause it. Groups are weighed only after each reply, so a query
with hundreds of aggregates of long texts can still run out of addresses. Proofs are read without recursion. The deepest SQL took up to
350 KB of V8's stack once that had optimised the parser, and 125 KB before.

## It can fail

Each of these was planted in the wasm build alone, and caught: a length cast with `as usize`, a `LIMIT` cast likewise, a seal of one
row let through, and no check of a header's age.
