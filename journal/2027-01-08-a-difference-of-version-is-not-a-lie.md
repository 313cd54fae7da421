---
area: governance
summary: Separate versions for the wire, peers, homes and the planner; a claim of another version costs a server what a lie does, but accuses nobody
---

# A difference of version is not a lie

## The problem

An independent review upgraded four servers across a change of format. Clients on either side then reported
"servers 0, 1, 2, 3 lied", and nothing showed which release a server ran. Raising the wire's number would not have helped: another
number was `Malformed`, and so a lie. It would also have made every home unreadable, since homes stored the same constant.

## Decisions

**Any first byte but 0 and our own is another version, unless the whole message is text.** The first attempt had no exceptions. It
told whoever posted junk or JSON that the server might need an update, and changed the documented code `malformed` for them.

**The claim costs a server what a lie does, except the accusation.** It is given up on for the request, avoided for as long, and
loses its share of a long answer. As an ordinary failure, the claim would have earned a liar more turns than a false proof does.
The price is that a server which has just been upgraded stays last in a new client's order for a while.

**No count of such claims ends a request early.** Stopping at f + 1 would be sound evidence that some honest server differs, but
in a rolling upgrade the rest can still answer.

**A catalogue is hashed before it is decoded.** If the founding or a certified header commits to bytes that do not decode, the
reader is too old. So `network.json` needs no version field of its own.

**Blocks, anchors and time readings carry the version in an HTTP header.** A leading byte would have broken the released mirrors.
The header is left off queries and writes, where it would add 23 bytes (computed) to replies that already start with the version.

**The peer version is in the handshake's namespace.** A greeting on a new channel would come too late, because the engine blocks
a peer at its first undecodable message. A failed handshake gives no reason, so a stuck validator asks `/v1/status`. A healthy
one asks nothing. Version 1 adds nothing to the namespace, so it still connects to the first release.

**A home's version is at most 31.** Otherwise a file overwritten with text would ask for an update that does not exist.

## Limits

The numbers help only if they are raised. The pinned vectors and the golden files are what notice a change. Clients of the first
release still call a reply of another version a lie, but they get none: a newer server refuses their requests, with advice that they print.

## An independent review

The review built Troth with the wire and peer versions raised to 2, and upgraded four servers of the first release one by one.
The raised build opened the old home and saved answer, and committed the two writes in the old outbox. It read 60,005 rows in
7 pages while three of its four servers were old. A new mirror synced past three old upstreams, and a wiped validator synced too.

It changed three things:

- A status could be 8 MiB, and `serde(flatten)` holds every unknown value in memory, at about 16 times its size (computed).
  Stuck validators now ask their peers for one, so a status is limited to 64 KiB.
- A version text could start with `+` or `-`, as a spreadsheet's formula does. It now starts with a letter or a digit.
- The app stated as a fact that the servers run another version, though liars may be the only ones that failed. It now reports a claim.

A liar cannot use the undecodable catalogue, since the hash is checked against a certified header first. A server that once claimed
another version is only asked last, so it is used as soon as it is the one that can answer.

Two gaps appear once the wire version is raised. A mirror of the first release logs that newer upstreams lied, which no later
release can mend. A server of the first release refuses a newer client as `malformed`, so that client accuses nobody but gives no advice.
