---
state: fixed
---

# ED7: A dismissal ended a fund's notices

**Found by** an independent test of clients across a restart from a backup.

**How it showed.** On a network that had restarted, a fund could no longer be checked once its news was dismissed.

**Cause.** A dismissal deleted the stored history and kept the height, which then counted as one of the first history.

**Fix.** A dismissal keeps the history, and the first history's name is stored too.

**Test.** "news that is dismissed after a visit's end does not end a fund's notices" in `js/app/test/restarted.test.ts`.

**Cost, and what is left.** A fund whose subscription never began before the app closed still has a bare height, since an answer does not name its history.
