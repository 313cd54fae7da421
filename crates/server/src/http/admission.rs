//! Admission control and load shedding: which connections are accepted, and in which order requests are served.

pub mod address_prefix;
pub mod connection_table;
pub mod fair_queue;
pub mod link_throttle;
pub mod listener;
pub mod newcomers;
pub mod policy;
pub mod pool;
pub mod port;
pub mod scheduler;
pub mod syn_filter;

/// Whether the mechanism of that name is switched off, for a comparison.
pub fn is_off(name: &str) -> bool {
    static OFF: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("TROTH_OFF").unwrap_or_default());
    OFF.split(',').any(|off| off == name)
}
