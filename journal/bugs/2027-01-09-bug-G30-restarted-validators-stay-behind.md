---
state: partly fixed
---

# G30: restarted validators stay behind on busy cores

**Found by** an independent test of overload, after a check of the promises had seen it.

**How it showed.** Restarted validators were not current 90 s after an overload.

**Two causes.** G87 is the same bug, and G60 is its first cause.

1. A server let a crowd in at its first header, which is as old as its start. It then made each handshake only to send the client on.
2. In the tester's case the crowd had left by then. A restarted server executed blocks for about four fifths of the time, on one thread that got 2 to 3% of a core. Its peers' executors got the same share, and they set the chain's pace.

**The fixes.**

- A crowd is held back until the server has drawn level, and again whenever it is over 3 s behind. An earlier review had rejected that for want of a bound. So a server that gains under a second in 20 s lets the crowd in, for twice as long after each try.
- A validator or a mirror that is over 10 s behind executes at a niceness that is lower by 10, until it is level. The examples for systemd and Compose allow that.

**Tests.** `a_restarted_server_holds_back_a_crowd_until_it_has_drawn_level` fails without the first fix, and `catch_up::tests` has the bound. `it_catches_up_on_threads_of_a_higher_priority` and `a_thread_takes_precedence_wherever_the_system_allows_it` cover the second.
[The runs on real servers](../2027-01-09-the-runs-of-catching-up.md) are listed apart.

**Cost.** Other programs in the same control group lose processor time while a server catches up. A client that reaches only such a server, amid a crowd, gets in only by chance until then.

**Wrong guesses.** We first blamed the fetching of blocks, and then the handing of each block from thread to thread. The log of each block's time showed that it grew with the block's work.

**Not built.** A snapshot would take such a machine 25 s or more (*computed*), and leave it behind again. Slowing the chain below `work_per_s` would hand that power to any liar. Lowering all other threads needs no permission, but would make every healthy server give way to its neighbours.

**What is left.** The priority gains nothing without the permission, or against a quota or another control group. A server [sheds its own clients](../2027-01-10-a-shortage-that-fed-itself.md#blocks-come-first-sooner) in any case, but cannot shed its neighbours. `a_restarted_server_with_no_time_to_spare_draws_level` is expected to fail.
