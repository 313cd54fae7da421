---
area: clients
summary: Leaders date no block on a whole second, and the warrant of an older such block is given as one microsecond later
---

# A warrant's time is never a whole second

**The problem.** `AS OF` a whole second means its end, so that a receipt's time includes its write. One warrant in a thousand is dated on a whole second, and as a typed parameter it then included later blocks.

| Option | Result |
|---|---|
| Leaders never date a block on a whole second | A Byzantine leader still can, and so can a validator that has not been upgraded. Old blocks stay as they are. |
| Such a block is invalid under rules 4 | That binds liars, but helps neither old blocks nor networks under rules 3, and it changes consensus and restart blocks. |
| A typed whole second means its first millisecond | `AS OF` a receipt's time would miss that write 999 times in 1,000. |
| The SDKs add a microsecond to such a warrant's time | Chosen. `AS OF` rounds it down to that millisecond. It holds for every block under every version of the rules, whoever led. |

In JavaScript the time is then a `PreciseDate`, whose `getTime()` is unchanged. A program that copies it into a plain `Date` loses the microsecond. The value of `now()` in a query is not a warrant's time, and is unchanged.

**An independent review** found that this loses the microsecond in ordinary code: `new Date(warrant.time)`, `structuredClone`, or a time that is kept as JSON or as milliseconds and read back.
So the first option is now built too. A leader moves a date that falls on a whole second to the next millisecond, which every release accepts, and no validator insists on it.
The added microsecond remains for old blocks and those of faulty leaders. It is below the millisecond in which blocks are dated, so it never reorders two times.
