---
area: app
summary: Each charity names its own payees, for good. Going back scrolls at once, and waits for no answer
---

# Names in the app, and going back

An independent review found that charities, payees, categories and countries were bare numbers in the app, and that going back lost the place in a list.

## Names

A name is part of the books. A charity that renames payee 900 from a casino to a clinic rewrites every past payment to it, and touches no entry.

| Option | Verdict |
|---|---|
| A payee's name in each entry | Not built: it adds up to 100 bytes to each payment and its proofs, and existing entries could never get one |
| A foreign key from `entries.party` | Not built: donors share that column, and every existing writer would break |
| One list of payees or categories for all charities | Not built: whoever names a number first would name it in the others' books |
| **Append-only tables in which each charity names its own** | Chosen |

Append-only is not enough, since a charity can pay a number now and name it a year later. So the app compares the name's `_since` with the entry's, and marks a later name.
The members can drop the rule too, so the app reads every version of a name, and shows the one that held when the entry was written.

Countries need no table, since `Intl.Locale` maps a numeric code of ISO 3166-1 to its region. It also maps withdrawn codes to a successor, which gave Germany three codes, so the app leaves those out.
The benchmark numbers its countries from 0 to 59, and its country 4 is not Afghanistan. So the app names countries only on a network that has the tables of names.

We first meant to learn whether those tables exist by asking for them. On an unknown table the client fetches the catalogue again, which would cost older networks a round trip on every page.
The TypeScript SDK now has `hasTable`, which reads the catalogue that the last answer proved.

The default schema has thereby changed under the same version of the rules. `cluster check` and `cluster join` accept 0.2.0's default by its hash, and say so. A party that insists on names gives the files with `--schema`.

## Going back

The first attempt (6145ccee, taken back in ffd7f27f) scrolled once, when a stamp turned green. On a busy machine its test sometimes failed.
We did not reproduce that, but two late effects could each undo it: the old page's stamp could use up the one scroll, and the new page scrolled to the top in an effect of its own.

Now no scroll waits for anything. As a view is drawn, the page is stretched to its old position and scrolled there, before it is painted, and the rows fill it as they are proven.
Scroll anchoring is off for that visit. The price is that a donor sees only the stamp until the rows have come, and that entries which were added meanwhile move the others down.

## A shared link

A link with a filter opened with its answer below the balance and the chart. Scrolling to it would have hidden the list of revisions, which must be on the first screen.
So a page that is entered with a filter puts the statement straight after that list.
