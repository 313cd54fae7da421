---
state: open
---

# SK2, PL4, PL5: what three fixes cost

**Found by** independent reviews of the fixes to cross-checks and to plans. They have no test in the project, and no fix has been designed.

| Id | How it shows | The cause |
|---|---|---|
| SK2 | Beside one paused server and no publisher, a new client with a timeout of 1 or 2 s fails every request. | Since ED5, a cross-check gives each address its whole 2 s. |
| PL4 | A transaction that has read about 100 columns by name aborts as `reads_too_old` beside a large unrelated proposal. Each name also costs about 16 bytes of quota beyond its length. | Since RE1, a transaction carries the names that it has read. |
| PL5 | A client of 0.3.0 gets 42601 for a view whose text has `E'\uXXXX'`. | That escape came with the fix of RF4. |
