---
area: runs
summary: A network changes beside three validators that forge votes, and one pause misses its target
---

# Changes among validators that really lie

**With three Byzantine validators, no write was lost and no answer was wrong. But replacing three other validators paused writes for 4.3 to 7.4 s, and the target is 5 s.**

The liars of `evolution` are only proxies, and it sets the rules to the version that already runs. It stays as it is, since it checks the limit of 2 s. On seed 877057 its pauses were 1.1, 0.6 and 0.6 s.
`byzantine-evolution` starts from a network of 0.1.0, and so goes from rules 1 to rules 2. That upgrade stops the network, as documented, so some requests fail during it.

| Way to make validators lie | Why it was or was not taken |
|---|---|
| Twins | They sign only a few votes for two blocks in a run, and need new grants in each epoch |
| A switch in the server | The shipped program must not be able to lie |
| **Divert their links, and forge what they send** | One run had 314 second blocks, 6,297 false votes and 6,298 false headers |

These ran on optimised builds, at a load average of 90 to 800. The first was shortly before c834fb9f, and the others on it.

| Seed | Pause when three are replaced | Pauses at `SET RULES` | Promises broken | Traitors named for two votes |
|--:|--:|--:|---|--:|
| 678625 | 5.3 s | 1.4 and 1.2 s | 64 | 3 of 3 |
| 451894 | 4.4 s | 0.8 and 0.4 s | none | 3 of 3 |
| 544890 | 7.4 s | 0.6 and 0.7 s | 64 | 1 of 3 |
| 753057 | 4.3 s | 1.1 and 1.1 s | none | 2 of 3 |

A phone paid about 1,533 bytes for each epoch.

**The long pause is open.** We did not trace it. By reading, each newcomer waits 2 s on a chain that stands still, and each traitor that leads one of the next views can then cost a timeout, since a new epoch has no record of bad leaders.

**The staging is not yet reliable.** The last two runs ended as runs that could not run, because some traitors were named only for their false headers. Their records were judged afterwards. Only one peer in each epoch is sent both votes, which is probably too few.

Five runs of drafts came first. Four found that a client called a new table unknown if fetching the schema took over 5 s, which 98ac12ab fixed. The drafts also started newcomers with the old program, and harmed two honest servers beside the three traitors. One of those runs stalled for 14 s.
