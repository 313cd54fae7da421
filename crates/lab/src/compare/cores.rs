//! One core for the servers, the rest for their clients, and how much of it a server has used.

use super::CompareError;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::{fs, io};

pub struct Cores {
    servers: CpuSet,
    clients: CpuSet,
}

impl Cores {
    /// The servers get the last core that this thread may use, since the first tends to take a machine's interrupts.
    pub fn divide() -> Result<Self, CompareError> {
        let allowed = sched_getaffinity(None).map_err(io::Error::from)?;
        let allowed: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect();
        let (&last, others) = allowed.split_last().ok_or(CompareError::Cores)?;
        let (mut servers, mut clients) = (CpuSet::new(), CpuSet::new());
        servers.set(last);
        // A client on the other hyperthread of that core would slow them.
        let siblings = |cpu| fs::read(format!("/sys/devices/system/cpu/cpu{cpu}/topology/thread_siblings_list")).ok();
        let is_apart = |cpu| siblings(last).is_none() || siblings(cpu) != siblings(last);
        others.iter().filter(|&&cpu| is_apart(cpu)).for_each(|&cpu| clients.set(cpu));
        if clients.count() == 0 { Err(CompareError::Cores) } else { Ok(Self { servers, clients }) }
    }

    /// For this thread, and for those that it starts from now on.
    pub fn keep_off_servers(&self) -> io::Result<()> {
        Ok(sched_setaffinity(None, &self.clients)?)
    }

    /// Whatever process `start` starts stays on the servers' core, with all its threads and children.
    pub fn on_servers<T>(&self, start: impl FnOnce() -> T) -> io::Result<T> {
        sched_setaffinity(None, &self.servers)?;
        let started = start();
        self.keep_off_servers().map(|()| started)
    }
}

/// What these processes have used so far, with all their threads, in the kernel and out of it.
pub fn cpu_seconds(pids: &[u32]) -> io::Result<f64> {
    const TICKS_PER_S: f64 = 100.0;
    let used = |pid| {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
        // Fields 14 and 15 of proc_pid_stat(5). Field 2 is a name in brackets, which may hold anything.
        let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        fields.skip(11).take(2).map(|ticks| ticks.parse::<f64>().map_err(io::Error::other)).sum::<io::Result<f64>>()
    };
    Ok(pids.iter().map(used).sum::<io::Result<f64>>()? / TICKS_PER_S)
}
