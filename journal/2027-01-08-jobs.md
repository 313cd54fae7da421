---
area: governance
summary: Indexes are built and constraints checked by members' transactions, one job at a time; one story of every change on twelve servers
---

# Indexes and constraints for tables that have rows

## The problem

A released network could be upgraded, but could not gain the six indexes that make a donor's own questions cheap, since a table that existed could take no index and no constraint.

## Decisions

These were argued, and only the chosen design was built and measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who drives a build? | Members' transactions, so fair shares and back-pressure pace it | Work in empty blocks waits for no certificate, so ordering could run thousands of blocks ahead |
| How many jobs run at once? | One, oldest first. A block then needs one cursor, and a `UNIQUE` is checked after its index without any record of dependencies | One pass for all of a proposal's indexes would read each row once and not six times, but one failure would end them all |
| Where is an unchecked constraint? | In a list of its own, which only execution merges into the rules | With a flag on each rule, any reader that forgot the flag would rely on a rule that rows may break |
| How does a state sync build half an index? | From the primary tries, once those stand and the job's row can be read | Passing the cursor in would have changed the saved plan of a state sync, and each caller |
| What is a proposal's base? | The hash that the catalogue will have if its jobs succeed | With the plain hash, each job that ended would void proposals that had gathered approvals for days |
| What if one row costs too much to check? | The job fails | A rejected step would hold up all later jobs for ever |

A rule over sums is not checked for a change that cannot break it. That assumes that every group keeps the rule, so it is off until the rule's job has ended. Otherwise an update of the primary key could move a whole bad group behind the cursor.

## A wrong guess

The first version took a walk of a trie to be in the order of its keys. It is not, since a segment's newest rows are in its tail. The cursor went backwards, and rows were copied twice.
Small tables hid that. Comparing the root with a bulk load's after every block of a build found it, and so did the scenario `evolution`, in which all twelve servers stopped at the assertion that a ready index holds every row.
A step now keeps the least keys in a heap, and prunes by both bounds of each summary. The oldest pending job is found by sorting for the same reason.

## Measured

A real build of ca92e14 founded four servers with 2M entries. Today's program upgraded them, and the documented steps began the six indexes. [The manual](../docs/jobs.md#how-long-it-takes) has the figures of the first two, after which the run was stopped.
It was one run, on 20 cores with a load average of 130 to 280, so the rates are probably low. A validator was busy for about a tenth of the time, so a runner that kept several steps in flight is the next gain.

The scenario `evolution` held every promise with seed 895677, at 0.3 of the usual load. Writes paused for 0.4 s when three servers were replaced, and for 1.1 and 1.2 s at boundaries beside three paused servers.
The sleeping phone's first answer took 9.2 KB more than its second. Three proofs of epochs make 3.7 KB of that, and most of the rest is the changed catalogue, which the scenario allows beside the 2 KB for each epoch.
Its liars are proxies that lie to clients, mirrors and state syncs, and not in consensus.

With seed 490187 and the whole load, every promise held too, and the pauses were 0.9, 1.1 and 1.1 s. The paused servers came back two epochs behind, and were current after 7.5 s in the first run and 66 s in the second, on much busier cores.

Where no mirror has the old blocks, such a server used to wait 30 s for blocks that its peers had deleted. It now gives up once most of its upstreams lack a block that is so old. A test shows that the wait is gone, but the gain was not timed.

## An independent review

It found that a `UNIQUE` with the name of an older index dropped that index when its job failed. Such a name is now refused.
A new test found the same charges and roots after restarts, state syncs and repairs of segments in the middle of a build.

With seed 157234 and half of the load, `evolution` gave no wrong answer and lost no write, but it broke promise 64: writes paused for 2.6 s when three servers were replaced, where 2 s are allowed. The other pauses were 3.1 and 3.2 s.
The load average was between 70 and 500 on 20 cores. All three pauses were nearly three times those of the run before, which suggests a lack of CPU. That has not been confirmed on a quiet machine.
