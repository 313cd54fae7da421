---
state: open
---

# G85: one staff key uses up the receipts of others

**Found by** the scenario `key-scopes`, once its first workload was restored.

**How it showed.** On seed 551470, a key went on writing beyond its share. 592 writes of that member's spent or expired keys then ended as `unknown`, with no faulty server in the way. They stayed outstanding, and two homes grew to 4 MB. That breaks promises 10 and 20. Nothing was lost or wrong.

**Cause.** All of a member's keys share one account that pays for the receipts of rejections, and servers refuse such writes once it is empty.

**Fix.** None was tried. An account for each key would change the rules, and the spent key itself must be refused in the end.

**Test.** The scenario `key-scopes-unbounded` has that workload, and is expected to fail in just that way. `./check` runs no scenario.

**Cost.** None.
