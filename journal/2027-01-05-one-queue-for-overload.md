# One queue for overload

An overloaded server used to refuse late queries, and had about ten mechanisms to keep those refusals from filling it.
It now refuses none, and serves the newest work first, with equal shares for addresses. [docs/overload.md](../docs/overload.md) has the rules.
