//! Keeps a busy server on as many cores as its control group's quota pays for.
//!
//! On more cores, a burst uses up the quota early in a period, and the kernel then freezes every thread for the rest of it.
//! Queries, votes and the stamps that peers wait for all stand still, whatever their priority. On just enough cores the quota
//! never runs out, and a block gives way to them. See `journal/2027-01-10-what-a-query-waits-for.md`.

use rand::seq::IndexedRandom;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use std::{
    collections::BTreeMap,
    fs, process,
    sync::Once,
    thread,
    time::{Duration, Instant},
};

use super::{control_group::CpuQuota, usage::cpu_time};

const INTERVAL: Duration = Duration::from_millis(500);
/// It confines itself once so many periods have run out in one interval, and for as long as it uses this share of the quota.
const THROTTLED_PERIODS_MIN: u64 = 2;
const BUSY_SHARE: f64 = 0.5;
/// Other programs may take so many cores' worth of the chosen ones, or as much as stays idle.
const FOREIGN_CORES_MAX: f64 = 0.5;
/// A core that is idle for this share of the time is free.
const FREE_SHARE: f64 = 0.7;

/// What happened in one interval.
struct Load {
    /// By this process.
    used_cores: f64,
    throttled_periods: u64,
    /// The share of the time in which no program of this machine ran, for each core that the process may use.
    idle: BTreeMap<usize, f64>,
}

/// Watches for as long as the process runs.
pub fn keep_within_quota() {
    static STARTED: Once = Once::new();
    // Without the thread, the server is only slower.
    STARTED.call_once(|| drop(thread::Builder::new().name("affinity".into()).spawn(watch)));
}

fn watch() {
    let (mut allowed, mut confined) = (CpuSet::new(), None);
    loop {
        let (began, used) = (Instant::now(), cpu_time());
        if confined.is_none() {
            allowed = sched_getaffinity(None).unwrap_or(allowed);
        }
        // A part of one core runs out on any cores.
        let before = CpuQuota::of(process::id()).filter(|quota| quota.cores >= 1.0);
        let before = before.and_then(|quota| Some((quota, idle_seconds()?)));
        thread::sleep(if before.is_some() { INTERVAL } else { 10 * INTERVAL });
        let chosen = before.and_then(|(earlier, idle_before)| {
            let (quota, seconds) = (CpuQuota::of(process::id())?, began.elapsed().as_secs_f64());
            let share = |(core, total)| Some((core, (total - idle_before.get(&core)?) / seconds));
            let load = Load {
                used_cores: (cpu_time() - used).as_secs_f64() / seconds,
                throttled_periods: quota.throttled_periods.saturating_sub(earlier.throttled_periods),
                idle: idle_seconds()?.into_iter().filter(|&(core, _)| allowed.is_set(core)).filter_map(share).collect(),
            };
            choose(quota.cores, confined.clone(), &load)
        });
        if chosen != confined {
            tracing::debug!(cores = ?chosen, "chose the cores to run on");
            move_threads(&chosen.as_deref().map_or(allowed, cpu_set));
            confined = chosen;
        }
    }
}

/// Returns the cores to run on from now on, or `None` for all that are allowed.
fn choose(
    quota: f64,
    confined: Option<Vec<usize>>,
    Load { used_cores, throttled_periods, idle }: &Load,
) -> Option<Vec<usize>> {
    let count = quota.ceil() as usize;
    let confined = confined.filter(|cores| cores.len() == count && cores.iter().all(|core| idle.contains_key(core)));
    if count >= idle.len() || *used_cores < quota * BUSY_SHARE {
        return None;
    }
    let idlest_first = |a: &usize, b: &usize| idle[b].total_cmp(&idle[a]);
    let Some(mut cores) = confined else {
        // On a full machine it needs whichever core comes free.
        let has_room = idle.values().sum::<f64>() + used_cores >= count as f64 + FOREIGN_CORES_MAX;
        let mut cores = Vec::from_iter(idle.keys().copied());
        cores.sort_by(idlest_first);
        return (has_room && *throttled_periods >= THROTTLED_PERIODS_MIN).then(|| cores[..count].into());
    };
    let idle_cores: f64 = cores.iter().map(|core| idle[core]).sum();
    if count as f64 - idle_cores - used_cores > FOREIGN_CORES_MAX.max(idle_cores) {
        let free = Vec::from_iter(idle.keys().filter(|core| idle[core] >= FREE_SHARE && !cores.contains(core)));
        cores.sort_by(idlest_first);
        // Two servers that share a core must not both move to the same one.
        cores[count - 1] = **free.choose(&mut rand::rng())?;
    }
    Some(cores)
}

