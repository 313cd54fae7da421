---
state: open
---

# G35: a missing link that needs two relays stops the chain (open)

**How it shows.** Of five validators one is dead, and the others' links form a line. No write commits. With the line closed to a ring, writes do.

**The attempt.** In a prototype each validator also passed on whose messages its neighbours want, and a relay handed an envelope to a second relay. The line then committed a write. We did not keep it, for three reasons (*read*):

- A notice grows with the square of the validators, and earlier releases cannot decode it. They would lose the relays that they have, in the middle of an upgrade.
- A relay passes on only what comes from its origin, which is what ties each lane to one sender. A second relay cannot check that without verifying every envelope, and the recipient would distrust an honest relay for a liar's forgery.
- The f + 1 relays of a message include an honest one. Paths of two relays would also have to be disjoint, which unsigned notices cannot show.

The limit of 1 MiB a second was not touched. It keeps a liar from [filling the links between honest validators](../2027-01-08-route-around-missing-links.md), and has no expected failure.

**Test.** `simulation: known_issues::a_quorum_whose_members_need_two_relays_commits_a_write` is expected to fail.
