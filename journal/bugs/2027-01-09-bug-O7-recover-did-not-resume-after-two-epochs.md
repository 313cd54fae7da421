---
state: fixed
---

# O7: `disk recover` did not resume the chain if an intact validator was two epochs behind

**Found by** an independent test that followed the guide for halts.

**How it showed.** One of four validators was down through two changes of epoch, and two others then lost their data. With f + 1 intact disks and the bound declared, the chain stayed halted.

**Cause.** All three needed a state. A state sync wanted f + 1 offers, and only one validator could make one.

**Fix.** A declared bound K lowers the offers to K + 1. Their number only keeps liars from choosing an old state, and votes never depend on it. The laggard then gets its offers from those that have recovered.

**Test.** `a_bound_on_liars_resumes_the_chain_though_one_intact_validator_is_two_epochs_behind`.

**Cost.** None.

**Review.** An independent review approved the fix.
