---
area: project
summary: The documents are a manual by reader and topic, their history is in the journal, and their links are checked
---

# The documents are a manual, and their history is in the journal

**The problem.** An independent review found that the documents told the project's history. The README took 24 KB, about half of it limits and bugs by id. The page on performance had six tables for one benchmark, each under commit hashes.
The guarantees took 47 KB, and mixed promises with mechanisms and tests. The words "Byzantine" and "latency" appeared nowhere. The only safety arguments for double-sign protection were in the entries of two bugs, in the order in which they were fixed.

**What changed.**

| What | Where it is now |
|---|---|
| The index of bugs, their entries, and the README's list of known issues | [bugs/](bugs/README.md), unchanged but for links. [docs/limits.md](../docs/limits.md) restates the open ones by topic |
| Every past run | [One entry](2027-01-08-measurements-up-to-the-first-release.md). [docs/performance.md](../docs/performance.md) keeps the latest of each kind |
| The numbered promises | [promise-check/PROMISES.md](../promise-check/PROMISES.md), beside the checker that prints their numbers |
| The mechanisms in the guarantees, and the arguments of K2, K3, K4 and K9 | [docs/consensus.md](../docs/consensus.md), each in its final form |
| The costs of attacks, and the tables of tests | [docs/threat-model.md](../docs/threat-model.md) |

**Choices.**

- The latency on one machine comes from `43beb5e`. The runs of `22e797d` are later, but their host was disturbed: their p99 was 33.3 to 36.5 ms, against 25.8 to 26.6 ms.
- `halts.md`, `restoring.md`, `quotas.md` and `protocol.md` keep their names, because log messages and tests cite them.
- The division of memory stays in `storage.md`. An operator needs only the least memory and the sizing, which `deploying.md` gives.
- A comment beside a switch still names the journal entry that decided its default. A comment that needs a safety argument now cites the manual.
- `./check` runs lychee offline, in place of a script of our own, which would have had to repeat GitHub's rules for anchors. It cannot check a path in a code comment.
