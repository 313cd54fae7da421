---
state: fixed
---

# BA8: A halt had a local time and a false reason

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** The last known state was dated by the phone's time of day, beside entries in UTC. Saving said that no server had answered in time.

**Cause.** The stamp shortened today's dates, and saving did not tell a halt from a timeout.

**Fix.** The stamp gives the whole moment in UTC. After a timeout, saving asks for the last known state, and names the halt if there is one.

**Test.** "a new phone shows the last known ledger with its time, and the current one once there is one" in `js/app/test/halt.test.ts`.

**Cost, and what is left.** One more query after a save has timed out.
