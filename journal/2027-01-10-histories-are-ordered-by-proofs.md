---
area: consensus
summary: A restart header outranks every header of the history that it gave up, and dates decide only where no proof can
---

# Histories are ordered by their proofs

**The problem.** Three guards asked which of two histories is the later, and went by dates (CH1, CH2 and CH3). A history's dates can be wrong, or ahead on purpose, and escaping them is one reason for a restart.

| Option | Result |
|---|---|
| Compare dates, but add `clock_ahead_s` to local clocks | It mends CH2 under right clocks. Witnesses do not know the setting, and it does nothing for dates that were wrong. |
| A restart wins if it is dated after the validator's newest block | It mends CH1, but not a rollback to a history whose dates were ahead. |
| Number the restarts | Two restarts from one backup know nothing of each other, and would take the same number. |
| A restart wins over any chain that has not restarted since the two parted | Chosen. |

**Why it is safe.** A veto only delays votes. A restart header is signed by a quorum, so an honest validator has acted on its operator's word, and the history before it was given up. For an earlier epoch's header, over f of today's validators must be among the signers, so retired keys can halt nothing.

**Why it halts no sound chain.** A validator that is merely behind executes the naming block that its peers show, and that ends the veto. In a second restart from the same backup, the operator's word overrules the first one's header, and the saved date of the restart gives it up. Afterwards both chains have restarted. The first header then counts only if it is dated after the validator's newest block and before its start, which a chain that has run past that date rules out.

**Where dates remain.** They order two restarts from one backup, and all histories under rules 3. `given_up::is_given_up` also still goes by them, so a server that is left in a first history with future dates must be prepared as docs/backups.md says.
