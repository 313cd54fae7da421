---
state: partly fixed
---

# KN15: Two payees of one name were merged

**Found by** a review of the known issues.

**How it showed.** A second person with a known payee's name could only be paid as the first. Without closed books, an entry can be reversed twice.

**Cause.** A typed name always meant the payee who had it.

**Fix.** The review lets staff say that they mean another payee of that name. The entry notes whom it does not mean, so signing does not merge them again. The app's reversals already assert that they are the only one.

**Test.** "another person with a known payee's name can be paid as a payee of their own" in `js/app/test/second-thoughts.test.ts`.

**Cost, and what is left.** SQL can still reverse an entry twice without closed books, which the entry's page says. Two people of one name whom two offline phones each add are still one payee.
