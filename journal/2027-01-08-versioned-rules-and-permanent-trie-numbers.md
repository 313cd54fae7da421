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
