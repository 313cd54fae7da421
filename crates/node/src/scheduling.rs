//! What the server tells Linux about its threads. Only [`take_precedence`] needs a permission. See `journal/scheduling.md`.
//!
//! A thread that wakes may wait until another has had its slice of a core, about 3 ms. A query meets one such wait, and a
//! block meets dozens. Elsewhere, or where the system refuses, every thread runs as usual.

use std::time::Duration;

const SHORT_SLICE: Duration = Duration::from_micros(300);

/// Gives this thread, and all that it starts, short turns that come soon. Their share of the cores stays the same.
/// Linux heeds this from 6.12 on.
pub fn take_short_turns() {
    set(Policy::Usual, 0, SHORT_SLICE);
}

/// For a thread that can wait: it takes nobody's core when it wakes, and gets less of one that others want.
pub fn give_way(niceness: i32) {
    set(Policy::Batch, niceness, Duration::ZERO);
}

/// Gives this thread more of a core that others want, if `RLIMIT_NICE` or `CAP_SYS_NICE` allows that.
pub fn take_precedence(less_niceness: i32) {
    set(Policy::Usual, -less_niceness, SHORT_SLICE);
}

enum Policy {
    Usual = 0,
    Batch = 3,
}

#[cfg(not(target_os = "linux"))]
fn set(_: Policy, _: i32, _: Duration) {}

/// A `slice` of zero is the system's own.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library wraps this call for ordinary threads")]
fn set(policy: Policy, more_niceness: i32, slice: Duration) {
    use nix::libc::{SYS_sched_setattr, sched_attr, syscall};

    let Ok(niceness) = rustix::process::getpriority_process(None) else { return };
    let attributes = sched_attr {
        size: size_of::<sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        sched_nice: niceness + more_niceness,
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, which outlives the call and states its own size.
    unsafe { syscall(SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use std::{fs, thread};

    /// This thread's niceness and policy.
    fn standing() -> [i32; 2] {
        let status = fs::read_to_string("/proc/thread-self/stat").unwrap();
        let fields = Vec::from_iter(status.rsplit(") ").next().unwrap().split(' '));
        [16, 38].map(|at| fields[at].parse().unwrap())
    }

    #[test]
    fn a_thread_takes_precedence_wherever_the_system_allows_it() {
        let [niceness, _] = standing();
        let by_system = move || (rustix::process::setpriority_process(None, niceness - 3), standing()).1;
        let took = thread::spawn(|| (take_precedence(3), standing()).1).join().unwrap();
        assert_eq!(took, thread::spawn(by_system).join().unwrap());
        assert_eq!(standing()[0], niceness);
    }

    #[test]
    fn only_the_thread_that_gives_way_loses_anything() {
        let [niceness, _] = standing();
        take_short_turns();
        let gave_way = thread::spawn(|| (give_way(3), standing()).1).join().unwrap();
        assert_eq!(gave_way, [(niceness + 3).min(19), Policy::Batch as i32]);
        assert_eq!(standing(), [niceness, Policy::Usual as i32]);
    }
}
