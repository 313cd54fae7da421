---
state: fixed
---

# G28, G92, G80: a server was killed for lack of memory, and did not say so

**Found by** a comparison of the promises and the fault tests with those of the first release.

**How it showed.** We ran a lone validator under writes in a control group, and lowered its limit to 120 MB above its size. The kernel killed it after a minute, and its log said nothing.

**Cause.** A save used to fail once the crowns outgrew their share. Paging removed that check, although parts of a crown cannot be paged. Nothing ever watched the real limit, so a recall that freed too little (G92) would end in the same way.

**The fix.** A thread compares the process's size with the most that it can get, and looks more often as the two come closer. Within 64 MB it has the allocator give back what it can. If that does not help, it says what limit the server needs, and exits with 1.
The same run then ended with that message, and the kernel killed nothing. Bringing the old check back would stop all validators at one height, while they still had hundreds of megabytes.

A bulk load had lost its check too. It again refuses a state that the server could not open.

**Tests.** `low_memory::it_stops_before_it_would_be_killed_says_what_it_needs_and_loses_nothing` shows a real server a small machine.
`a_state_that_would_not_fit_is_refused_with_about_the_memory_that_it_needs` is back (G80), with the old 100 KB for a load and for a start, and fails without the fix. It has many small tables, since its old state now fits by paging.
That state must now stay within its share of 100 KB. The trie's own test keeps 30 KB, since it asserts that its state fits in 100 KB.

**Cost.** A server stops 64 MB early, also where its control group could have swapped.

**What is left.** It stops, and refuses no work first. It can still be killed if its limit is lowered below its size, if another program takes the room within a quarter of a second, or if the kernel holds over 64 MB for its sockets in a control group.
No server was seen to outgrow the limit that it started with, and how much a recall frees after days has still not been measured.

**Review.** An independent review found the tests of G80 as strict as the old ones. It also found that a failed read of `/proc/meminfo` looked like no memory, and would have stopped a healthy server. That is fixed, and in the test.
