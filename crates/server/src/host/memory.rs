//! Living within the machine's memory. `journal/memory.md` says where it goes.

use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::Limits;

/// With less, a server gives up some speed to stay small.
const AMPLE_BYTES: u64 = 2 << 30;
/// About what an idle connection takes.
const CONNECTION_BYTES: usize = 32 << 10;
const CONNECTIONS_MIN: usize = 4096;

/// The limits of one of so many servers on this machine.
pub fn fit_to_memory(limits: Limits, servers: usize) -> Limits {
    let memory_bytes = memory_allowed().unwrap_or(0) / servers as u64;
    if memory_bytes >= AMPLE_BYTES {
        return Limits { memory_bytes, ..limits };
    }
    // Partly used huge pages waste about 200 MB. A system that refuses only wastes that.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    shrunk(Limits { memory_bytes, ..limits })
}

fn shrunk(limits: Limits) -> Limits {
    let share = |parts: usize| (limits.memory_bytes as usize / parts).max(16 << 20);
    Limits {
        unsaved_bytes: limits.unsaved_bytes.min(share(16)),
        feed_bytes: limits.feed_bytes.min(share(32)),
        connections: limits.connections.min((share(8) / CONNECTION_BYTES).max(CONNECTIONS_MIN)),
        large_message_bytes: limits.large_message_bytes.min(share(8)),
        ..limits
    }
}

/// The machine's memory, or what this process's control group allows if that is less.
fn memory_allowed() -> Option<u64> {
    let (mut system, pid) = (System::new().ok()?, Pid::from_u32(std::process::id()));
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), true, ProcessRefreshKind::nothing());
    let group = system.process(pid)?.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory);
    Some(system.total_memory().min(group))
}

#[test]
fn little_memory_lowers_limits_and_never_raises_them() {
    let mebibytes = |memory: u64, limits| {
        let Limits { unsaved_bytes, feed_bytes, .. } = shrunk(Limits { memory_bytes: memory << 20, ..limits });
        (unsaved_bytes >> 20, feed_bytes >> 20)
    };
    assert_eq!([0, 1024].map(|memory| mebibytes(memory, Limits::default())), [(16, 16), (64, 32)]);
    assert_eq!(mebibytes(1024, Limits { unsaved_bytes: 1 << 20, feed_bytes: 0, ..Limits::default() }), (1, 0));
}
