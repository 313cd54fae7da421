---
state: fixed
---

# E5: valid SQL was refused by an old catalogue

**Found by** an independent test of what lies between a phone and the validators.

**How it showed.** A new home was refused a cast to a new enumeration, `SELECT *` with `ORDER BY 3`, or `now()` on an upgraded network, every time.

**Cause.** Only five kinds of error made the client ask for the catalogue.

**The fix.** Every error in binding does, except the kinds that no change of the schema can cure. So a bad value in a write is still reported at once on a device that is offline. A first version took an unknown function for incurable, and the script showed that `now()` is one under rules 1.

**Tests.** `troth: old_catalogues::a_statement_is_refused_only_by_a_catalogue_that_has_been_proven` and `governance: replanning::what_rules_1_lack_is_not_refused_without_asking_the_network`.

**Cost.** More errors take a round trip.
