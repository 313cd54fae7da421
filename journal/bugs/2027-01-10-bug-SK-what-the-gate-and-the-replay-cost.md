---
state: open
---

# SK2, SK5, SK6: what the cross-check, the replay and the gate cost

**Found by** an independent review of the fixes to overload, on real processes. They have no test, since they depend on timing or on heavy load.

| Id | How it shows | The cause | A fix to try |
|---|---|---|---|
| SK2 | Beside one paused server and no publisher, a new client with a timeout of 1 or 2 s fails every request. | Since ED5, a cross-check gives each address its whole 2 s. | None has been designed. |
| SK5 | A mirror missed 300 blocks and replayed most, and then all validators stopped. It refused `--last-known`, which 0.3.0 answers. A restart does not help. | Since ST1, a long replay frees the last certified state, however little that pins. | Free it only if it pins much memory. |
| SK6 | One address with 6,000 busy connections had up to 86% of the others refused for a second, and 7% over 30 s. | The gate counts a handshake that waits behind its own address's queries. | Leave out arrivals whose source is over its share. |
