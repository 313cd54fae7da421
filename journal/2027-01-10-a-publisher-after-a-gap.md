---
area: clients
summary: After a gap a publisher still needs every address or its operator; taking another publisher's word was built and withdrawn, since it passes trust on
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
| Ask the other publishers to attest a random root | Built in the commit "Let a publisher take another's word after a gap", and withdrawn |

An attestation says that the epoch had not ended at some moment after the root was drawn. The publisher has read the notice before that, so a committee in office proved it, which is all that an unbroken chain of its own would show.
Two publishers cannot keep each other going without servers, since each lease still comes from a quorum's fresh proof of the notice.

The price is that trust spreads: a client that names only one publisher now also relies on those in that publisher's file. We first accepted it, because a network hands out one list.

## An independent review
The promise is that retired keys deceive a client only with the help of a publisher that its *own* file names. The change broke that promise.

1. The victim's file names only A. It was installed before B was added, or its owner has struck B out. A's file names both.
2. The attacker holds B's key and a quorum of retired keys. He keeps the honest addresses from A until A's lease has run out, so he makes the gap himself.
3. B attests the retired epoch, and A begins again. This is the first case of the change's own test: nine addresses and one signature suffice.
4. A attests to the victim, which skips the cross-check that would have stopped the attack.

So the lists do differ, and striking out a publisher would protect nobody. Nor would it end there: A's lease then renews itself from the retired quorum, even after B has been removed from A's file.

A could date its file on B's word and withhold its own signature, since that file names B. But a restart resumes from the file's date, and the date is copied to other files, so the file would have to record whose word it rests on.
That gains little, since servers pass on B's own attestation for as long as B runs. We kept the rule that every address must answer.

## What has no cure
If all publishers have had a gap, as after a long halt, a publisher sees the same messages in two worlds. In one, a server is dead. In the other, the committee has retired, its keys answer at the other addresses, and the honest one is blocked.
Any rule that goes on in the first is deceived in the second. So it takes a word from outside, which is `--vouch`.
