---
area: sql
summary: A new CHECK that depends on the writer's time zone is refused when it is declared, and no write is
---

# A CHECK and the session's time zone

**The problem.** PostgreSQL computes `CHECK (d <= current_date)` in the writer's zone, and validators do so in UTC. A session in Tokyo had today's date rejected each morning, and one in Chicago stored tomorrow's.

| Option | Result |
|---|---|
| A transaction names its zone | Each writer would choose what a shared rule means, and could reopen a closed month. |
| Find such `CHECK`s from their conditions | The zone is lost in lowering: `at::date >= '2026-01-01'` becomes a plain bound. Old and new ones also look alike. |
| Mark a new one in the catalogue, and refuse writes from other zones | Built first, in the commit "Give all letters a case, keep text out of receipts, and mark zoned CHECKs". See below. |
| Refuse to declare such a `CHECK` | Chosen. |

**An independent review** replaced the mark. Under it a schema passed every test in UTC, and then refused each `INSERT` and `UPDATE` of a JDBC program in Berlin, even of an unrelated column.
The writer who met the error could not mend the schema without a vote. The mark also added a stored tag for ever. Now the error comes once, to whoever writes the `CHECK`, with the spelling to use.
PostgreSQL refuses the same expressions in an index or a generated column, so its users have met the rule. The cost is that a schema file with `current_date` in a `CHECK` needs an edit before it founds a network under rules 4.

A `CHECK` can name UTC and add an offset to it, and the closed books do. Other named zones would put their rules into consensus. These spellings give the same conditions as the old ones, so proposals are held to the rule under all versions of the rules.
`day(at)` and its like are accepted, since they are Troth's own, mean UTC, and are how `\d` shows a constraint. A time without an offset is read when the `CHECK` is declared, as in PostgreSQL, so it is refused only in a proposal from a session outside UTC.

Constraints that exist keep their meaning, and go by UTC in every session.