/// For each core, how long it has been idle, has waited for a disk, or has been withheld by the machine's host.
fn idle_seconds() -> Option<BTreeMap<usize, f64>> {
    const TICKS_PER_SECOND: f64 = 100.0;
    const COLUMNS: [usize; 3] = [4, 5, 8];
    let parse = |line: &str| {
        let fields = Vec::from_iter(line.split(' '));
        let core = fields[0].strip_prefix("cpu")?.parse().ok().filter(|&core| core < CpuSet::MAX_CPU)?;
        let ticks: Option<f64> = COLUMNS.iter().map(|&column| fields.get(column)?.parse::<f64>().ok()).sum();
        Some((core, ticks? / TICKS_PER_SECOND))
    };
    Some(fs::read_to_string("/proc/stat").ok()?.lines().filter_map(parse).collect())
}

fn cpu_set(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    set
}

fn move_threads(cores: &CpuSet) {
    // A thread that begins during the first pass may inherit the old cores.
    for _ in 0..2 {
        let tasks = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        for thread in tasks.filter_map(|task| Pid::from_raw(task.file_name().to_str()?.parse().ok()?)) {
            let _ = sched_setaffinity(Some(thread), cores); // It may have ended.
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chosen(quota: f64, confined: Option<&[usize]>, used_cores: f64, idle: &[f64]) -> Option<Vec<usize>> {
        let load = Load { used_cores, throttled_periods: 5, idle: idle.iter().copied().enumerate().collect() };
        choose(quota, confined.map(Vec::from), &load)
    }

    #[test]
    fn a_busy_server_takes_the_idlest_cores_that_its_quota_needs_until_it_is_quiet() {
        let idle = [0.1, 0.7, 0.5, 0.6];
        assert_eq!(chosen(2.0, None, 0.9, &idle), None);
        assert_eq!(chosen(2.0, None, 1.5, &idle), Some(vec![1, 3]));
        assert_eq!(chosen(2.5, None, 1.7, &idle), Some(vec![1, 3, 2]));
        assert_eq!(chosen(3.5, None, 2.0, &idle), None);
        assert_eq!(chosen(2.0, Some(&[1, 3]), 1.1, &idle), Some(vec![1, 3]));
        assert_eq!(chosen(2.0, Some(&[1, 3]), 0.9, &idle), None);
    }

    #[test]
    fn only_freezes_make_it_confine_itself_and_their_end_does_not_free_it() {
        let calm = Load { used_cores: 1.8, throttled_periods: 0, idle: (0..).zip([0.1, 0.1, 1.0, 1.0]).collect() };
        assert_eq!([None, Some(vec![0, 1])].map(|confined| choose(2.0, confined, &calm)), [None, Some(vec![0, 1])]);
    }

    #[test]
    fn it_leaves_a_core_that_another_program_takes_and_is_not_confined_on_a_full_machine() {
        assert_eq!(chosen(2.0, Some(&[0, 1]), 1.2, &[0.0, 0.1, 0.2, 0.9]), Some(vec![1, 3]));
        assert_eq!(chosen(2.0, Some(&[0, 1]), 1.2, &[0.0, 0.1, 0.2, 0.2]), None);
        assert_eq!(chosen(2.0, None, 1.2, &[0.0, 0.1, 0.2, 0.2]), None);
    }

    #[test]
    fn it_follows_a_change_of_its_quota_or_of_the_cores_that_exist() {
        assert_eq!(chosen(3.0, Some(&[0, 1]), 2.0, &[0.0, 0.1, 1.0, 0.9]), Some(vec![2, 3, 1]));
        assert_eq!(chosen(2.0, Some(&[0, 7]), 1.0, &[0.0, 0.1, 1.0, 0.9]), Some(vec![2, 3]));
    }

    #[test]
    fn this_machines_cores_are_read() {
        let (allowed, idle) = (sched_getaffinity(None).unwrap(), idle_seconds().unwrap());
        assert_eq!(idle.keys().filter(|&&core| allowed.is_set(core)).count(), allowed.count() as usize);
    }
}
