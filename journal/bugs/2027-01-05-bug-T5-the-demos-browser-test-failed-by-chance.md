---
state: fixed
---

# T5: The demo's browser test failed by chance

**How it showed.** `js/app/test/demo.test.ts` failed in about one run of five on a starved machine, waiting for "Server 3 lied".

**Cause.** The test was wrong. If the liar answers late, the client hedges, an honest server answers first, and no lie is ever heard. That is correct behaviour.

**Fix.** The test holds the honest servers' replies until the liar has replied, as `current.test.ts` does. Its assertions are unchanged.

**Review.** An independent review delayed the liar by 2.5 s. The old test then failed as reported, and the new one passed. Its assertions and limits are the same.
It still failed by chance on a busy machine, for two more reasons, and those were faults of the system.

- An answer to a call that began before `prefer` made its own server the favourite again, so the liar was never asked. The app began such a call itself, by changing its view before it chose the lie.
  Such an answer now leaves the preference alone (`an_answer_to_an_earlier_call_does_not_undo_a_preference`), and the app changes its view afterwards. A test that chose 36 lies in a row had failed in three runs of five.
- `troth demo` once ended with "the lie went unnoticed", at the liar that repeats an old answer. By the code, that happens if the server behind it gave no reply the first time, so that it had nothing to repeat.
  The demo now asks until each liar has replied. This was seen once, and has no test of its own.
