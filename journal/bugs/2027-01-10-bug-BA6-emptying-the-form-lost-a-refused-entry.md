---
state: fixed
---

# BA6: Emptying the form lost a refused entry

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** Edit on a refused entry, and then "Empty the form", left no trace of it.

**Cause.** Only the card of an unfinished entry kept what it threw away.

**Fix.** Both ways of throwing a draft away share one Undo.

**Test.** "emptying the form of a refused entry can be undone" in `js/app/test/second-thoughts.test.ts`.

**Cost, and what is left.** The Undo lasts as long as the page. A first version gave the form's hidden wrapper a class with a `display`, which showed the form above its review. Every test passed, and only a screenshot gave it away.
