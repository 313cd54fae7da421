---
state: limit
---

# G56: any page of the app's origin can sign with its staff key

**Found by** a review of the documents.

**How it showed.** A page at another path opens the app's IndexedDB, and signs with the key in it.

**Cause.** Browsers separate storage and scripts by origin alone.

**Fix.** None. A passphrase would not do, since such a page can also open the app in a window and read what is typed there.

**Test.** "another page of the app's origin cannot sign with its staff key", in `js/app/test/known-issues.test.ts`, is expected to fail.

**Cost.** None.
