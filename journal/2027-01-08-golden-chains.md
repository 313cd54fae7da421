---
area: testing
summary: Chains that the release recorded are replayed by every check; which mutations they catch
---

# Golden chains freeze how the release executes blocks

## The problem

Commit ca92e14 saves no state when it stops, so its successor executes the last blocks again. An independent review raised
only the limit on work, and that replay committed a transaction which its client had seen rejected. The prices, the choice
of an index and the trie's forecasts all decide whether a transaction fits, so any work on speed could fork a chain unnoticed.

## The decision

Six chains were recorded by ca92e14's own source, and every check replays them. They have 3,312 blocks and 30M work units, and take 1.8 MB.
To record them, the recorder was copied into a checkout of ca92e14, with `StateBuilder` changed back to its old name `Genesis`
and `zstd` added as a development dependency. That release build and a debug build of the restructured code wrote identical files.

| Choice | Reason |
|---|---|
| The files hold the transactions and the catalogue as bytes, and not a seed | A seed would tie the test to the SQL parser and to a random number generator, and both may change. |
| Signatures are zeros | Execution does not check them, and ids do not include them. Real ones would add 1.7 MB (computed). |
| Work is compared as well as headers | A changed price alters a header only near a limit, but it alters the work of every block that pays it. |
| Work for each transaction comes from executing each prefix of a block | ca92e14 reports work only by member, and this needs no change to it. The replay executes prefixes only after a block has differed. |
| The recorder finds each limit by bisection | One transaction then takes exactly 600,000 units, and its neighbour one more. |

## Mutations

We took 127 numbers from execution, the estimates of indexes and the trie's forecasts, raised and lowered each by one, and replayed the chains.
The first recording missed several real prices, although it looked thorough:

| Missed | Why | Added |
|---|---|---|
| The prices of paths over 64 branches deep | Combs made even a run of 1,500 keys shallow | 600 rows that are too heavy for combs |
| The price of `OWNED BY`, and one step less for a group | Both were lost in rounding | 256 rows whose prices rise by one step each |
| The divisors for summarised columns, constraints and columns | No table was near an edge | Seven tables that straddle the edges |
| The size of a revocation that has its own account | The sizes rose by 33 bytes | A bisection |
| The most nodes that an estimate opens | No estimate followed so long a path | Read sets on the 600 heavy rows |

Now every price in work units and both limits on work fail a test if they move by one in either direction.
These changes still pass:

- Some change no result, such as the size of a batch for the threads, or the factor for paged answers, which execution never reaches.
- Seven thresholds and weights in the estimates and forecasts are caught in one direction only.
- The 8 MiB of changes that may wait in a block is caught when it is doubled, but not when it moves by one byte.
- No chain has a single member, so none shows that replacing a key takes at least two consents.

The chains do not pass through consensus, so they say nothing of which blocks a voter accepts, or of how a block is encoded.
