---
area: governance
summary: The catalogue names its rules before its tables, and numbers tries in the order in which their indexes were created
---

# Versioned rules and permanent trie numbers

## The problem

A server saves no state when it stops, so its successor executes the last blocks again. An independent review raised only the limit on work,
and that replay committed a transaction that its client had seen rejected. Nothing said which rules a network ran. A trie's place in the state root
and in the store also followed from the tables before it, so an index on any table but the last would have shifted the others.

## Where the version lives

`Founding` is hashed into the network's id and `Header` is stored in rows, so neither can gain a field. Both commit to the catalogue, and every
store, client and saved answer already has it. So the catalogue names the rules.

The first plan put the version in a trailer after the tables. That fails just when it is needed: tables have no length prefix, so a program that
meets a newer column type cannot reach the trailer, and would call an honest server a liar. Reading the version from the last two bytes would work, but only after
a failed attempt to decode the old form. The version therefore comes first, behind four zero bytes, which no catalogue of rules 1 starts with.

A client reports unknown rules only after the catalogue's hash has checked out. Otherwise any server could tell clients to update.

## A table of fields, not comparisons of versions

`if version >= 2` would scatter the differences over five crates. `Rules` is a struct instead, and each version is the one before with some fields replaced.
Prices that no version changes yet stay as constants beside their code. Every `State` and `Shape` carries the rules, so moving one is a local change.

The digest of block 0 includes the limit on a block's work. It now takes that from rules 1, or raising the limit would have orphaned every log.

## Trie numbers

The trailer lists the indexes in the order of their creation, and entry n owns tries 2n and 2n + 1. A number stored in each index would allow
gaps and duplicates, which every verifier would have to refuse. With a list the numbers are dense, so the state root and the store's
records keep their formats, and no store needs a migration. The catalogue grows by 10 bytes, and by 8 for each index.

Each entry has a list of attributes, for later properties such as a partial index's condition. An unknown one is refused, since ignoring a condition would let a server hide rows.

An index that is not ready is left out of writes, bulk loads and the planner. For one that is being built, that is the state of a build which has not copied
a row yet. A true proof from its empty trie would show that the table is empty, so the verifier refuses it by its state.

## What an independent review found

- The verifier counted the order of an unready index among those in which an honest server cuts an answer. That could hide no row, but a liar's cursor would have left the other servers a costly scan. Only ready indexes count now.
- A field for dropping the history of the quotas was the same in both versions, so its other path could never run. It was removed.
- The leader's limit on work had no test, and the default size of a block is too small to reach it. A test now fills the largest block with the smallest transactions.
- Every change of one byte in a trailer is refused, or gives another index state. The metadata's replacement was cut at each write, with three kinds of fault and 32 choices of the sectors that survive.

Four real servers and a mirror of the release were stopped under writes, once by `SIGTERM` and once by `SIGKILL`, and started again with this change. No confirmed write was lost.
`cluster check`, `cluster join`, a saved answer, a state sync and a new mirror all worked, and so did one server that went back to the release.
The release refused a server's folder, a mirror's folder and a client's home of rules 2, and changed no file in them.
