---
area: clients
summary: After a gap a publisher takes another publisher's attestation; if all have had one, nothing but an operator can tell a dead server from a blocked one
---
# A publisher after a gap

## The problem
A publisher that was down for longer than the notice needed every address to answer. With one server dead, it stayed silent until an operator gave `--vouch`.

## The options
| Option | Verdict |
|---|---|
| All addresses but one, or but f | Unsafe. An attacker with retired keys at the others blocks the honest address from the publisher alone, and deceives clients that nobody has blocked. Their own cross-check would have stopped him |
| Wait until the address has been dead for long | Unsafe. He blocks it for as long |
| Ask the other servers whether it is dead | Unsafe. They are the keys in doubt |
| Take the word of a validator on the same machine | Unsafe. It can be cut off with the publisher, and is then as old |
| Store the lease across restarts | The file already does that. A gap is a time in which the committee could have retired |
| **Ask the other publishers to attest a random root** | Built |

An attestation says that the epoch had not ended at some moment after the root was drawn. The publisher has read the notice before that, so a committee in office proved it, which is all that an unbroken chain of its own would show.
Two publishers cannot keep each other going without servers, since each lease still comes from a quorum's fresh proof of the notice.

The price is that trust spreads: a client that names only one publisher now also relies on those in that publisher's file. We accept it because a network hands out one list.

## What has no cure
If all publishers have had a gap, as after a long halt, a publisher sees the same messages in two worlds. In one, a server is dead. In the other, the committee has retired, its keys answer at the other addresses, and the honest one is blocked.
Any rule that goes on in the first is deceived in the second. So it takes a word from outside, but now only one `--vouch` for all publishers.
