---
area: proofs
summary: The caller sets how much proof a row may take, and a guess at what remains is only shown
---

# A budget of proof

## The problem

A total that no index serves was refused only after 1,233 MiB, and nothing told the user that it would be large. A phone cannot spend that.

## The decision

The limit on proof without a final row already existed for each server's attempt, fixed at 256 MiB. The caller now sets it, and phones default to 8 MiB. In a model of twelve honest servers with pages of 1 MiB, a phone gives up after 52 MiB.
That is f + 1 whole budgets, since f of those attempts may be liars', and one further budget that the other servers split.

| Option | Why it was or was not taken |
|---|---|
| A limit on all the bytes of an answer | Liars could spend it. It would also end an export, whose caller sees its rows and can stop by itself |
| Refuse once f + 1 servers' first pages each predict too much | It would take about 4 MiB, and one of those servers is honest. But an honest guess can be far too high, so it would refuse answers that fit. The guess is shown instead, and the caller may cancel |
| **A budget for each attempt, and a guess that is only shown** | No guess decides anything |

## A fault that a small budget showed

Failed attempts were added up by their bytes, and the rest were cut short once that passed f budgets. A reply may take 8 MiB, so with a budget of 8 MiB three liars counted as five, and could have had an honest answer refused.
Each failed attempt now counts for at most one budget.
