---
state: partly fixed
---

# KN6: An import with references could double another computer's lines

**Found by** a review of the project's documents.

**How it showed.** After three overtaken plans an import drops its guard, and only a statement then compared again.

**Cause.** Files with keys or references had no last check.

**Fix.** They count the equal rows that were written meanwhile, and exit with 1 if there are too many.

**Test.** `a_file_with_references_reports_what_another_home_has_doubled_too` in `crates/troth/tests/troth/import_replacements.rs`.

**Cost, and what is left.** The rows are reported and not removed. A line whose reference has changed still looks like a further equal gift, and is stored with a note.
