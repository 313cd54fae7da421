---
state: fixed
---

# Q18: the proxy misread two types of parameter

**Who found it.** An independent tester of the clients, by comparing with PostgreSQL 15.

**How it showed.** After `PREPARE p (timestamp(0) with time zone)`, the value `12:00+05` was stored as 12:00 UTC. And a parameter of an enumeration was compared as text wherever it met no column,
so `DELETE ... WHERE $1 < $2` deleted the wrong rows.

**Cause.** A type's name was cut at its first bracket. A prepared statement kept only its parameters' OIDs, and clients are told that a label is text.

**Fix.** The words after a length count. A statement keeps the types with which it was described, and runs with those. A declared enumeration has its own OID.

**Test.** `proxy::a_parameter_keeps_its_time_zone_and_the_order_of_its_labels`.

**Cost.** The proxy's own interpreter refuses a parameter that is declared as a label. A statement can declare at most 1,024 of those.

**Review.** An independent tester compared about 880 prepared statements with PostgreSQL 15, with labels, lists and the spellings of types. One gave another answer: a parameter that was declared as an enumeration named `"Date"`
was compared as a date, since the quoted name lost its capital. That is fixed, and the test is `proxy::an_enumeration_is_not_taken_for_a_type_whose_name_differs_only_in_case`.
There is one more cost. If Troth's SQL refuses a statement with a parameter that is declared as a label, the message may blame that parameter.
