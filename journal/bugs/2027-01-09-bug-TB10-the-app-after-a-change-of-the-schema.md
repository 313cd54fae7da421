---
state: fixed
---

# TB10: after a change of the schema, the app showed a wrong sign, or no statement

**Found by** an independent test of the clients.

**How it showed.** After a proposal had added the kind `fee`, a fee was listed as "Payment +300.00", and the balance left it out. After one had added the column `version` to `entries`, every statement failed.

**Cause.** One function took every kind but `payment` for money in, and others took every kind but `donation` for a payment. The app's queries selected `*` beside names of its own, such as `version`.

**Fix.** Another kind is shown by its name and with no sign, and a fund's page gives its total apart from the balance. The app's own columns have the prefix `app:`, which is dropped as the rows arrive.
Saved files keep their headings, unless the table has a column of the same name.

The same test found that Python's `bytearray` raised an error of `ctypes` as a parameter. It is now converted to `bytes`.

**Tests.** `js/app/test/changed-schema.test.ts`, and `test_a_bytearray_is_taken_as_bytes` in Python.

**Cost.** Saving a row's history takes one more query.
