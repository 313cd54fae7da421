---
state: fixed
---

# CH6: `clock_ahead_s` switched off guards of the servers

**Found by** an independent test of the chain on real processes.

**How it showed.** `troth_header_age_seconds` stayed 0 in a halt. By reading, a listed witness and a late server also took every old header for a live one.

**Cause.** Each compared a block's date with the machine's wall clock.

**Fix.** The metric is at least the monotonic time since the header came. A witness has watched only while over f validators said that the chain ran, within 12 s by its monotonic clock. A late server takes a header that is dated over 30 s ahead only from over f validators.

**Tests.** `the_header_ages_in_a_halt_although_the_networks_time_is_ahead`, `a_header_from_the_future_is_watched_only_on_the_word_of_over_f_validators`, and `only_a_recent_header_that_todays_validators_have_signed_overrules_an_epoch`.

**Cost.** A listed witness must reach over f validators while the chain runs, where one server was enough.
