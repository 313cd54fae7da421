---
area: sql
summary: Ids are places that are never reused, roles go in the trailer, and a view keeps its text beside a binding from names to ids
---

# Permanent ids, roles and bound views

**The problem.** Dropping, renaming, materialised views and erasure all change the catalogue, and each broke an assumption in it. A view found its tables by name.
Which columns it saw depended on a comment hidden in its text, and on the network's first catalogue, which is outside the hash: a catalogue that was only decoded gave `a NATURAL JOIN b` other join columns once `b` had grown.
A job found its table by name, and `Table::extends` compared names.

## Ids

Rows, scans, signed transactions and tries already name tables and columns by their places. A separate id would need a mapping on every path that reads a row, and would change no stored byte.
So the place is the id, as PostgreSQL's `attnum` is, and a dropped object keeps its place. The cost is that dropped columns count towards the 126, and dropped tables towards the 1,024.

Roles are a sorted list of `(column or none, role)` in one attribute of the trailer. A list, and not one role for each column, because a column can be erasable and later dropped.
An entry may now have several attributes, so each feature adds its own tag. `Catalogue::evolve` holds the invariants: a role is never lost, and system tables, hidden columns and primary keys cannot be dropped.
No statement gives a role or a new name yet, and neither the planner nor execution reads `Dropped`.

## Views

| Option | Why not |
|---|---|
| Store the bound plan | The vote must bind existing views, and validators do not link the SQL parser. Every form of the plan would also become a frozen format |
| The proposer rewrites each view's text on a rename | Members would have to check that the two texts mean the same |
| Text, and every column's name as it was | It never needs updating, but 200 views of three tables with 30 columns add about 270 KB (computed) for each phone |
| **Text, and for each table its id, its width and only the names that have changed since** | Chosen. It takes 12 bytes and the name for each source, and 13 for each view |

`evolve` records a column's former name in each binding, and moves comments, so a statement that renames has nothing to do for either.

Sources are found by looking for each name as a word in the text. That needs no parser, so a schema file, the vote and a later proposal share one function.
It also finds a name in a literal, or one that is a column's. Such a source is never resolved. A future `DROP` must not take it for a certain dependency.

Decoding bindings with the catalogue took a browser's first download to 254,849 bytes, over its ceiling, so they stay encoded until a view is used, as an index's key does.
The second file shrank from 429 to 423 KB, since a proposal no longer reaches the code that declares views, and `Catalogue` no longer derives `Debug`.

## The vote

My first plan was to bind by `founding_widths`. That would have forked the chain: a validator that has restarted has only decoded its catalogue, and takes today's widths for the first.
The widths are instead worked out from the enacted proposals, which every state holds, by the same function that a state sync calls.

The first block of an epoch cannot fail, but bindings and system tables make the catalogue longer. So an `ENACT` is rejected if the next epoch's catalogue would exceed 1 MiB, whether it holds the vote or follows it in the same block.
That is a new rejection in a block of rules 3. It is reached only after a quorum has announced rules 4, and a validator of 0.2.1 stops at that vote anyway.

Pending jobs get their tables' ids in that first block too. Otherwise a job from before the vote would be the one thing that a rename could break.

## An independent review

These ran on four real validators, whose genesis Troth 0.2.1 had made with its default quotas, and which `cluster check` accepted.

- **The new rejection.** The catalogue was 10 bytes short of 1 MiB, and one validator still ran 0.2.1. It did execute the `ENACT` differently, but nobody certified its header. It fetched a snapshot by itself, and went on under rules 3.
  No two headers of one height can be certified, so this cannot fork. But if validators of 0.2.1 made a quorum, as after a rollback that they have not announced yet, they would commit a vote whose epoch cannot begin. Hence the advice in `docs/versions.md`.
  Only a migration that cannot fail would end this, and bindings have no useful bound on their length.
- **The migration.** Views over grown tables, quoted and Cyrillic names, a system table and `FOR SYSTEM_TIME ALL` answered the same before and after the vote, from old and new homes.
  The validator of 0.2.1 stopped at the vote and caught up once updated. Another lost its data, and its state sync found the catalogue after the vote and a later column. With those two in the quorum, a job from before the vote ended.
