---
state: fixed
---

# A15: Python took a string for the list of parameters, and deleted another row

**Who found it.** An independent tester of the clients.

**How it showed.** `write(key, "DELETE FROM x WHERE id = $1", ("12"))` lacks a comma, and deleted row 1. A dict gave its keys as the values.

**Cause.** The generated code takes anything that has a length and items. And a value that the statement does not use was ignored, where PostgreSQL refuses it.

**Fix.** Python takes only a sequence that is not text or bytes. The library refuses an unused value, also in Kotlin and Swift. `troth sql --param` still allows one, since a script shares its values.

**Test.** `test_every_value_must_be_used_and_stand_in_a_list`.

**Cost.** A statement with parameters is cut into tokens once more. That was not measured.

**Review.** An independent tester tried 20 kinds of container and placeholder in Python, such as iterators, `$01`, gaps, and `$1` in quotes or a nested comment. Each was read rightly or refused,
and a transaction could not commit after either refusal. Kotlin and Swift were not run.
