---
area: sql
summary: A new CHECK that depends on the time zone is marked, and takes writes only from sessions in UTC unless it names its zone
---

# A CHECK and the session's time zone

**The problem.** PostgreSQL computes `CHECK (d <= current_date)` in the writer's zone, and validators do so in UTC. A session in Tokyo had today's date rejected each morning, and one in Chicago stored tomorrow's.

| Option | Result |
|---|---|
| A transaction names its zone | Each writer would choose what a shared rule means, and could reopen a closed month. |
| Refuse to declare such a `CHECK` | Ordinary schemas, and the manual's own, would no longer found a network, even where every session is in UTC. |
| Find such `CHECK`s from their conditions | The zone is lost in lowering: `at::date >= '2026-01-01'` becomes a plain bound. Old and new ones also look alike. |
| Mark a new one, and refuse writes from other zones | Chosen. The proxy already refuses all else that depends on such a zone. |

The mark is a second rule of the same name, so `DROP CONSTRAINT` takes both, and validators ignore it. The binder finds it by binding the `CHECK` once more as if for another zone. A time without an offset does not count, since PostgreSQL reads that when the `CHECK` is declared.

The earlier objection was that every JDBC program outside UTC would be shut out of the closed books. So a `CHECK` can now name UTC, and add an offset to it, and the closed books do. Other named zones would put their rules into consensus.
A proposal from a session in another zone had also been read in UTC, and is now refused if that matters.
