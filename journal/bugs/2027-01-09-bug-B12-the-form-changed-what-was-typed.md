---
state: fixed
---

# B12: The form changed or guessed what was typed

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** A deleted fund was replaced by another. "1,000,00" was read as 1,000.00, and "-5" and "0712345678" as payees' numbers. An abandoned draft came back unannounced.

**Cause.** A browser selects the first option when the chosen one is removed. The parsers took a comma in two roles, and any integer as a party.

**Fix.** A deleted fund stays in the open form, and the review refuses it. An amount cannot use commas for both thousands and decimals.
A party's number cannot begin with a zero or a minus, unless the charity has named that payee. A resumed form says so, and can be emptied.

**Test.** The last three tests of `js/app/test/entry-form.test.ts`.

**Cost.** A number that is printed with leading zeros must be typed without them.
