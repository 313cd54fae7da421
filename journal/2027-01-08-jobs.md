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

