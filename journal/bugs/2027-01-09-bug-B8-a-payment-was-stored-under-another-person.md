---
state: fixed
---

# B8: A payment was stored for good under another person

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** After a payment to "Lê Văn Hùng", one to "Lê Văn Hưng" got the first payee's number. A refused payment's spelling also replaced a later one.

**Cause.** The form compared names with the search's `fold()`, which drops every accent and vowel sign, and it counted the names in refused entries.

**Fix.** A name means a known payee only if it differs by no more than case, spacing or Unicode form. The review offers near matches, and takes none unasked.
A refused entry's name counts only if it is typed exactly, so that sending that entry again makes no second payee.
The same mistake had another form: a payee called "1922" was taken for the payee with that number. Names now come first.

**Test.** The first three tests of `js/app/test/entry-form.test.ts`.

**Cost.** Staff who leave out a known payee's accents need one more tap.
