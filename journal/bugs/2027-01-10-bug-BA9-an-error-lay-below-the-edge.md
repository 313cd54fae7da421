---
state: fixed
---

# BA9: An error lay below the edge

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** On a small screen, Review seemed dead.

**Cause.** Nothing scrolled to a form's error.

**Fix.** Every action's error is brought into sight.

**Test.** "on a small screen, the reason why Review does not go on is brought into sight" in `js/app/test/second-thoughts.test.ts`.

**Cost, and what is left.** None.
