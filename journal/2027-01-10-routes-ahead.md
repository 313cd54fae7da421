---
area: sql
summary: The threads that read ahead descend the tries for a block's inserts, and pricing follows their notes; no charge changes
---

# Routes ahead

## The problem

Statements run on one thread, and a profile put about 45% of that thread in the descents that price a change or a look-up. A prototype that skipped them wrote 101,000 to 113,000 rows a second in batches, against 61,000 to 66,000.
A row's primary key was descended six times: twice to prefetch, once to read ahead, and three times in its turn.

Reading the code showed two more causes. Only a block's first 512 KB were read ahead, and only the first row of a transaction was prefetched. So an import got hardly any help from other cores.

## The options

| Option | Outcome |
|---|---|
| Work out whole prices ahead, one thread for each trie | Not built. A price depends on every earlier change to its trie, so one update or failure would spoil the rest of the block |
| Price a large statement's indexes side by side | Not built. A transaction that runs out of work must leave the forecasts just as they were at that change, which would take a way back for them |
| A flat price under rules 4 | No. The descents are what makes hostile keys dear |
| **Hand over the branches on each key's way** | Chosen. They depend only on the parent state, and a route that does not match its key and root is ignored |

A batch of up to 128 rows descends each trie once, a level at a time, so its keys share the upper branches and the locks of pages. The same threads find out whether each primary key is free, as far as memory tells.
A block is now decoded and read ahead in windows of 512 KB, so it holds no more decoded bytes than before. Routes take at most 8 MB more, and the batches that are being made.
A transaction gets routes and sums only for as many rows as its least charge covers, since it may fail at once.

## Wrong guesses

- **The first version gave no route to a key that strays from its last branch's prefix,** since pricing then looks at the neighbours. But a key that grows with time nearly always strays, and those were the rows that mattered. A route now names the new link, and only the first change that makes it descends.
- **A ninth of the statements' thread seemed to free old nodes.** That was the benchmark, whose sender held an old state while it waited. The baseline below has the same fix.

## How it is tested

`routes_change_no_effort_and_no_look_up` gives random changes to two drafts, one with routes that are sometimes stale or another key's, and compares every forecast. The golden chains replay.
