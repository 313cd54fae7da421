---
area: governance
summary: Scopes have a table of their own, and a barred key cannot spend its member's quota
---

# Keys with a scope

In an independent review, a new staff key deleted all 484 entries of a fund in one statement. Any staff key could also use up its member's quota.

## Where a scope is stored

`troth_keys` is among the tables of rules 1, so it cannot gain columns. Scopes are rows of a new table, `troth_key_scopes`, which the closing block adds.
A scope is set by a statement of its own, and `GRANT KEY` with a scope sends both statements in one transaction. That left the encoding of a grant alone, and gave
`ALTER KEY` for keys that were granted under rules 1.

The first design had `ALTER KEY` replace the whole scope. Extending an expiry would then have lifted the key's privileges in silence, so it changes only the clauses that it names.

## Who pays for a rejection

A proven rejection needs a receipt, and a receipt costs storage. We weighed three ways to treat a key that has expired or used up its share.

| Option | Outcome |
|---|---|
| Give it no receipt | Its holder gets no proof, only a timeout |
| Charge the member's quota | The key can still drain the quota, by 512 KiB for each rejected transaction |
| Charge the member's account for rejections, and give no receipt once that is empty | Chosen. In the test, a key with a share of 100 kB sent 5.9 MB, and the member's quota lost under 130 kB |

What is ordered without a receipt must be someone's fault. If it were always the leader's, a member could empty that account, let a key expire with full mempools, and so frame honest leaders.
If it were always the member's, a faulty leader with an expired key could drain the quota. So the member pays for 128 blocks after the key was last usable, as it does after a revocation.

## What an independent review found

- A revocation removed the key's row. For 128 blocks a faulty leader could then charge the member for a key that had long expired: 5.8 MB in the test. The row now stays.
- Usage was always recorded at position 0. After an `ALTER KEY` later in the same block, a version ended before it began, and another could be overwritten in the history. The block's own version is now amended.

## Cost

A member's own key needs no further look-up in execution. A staff key needs one in each block. A key with a share also rewrites its row once in each block in which it writes, and pays for that.
None of this was timed.
