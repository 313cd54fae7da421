# Hedging in an overload

## The problem

A new phone must be ready to ask three servers, since one in 22 draws two bad ones ([choice.md](choice.md)). It cannot tell
those from an overload. With every server late, each first query was therefore proven three times.

## What was tried

Four servers shared one core, which answers about 6,000 queries a second. The load was 50,000 phones, all new at the start.
Figures are verified answers a second, in three runs each on a noisy machine (*measured*).

| Design | 10,000 offered, seconds 15 to 30 | 8,000 offered, seconds 50 to 65 | Writes, p99 |
|---|---|---|---|
| Servers queue everything | 3,907; 3,926; 4,674 | | 8 to 10 s |
| Servers refuse; phones never hedge (the yardstick) | 4,747; 5,976; 6,378 | 5,410; 5,824; 6,369 | 0.6 to 0.7 s |
| **Servers refuse, spare calls first; a phone that meets an overload stops hedging** | 4,336; 4,602; 4,613 | 5,893; 6,472; 6,700 | 0.6 to 0.7 s |

**A wrong guess:** that refusing spare calls would be enough. It gave 4,400 to 4,800 against the yardstick's 6,500 to 6,600
(seconds 4 to 14). A refusal is not free: most of its cost is the kernel's. So phones must also stop making them.

## The rules

- A server times each connection from being ready to being served. With 8 or more waiting it refuses a spare call that waited over
  10 ms, and once that has lasted 500 ms ([why](serving.md)), a query that waited over 50. A timer that measures its own lateness was not used, because the runtime has
  several queues and the timer would see only one.
- A phone marks each call that it makes only because another is late or busy. If such a call is refused, the server is still
  owed its turn, so one honest server remains enough.
- A phone that three servers have called busy makes no spare call for five minutes, restarts included.

## What remains

Each phone spends two refusals to learn of an overload. While nearly all are learning, as in the first column, that costs up to a
quarter of the answers. Servers could sign that they are busy, so that one refusal proved it of many. That is not built.

**Late writes still deepen an overload.** The rules above were measured on queries, and before the grace of 500 ms. A write whose
receipt is late goes on to one server after another, though no server can help while the chain itself is slow. On 12 machines, writes
made 1.06 to 1.3 calls each while blocks kept pace, and 9 to 32 once they fell behind (*measured*; those counts include calls that found
no socket, and phones then also retried sooner). The five minutes without spare calls do not stop this, since those calls are owed.
A mend must still get a write past servers that swallow it. See [peak.md](peak.md).
