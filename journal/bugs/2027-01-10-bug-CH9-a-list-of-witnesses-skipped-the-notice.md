---
state: partly fixed
---

# CH9: a new list of witnesses skipped the notice

**Found by** an independent test of the chain on real processes.

**How it showed.** One proposal added two validators to five, with the bound for seven. During the notice the list ended no wait.

**Cause.** The bound was judged by the future committee, and applied at once.

**Fix.** Under rules 5 the list waits with the change, is given up with it, and gives way to a list that is enacted meanwhile.

**Tests.** `a_list_waits_with_its_change_of_validators_and_gives_way_to_a_later_one`.

**What is left.** Rules 4 are frozen, and lowering the bound in the validators would weaken what the members agreed. The proposal's other parts still apply at once, even if the change is given up.
