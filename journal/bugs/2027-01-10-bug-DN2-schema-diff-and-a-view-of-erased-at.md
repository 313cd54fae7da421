---
state: fixed
---

# DN2: `schema diff` failed beside a view of `erased_at`

**Found by** an independent test of the new comparison of views, before its release.

**How it showed.** Once a proposal had erased a value of `m`, `schema diff` of the unchanged file failed if a view read `erased_at(m)`. It also failed if the file had `SET ERASABLE` after that view.

**Cause.** The file's view is bound to the network's table up to the last column that it saw. The marks come after that column, so the view could not be planned.

**Fix.** A view now sees the marks that its columns gain after it is declared, as in [WR12](2027-01-10-bug-WR12-an-erasure-broke-a-view.md).

**What failed.** Extending the comparison's binding over the hidden columns also passed the test. It missed marks beyond a later visible column, and the fix of WR12 made it needless.

**Tests.** `a_view_may_read_marks_that_its_file_declares_after_it` in `proxy::schema_diff`.

**Cost.** None.
