//! Transactions behave as if they ran one at a time, and none gets around a rule. See journal/isolation.md.

mod by_hand;
mod conflicts;
mod cost;
#[path = "../agreement/dice.rs"]
mod dice;
mod hermitage;
mod keys;
mod loopholes;
mod random;
mod story;

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap_or_else(|_| panic!("{name} must be a number")))
}
