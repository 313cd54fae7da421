//! What a load machine uses, read once a second. It shows whether the machine itself limited a run.

use super::sockets::Sockets;
use serde::{Deserialize, Serialize};
use std::{fs::File, ops::Range, os::unix::fs::FileExt, thread};
use troth_server::cpu_time;

#[derive(Serialize, Deserialize)]
pub struct Machine {
    pub number: u64,
    pub cores: usize,
    pub socket_budget: usize,
    /// One at the start of every second, and one at the end of the last.
    pub readings: Vec<Reading>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reading {
    cpu_s: f64,
    /// The clock ticks of all the machine's cores: those in which any process ran, and all of them.
    ticks: (u64, u64),
    /// The most that the load held at once since the last reading.
    sockets: usize,
    time_wait: usize,
}

/// Linux's counters. They are opened before the load starts, since it may take every file that this process can open.
pub struct Counters {
    stat: Option<File>,
    sockstat: Option<File>,
}

impl Counters {
    pub fn open() -> Self {
        Self { stat: File::open("/proc/stat").ok(), sockstat: File::open("/proc/net/sockstat").ok() }
    }

    /// A counter that this system does not have reads as zero.
    pub fn read(&self, sockets: &Sockets) -> Reading {
        let ticks = numbers_after("cpu", self.stat.as_ref());
        // The fields are user, nice, system, idle, iowait, irq, softirq and steal.
        let all: u64 = ticks.iter().take(8).sum();
        let idle: u64 = ticks.iter().skip(3).take(2).sum();
        Reading {
            cpu_s: cpu_time().as_secs_f64(),
            ticks: (all - idle, all),
            sockets: sockets.take_peak(),
            time_wait: numbers_after("tw", self.sockstat.as_ref()).first().map_or(0, |&count| count as usize),
        }
    }
}

fn numbers_after(label: &str, file: Option<&File>) -> Vec<u64> {
    let mut bytes = [0; 512];
    let length = file.and_then(|file| file.read_at(&mut bytes, 0).ok()).unwrap_or(0);
    let text = String::from_utf8_lossy(&bytes[..length]);
    text.split_whitespace().skip_while(|&word| word != label).skip(1).map_while(|word| word.parse().ok()).collect()
}

impl Machine {
    pub fn new(number: u64, sockets: &Sockets) -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        Self { number, cores, socket_budget: sockets.budget, readings: Vec::new() }
    }

    /// The CPU time of the load's process.
    pub fn cpu_s(&self, seconds: &Range<usize>) -> f64 {
        self.ends(seconds).map_or(0.0, |(before, after)| after.cpu_s - before.cpu_s)
    }

    /// How much of the machine's time went to any process, such as a network tunnel beside the load.
    pub fn busy_share(&self, seconds: &Range<usize>) -> f64 {
        self.ends(seconds).map_or(0.0, |(before, after)| {
            let busy = after.ticks.0.saturating_sub(before.ticks.0);
            busy as f64 / after.ticks.1.saturating_sub(before.ticks.1).max(1) as f64
        })
    }

    pub fn sockets_peak(&self, seconds: &Range<usize>) -> usize {
        self.within(seconds).map(|reading| reading.sockets).max().unwrap_or(0)
    }

    pub fn time_wait_peak(&self, seconds: &Range<usize>) -> usize {
        self.within(seconds).map(|reading| reading.time_wait).max().unwrap_or(0)
    }

    fn ends(&self, seconds: &Range<usize>) -> Option<(&Reading, &Reading)> {
        self.readings.get(seconds.start).zip(self.readings.get(seconds.end))
    }

    fn within(&self, seconds: &Range<usize>) -> impl Iterator<Item = &Reading> {
        self.readings.iter().take(seconds.end + 1).skip(seconds.start + 1)
    }
}
