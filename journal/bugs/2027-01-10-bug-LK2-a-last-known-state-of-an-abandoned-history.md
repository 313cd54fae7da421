---
state: partly fixed
---
# LK2: A last known state of an abandoned history

Under rules 3 only dates tell two histories apart. A second reading found three ways in which a new client could take the abandoned one's header as its floor.

1. The query for the validators' addresses ran beside the ranked request, with no bound on its date. It now has the same bound. That fix has no test, since the client's scripted servers have no table of addresses.
2. After an empty first survey, `find_highest_header` accepts any header. This is open.
3. It forgets a later date that at most f servers have shown, if they then take over about 2 s. This is open, and has an expected failure.

The third is a trade against [LK1](../../docs/known-issues.md), since such a date may be a liar's. The whole cure is to give no last known state from a history that has no name.
