---
area: governance
summary: The members record each validator's site on the chain, and the commands warn of a site with more than f validators.
---

# Sites

## The problem

The reference layout had three sites of four. With one site's processes stopped, no write committed until it returned, since four is more than f = 3. Some site of three always holds a third or more, so no layout of three sites avoids that, and no document said so.

## The options

These were weighed by argument, and only the chosen ones were built.

| Choice | Other options, and why not |
|---|---|
| Sites are rows of `troth_sites`. | In `network.json` they would be unproven and soon stale, and the member who approves a newcomer needs today's. |
| The members set them, in the genesis or by a proposal. | A server could announce its own. But a candidate announces only after it is proposed, and could change its word after the members had read the warning. |
| A large site is a warning. | A refusal would stop trials on one machine, and a network that grows from three sites to four one validator at a time. |
| Unnamed validators get a warning too. | Silence would look like a sound layout. |
| Names are compared without their case. | `Leeds` beside `leeds` would hide a site that is too large. |

The advice is not always four sites. It is n / f, rounded up, so six validators need six sites.
A member that signs from a saved file gets no warning, since the file has no committee. Whoever saved it saw one.
