---
state: fixed
---

# DB8: The app hid deleted and renumbered entries

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** Without closed books, a deleted fund's page listed no deleted entry. An entry that was moved under a new id got the all-clear. A gift whose reversal lacked its donor was tagged, and still counted in the total.

**Cause.** The page showed revisions only for a fund that exists. Versions were paired by id alone. Totals and saved files looked for reversals only under the donor's number.

**Fix.** Revisions are shown whether or not the fund exists. A page lists the entry that was deleted by the transaction that recorded one of its own, and so does the new entry's page. A donor's total and files find the reversals of that donor's gifts by the rule that the tag uses.

**Test.** The first three tests of `js/app/test/open-books.test.ts`.

**Cost, and what is left.** History cannot tell a new id from a deletion and an insertion, so the page says only what is proven. Without closed books, once any donation has been reversed, a donor's page reads up to 512 gifts. Requiring the same donor would have been simpler, but would have counted a gift that was taken back.
