---
state: limit
---

# D2: a new column changed a view

**Found by** two independent tests, of the clients and of answers. The second called it V2.

**How it showed.** After `ADD COLUMN`, a view's proven total went from 350 to NULL, also as of a past height. Other views could no longer be read.

**Cause.** A view is text, and was bound by today's tables.

**The fix.** A view sees only the columns that its tables had at the founding, since no proposal can declare one. A client knows those from its `network.json`, and `Catalogue::succeeding` hands them on. So running networks are mended without new rules. If a schema file adds a column after a view, a comment at the end of the view's text records the width.

**Tests.** `troth: meaning::a_new_column_changes_no_view`.

**Cost.** Some views give other scans, so the planner's version is 4. An older file is read with the right meaning: it gives the right rows if its proofs cover them, and otherwise says why it is refused. A schema file with such a later column gives another catalogue than before.

**Other options.** Refusing the proposal would not mend a network that has passed one, and would refuse ordinary changes. A field in the catalogue would need new rules.

**What is left.** If an earlier release founded the network from a file that adds a column after a view, nothing records the order, and the view sees that column as it always did.
Those releases gave the same catalogue for both orders, and so the same network. A client has nothing else to go by, and hiding the column would break the views that were declared after it.
`answers: known_issues::a_view_of_an_earlier_release` is expected to fail.
