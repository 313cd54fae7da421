---
area: consensus
summary: One task executes every block; the block log is the write-ahead log; slow blocks shrink
---

# States before they are final: one executor, and the log as the write-ahead log

**Superseded** by [ordering first](2027-01-05-order-first.md): only final blocks are executed, and blocks are not sized by time. The block log is still the write-ahead log.

**Decision.** One task executes every block, a job at a time, and keeps the state after each until its branch is final or
abandoned. Final states are saved every 3 s, and only then are their blocks acknowledged to the log.

## The problem

A header commits to the state after its block, so a server executes a block before it knows whether the block will be
final ([engine.md](engine.md)). The engine asks about blocks from many tasks, drops a question at any moment, asks
about a child before or after it delivers the parent, and after a restart asks about blocks whose ancestors' states are
gone.

## The options

Only the last was built.

| Option | Against |
|---|---|
| The engine's own `Stateful` wrapper | It is alpha and made for the engine's database. Our tries would have to imitate that |
| Execute inside each question, with a shared map of states | A dropped question wastes its work or leaves it running, and two that need one block execute it twice unless they share a lock |
| **One task with a queue** | A final block can wait behind the execution of the next before it is served |

Blocks depend on their parents, so little could have run side by side anyway. The task has a thread of its own, and in
the deterministic runtime it is an ordinary task.

## How it works

- **A missing parent.** If it is not final, the executor asks for it and executes the branch. If it is final, the
  executor waits for the log to deliver it. Otherwise a server back from a day's absence would pull the whole day into
  memory to judge one block.
- **Saving.** A crash costs at most 64 blocks executed again. A save starts early at 128 MiB of changed pages, and
  execution waits at 256 MiB.
- **Answering after a start.** *Wrong guess:* that applying a block dated after the start shows that a server has caught
  up. In the first run of 12 processes, a server that connected 2 s late began to answer at height 1, with the others at
  height 8. It must now also have applied the newest block that it knows to be final.

With 12 servers on one machine and 2,000 writes a second, three killed for 8 s answered again 1.7 s after their restart,
and all 12 killed at once answered after 2.0 s. None of 79,795 writes failed. One run.

## Blocks that are too slow

The first of these two signals has since been [replaced](previews.md#the-size-of-a-block).

The engine's timeouts are fixed, and every leader faces the same backlog. A server halves its own limit on a block's
bytes after any execution that took over half the leader's timeout, and raises it by an eighth after any other. It
halves it again for each round beyond f + 2 since the last final block, since dead leaders fail rounds at any size.

We offered 6,000 writes a second for 25 s to 12 servers that shared 2 cores with other work. One run each:

| | Height reached | Rows a second | Age of an answer's header, p50 |
|---|--:|--:|--:|
| Always 2 MiB | 13 | 960 | 4.7 s |
| Shrinking | 29 | 1,003 | 2.1 s |

We expected full blocks to halt the chain. They only slowed it, so shrinking bought fresher answers and no more rows.
Either way the first block of the overload was a full one, and the chain stood still for 7 s or more.
