---
state: open
---

# G64: a network of 0.1.0 with a nearly full catalogue never upgrades (open)

**How it shows.** The closing block adds the tables of governance to the catalogue. If that would pass 1 MiB, the network stays under rules 1, with all its data, and its validators warn.

**What could be done** (*read*; none was built).

| Option | Why not |
|---|---|
| Let those tables exceed the limit | Rules 2 are released. Their validators would refuse that closing block, and their clients the catalogue |
| A closing block that leads straight to rules 3, with a higher limit there | It is possible, but raises the bound on every client's replies, and needs a second kind of closing block for good |
| Drop a table first | Rules 1 have no change of the schema |

The pause during the upgrade is no nearer a fix. Validators of 0.1.0 cannot decode a closing block, and that program cannot be changed.

**Test.** `simulation: known_issues::the_fullest_catalogue_of_the_first_rules_can_be_upgraded` is expected to fail. The pause has none.
