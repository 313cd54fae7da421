---
area: storage
summary: ERASE rewrites stored versions in place, marks them in columns of their own, and a scrub finds erased rows by their content
---
# Erasing a value from a ledger that keeps everything

## The problem

Every version of every row stays in every index, so a name that was typed into a memo could never be taken back. Troth keeps no old roots, so an ordinary transaction can
rewrite stored versions without breaking a header or a saved answer. But three things relied on the past being fixed: a state sync takes later chunks back to one height, pages are
pinned to one height, and the store never overwrites. In a small store, 163 to 331 of about 415 erased canaries could still be read in the file 20 saves later.

## Where the marks go

| Option | Why not, or why |
|---|---|
| One hidden `_erased` column in every table | It changes the width of every table at the vote, and needs a decoder in SQL. |
| No marks, only `troth_erasures` | `erased_at` would be a join on an encoded key, and would need a scan that ignores `AS OF`. A chunk could not show that it is from after an erasure. |
| A counter in the catalogue | Every reply would prove it for nothing, but each erasure would make every phone fetch the catalogue again, also for other tables. |
| **Two nullable columns for each erasable one, and a third for the salt** | A NULL takes no bytes, `erased_at(c)` is just a column, and the verifier's core is unchanged. A table without them is as before. |

A proposal's first erasure of a column must add those columns, which a block can do only at its end. So a proposal's erasures run after the change of the catalogue, on the keys that `ENACT` found and paid for.

The price is that `Table::declared` now has columns that users do not see. Two places assumed otherwise. The importer paired `SELECT *` with the declared columns, and `RETURNING` recognised
an inserted row by all its cells. With a salt it recognised none, and returned rows in the order of their keys. A test of the command found the second.

## Pages

The plan was a new kind of scan that ignores `AS OF`, beside each later page. It is not needed. An ordinary count of `troth_erasures` as of the newest header that proved a page covers every
erasure that can have touched the answer. It is one last query, which also leaves the limit of eight scans alone. Only an answer that an erasable column decides asks it.

## Copies

A copy that meets a mark later than its header goes on to a later height, and fetches only what is new. At the end it applies `troth_erasures` since its first height, and derives the indexes that erasures reorder.
Beside a member that erased the newest rows without pause, 120 copies took 1 to 5 passes, and all reached the root. Each step was then taken out in turn.

| Left out | Result |
|---|---|
| Going on to a later height | a wrong root |
| Applying the erasures | a wrong root |
| Dropping marks in columns that the copy lacks | a malformed row |
| Deriving every index by text after a wrong root | a wrong root, but only in the test written for it, since no chunk shows a mark then |
| Looking a key up before an update changes it | no test failed. It stays, since the trie's contract forbids deleting a free key |

Members erase during one minute in ten, so a pass of under nine minutes can end. Letting only old versions be erased would also do, but a fresh mistake and a busy row could then not be erased.
Whether passes get that short at 500M rows under the peak's writes has not been measured. Each new row makes a pass fetch a whole segment of each scattered index.

## Scrubbing

| Option | Why not, or why |
|---|---|
| Build a new file and restart on it | It needs twice the disk and twice the interiors' memory. |
| Rewrite every image that is older than the erasure | It writes the whole table. A comb also copies its sides' images as they are, so a new extent can hold an old row. |
| **Read the images, and rewrite those with an erased row** | It writes little. `troth_erasures` names the versions, since the values are gone. |

Blocks of spilled tails do not say what their dead parts are, so all of them move. A version that is not saved yet can bring an old image back, so passes repeat until one finds nothing.

The first canary test passed with six of the scrub's steps taken out in turn, and so showed little. Its steady writes rewrote the whole small table within the scrub's 135 saves. A second test stops writing, and erases too little to outgrow a patch.

| Left out | Canaries found |
|---|--:|
| Rewriting images | 64 |
| Pages of the interior that are on the disk | 62 |
| The second pass | 46 |
| Forgetting cached pages | 13 |
| Dropping an emptied tail from a comb's side, or from a segment, in a third test | 7, or 1 |
| Moving spilled tails | 5 |
| Zeroing free space | 4 |

No test fails yet without copying the journal forward.

## An independent review

The review fitted erasure to materialized views, packed images, upserts, cascades, dumps and replicas, which were written beside it.

| What broke | Fix |
|---|---|
| A copy that went on to a later height took its views, which it had not derived yet, to be whole. It ended with a wrong root. | A view keeps the height that it lacked before. |
| A view could group by an erasable column. | The two exclude each other. |
| A scrub assumed that no reader outlasts 64 saves. With one that did, it reported an end while 103 canaries were in the file. | Each state holds a generation, and a pause lasts until the earlier one has been dropped. |
| An answer that was saved could lack the proof of its date, and then did not verify. Its warrant had the height of the count of erasures, and not that of the rows. The canary test failed so once, when a block came between two pages. | The warrant has the rows' height after each reply. |
| A full quota blocked `ERASE`. | The account for rejections pays. That for revocations would have let an erasure keep a member from revoking a stolen key. |
| A dump's `CHECK` would fail on an erased value, and be left out. | It is added as `NOT VALID`. |
| Salts and marks showed in an import's preview, in hints, and in the warning about long values. | They are left out. |

Canaries in packed images were gone after a scrub with no change to it. An answer that was saved before an erasure still verifies.

Four clients updated, erased and read back rows on four real validators, while one was killed, one lost its disk, one was paused, and then all were killed. All 642 reads matched
the 926 updates and 453 erasures that had been acknowledged, and so did the whole history on each server. The state sync took two passes. None of 953 canaries was left in a store or in the backup, by a search of the raw bytes.
On one validator with fast blocks, 215 canaries left the block log within one epoch, once its first file of 16,384 blocks was trimmed.

These were only read, and seem sound. An epoch's last state is saved before the next begins, so a validator's recovery needs no log of an ended epoch. A repair checks rows against the lost segment's
seal, so rows that were erased since cannot pass, and it gives way to a state sync. A copy on a halted chain can go on, since the mark that overtook it came from a later state.

No client sends an `ERASE` again when the window opens. That is up to nine minutes later, which is longer than any timeout, so the error names the time.
