---
area: clients
summary: One server at a time and another when it is late; a floor on disk; answers shown whole or not at all
---

# The client: whom to ask, what to accept, and when to show it

The verifier says whether one reply is true. The client has to turn that into Troth's promises: nothing older than
what it has seen, and an answer as long as one honest server is reachable. The same code must run in a terminal, in a
browser, and thousands of times over in a load generator. So its core is a state machine that does no I/O
(`crates/client`), and its tests script twelve servers with real signatures and a simulated clock.

The options below were weighed by argument, not by trial, unless a number is given.

## A late server
| Option | Why not |
|---|---|
| Give each server a short timeout, then move on | On a slow link every server looks dead. A 1 MB page takes 5 s at 1.6 Mbit/s (*computed*) |
| Give each a long one | Three silent servers use up the whole wait |
| Ask four at once | Four times the load, always |
| **Keep waiting, and ask another as well** | Chosen |

Another is asked after 500 ms for a query and 2 s for a write, or sooner if the timeout would not otherwise give every
server a turn. Every server is asked once before any is asked twice. These fixed waits missed the targets, and
[choice.md](choice.md) replaced them.

## Which server
A phone draws one at random and stays while it serves well. Drawing for each request would spread one phone's load, but
costs a handshake each time and meets servers that are a block behind the phone. A server that failed is asked last for
10 s, and one that lied for 10 minutes. [choice.md](choice.md) adds speed and memory to this.

Staying has a hole. A server can send true pages of one row each, until the client's budget refuses the query though
honest servers are at hand. Our first mend was to leave a server whose page was small. That was a wrong guess: a page can
be padded with seals that nobody needs. Now every page after a cut goes to a server drawn anew, and small pages are
avoided as well. Liars can still waste their share of the pages.

## The floor
- Only a reply that is wholly verified raises it. If a good header were enough, a liar could send the newest one with a bad
  proof, and shut out every honest server that is one block behind.
- It is judged when the reply arrives, not when the request left. An overtaken request is asked again, and blames nobody.
- It is on disk before the answer is handed over: 834 bytes for twelve servers (*measured*), written beside the old file,
  synced and renamed, at most once a block.
- Two processes may share a home. Locking only the write would let one accept height 7 after the other had shown 8, so the
  lock spans reading the file, judging the reply and writing.
- A damaged file is an error. Treating it as empty would lower the floor without a word.

[current.md](current.md) says how a header's age is judged, and how a slow request gets its turn.

## Certificates
Nine signatures cost about ten times a page's proof, and all replies for 250 ms share a header. So the last 64 heights are
kept, and phones in one process share them. The same table notices a fork at any of those heights. The certificate in a
later reply for a known header is not read, so a saved answer is written with the one that was checked.

## Writes
A transaction is signed once, and the same bytes go to each server until a receipt is proven. Even "bad signature" from
all twelve ends as `unknown`, since a server's word is not an outcome. It lives 60 s and the default timeout is 20 s, so
`expired` is seen only with a longer timeout. ([transactions.md](transactions.md) has since changed that.)

A receipt may be proven under a later header than its own block's. Printing the block's height beside that header's hash
would look like a fork to anyone who compares clients. So `height` and `header` both name the block, and `proven_at` the other.

## Long answers
A later page may fail, and what has been printed cannot be taken back. So rows wait in a temporary file until the answer
is whole. Table libraries hold every row to measure the columns; ours measures rows as they go into the file. Printing
4 million rows in 320 pages took 29 MB of memory as CSV, as JSON and as a table, and 7, 6 and 10 s of CPU (*measured*).

A saved answer holds the SQL and the replies, and no rows: `troth verify` works them out again, so nothing in the file has
to be believed.

## Loading CSV
The `csv` crate cannot say whether an empty field was quoted, which is how PostgreSQL tells `""` from NULL, and it takes a
quote that is never closed as one long last field. We drive its parser, `csv-core`, directly. Founding one server from
4 million rows (326 MB) took 11 to 15 s, 27 to 37 s of CPU and 950 MB, on 32 cores that other work had overloaded
(*measured*). Reading the CSV was under a tenth of that CPU, so it stays on one thread.

## No process left behind
`troth cluster up` cannot catch SIGKILL, and Linux's parent-death signal needs unsafe code. Each server's stdin is a pipe
from its parent instead, and the server stops when the pipe closes.
