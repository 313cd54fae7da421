//! The limits that a process's control groups put on its memory and its processor time, under cgroup v1 or v2.
//!
//! Any group above the process's own can hold the limit, and under v2 its own may have no memory controller at all.
//! `memory.high` counts as much as `memory.max`: the kernel kills nothing there, but it stalls each allocation.

use procfs_core::{
    FromRead, ProcessCGroups,
    process::{MountInfo, MountInfos},
};
use std::{
    fs,
    path::{Path, PathBuf},
};

/// The least limit of any group that holds a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryLimit {
    pub bytes: u64,
    /// What all programs in the group with that limit hold, apart from the cache of files.
    pub held_bytes: u64,
}

/// The names that one version of control groups uses.
struct Version {
    limit_files: &'static [&'static str],
    /// The lines of `memory.stat` for memory that the kernel cannot take back. Only v2 charges sockets' buffers.
    held_keys: &'static [&'static str],
    /// Together they hold the quota and then its period.
    quota_files: &'static [&'static str],
}

const V1: Version = Version {
    limit_files: &["memory.limit_in_bytes"],
    held_keys: &["total_rss"],
    quota_files: &["cpu.cfs_quota_us", "cpu.cfs_period_us"],
};
const V2: Version =
    Version { limit_files: &["memory.max", "memory.high"], held_keys: &["anon", "sock"], quota_files: &["cpu.max"] };

impl MemoryLimit {
    /// Returns `None` if the process has no limit, or if that cannot be read.
    pub fn of(pid: u32) -> Option<Self> {
        Self::read(Path::new(&format!("/proc/{pid}")))
    }

    fn read(process: &Path) -> Option<Self> {
        let (version, groups) = locate(process, "memory")?;
        let limits = groups.iter().filter_map(|group| Some((version.limit_bytes(group)?, group)));
        let (bytes, group) = limits.min()?;
        Some(Self { bytes, held_bytes: sum_of(&group.join("memory.stat"), version.held_keys).unwrap_or(0) })
    }
}

/// The least quota of processor time of any group that holds a process.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CpuQuota {
    pub cores: f64,
    /// For how many of its periods that group has used it up so far.
    pub throttled_periods: u64,
}

#[cfg_attr(not(target_os = "linux"), allow(dead_code))]
impl CpuQuota {
    /// Returns `None` if the process has no quota, or if that cannot be read.
    pub fn of(pid: u32) -> Option<Self> {
        Self::read(Path::new(&format!("/proc/{pid}")))
    }

    fn read(process: &Path) -> Option<Self> {
        let (version, groups) = locate(process, "cpu")?;
        let quotas = groups.iter().filter_map(|group| Some((version.quota_cores(group)?, group)));
        let (cores, group) = quotas.min_by(|a, b| a.0.total_cmp(&b.0))?;
        Some(Self { cores, throttled_periods: sum_of(&group.join("cpu.stat"), &["nr_throttled"]).unwrap_or(0) })
    }
}

/// Finds where a controller is mounted, and returns the folders there of the process's group and of those above it.
fn locate(process: &Path, controller: &str) -> Option<(Version, Vec<PathBuf>)> {
    let groups = ProcessCGroups::from_file(process.join("cgroup")).ok()?.0;
    let v1_group = groups.iter().find(|group| group.controllers.iter().any(|name| name == controller));
    let group = v1_group.or_else(|| groups.iter().find(|group| group.hierarchy == 0))?;
    let has_controller = |mount: &MountInfo| match v1_group {
        Some(_) => mount.fs_type == "cgroup" && mount.super_options.contains_key(controller),
        None => mount.fs_type == "cgroup2",
    };
    let version = if v1_group.is_some() { V1 } else { V2 };
    let mut mounts = MountInfos::from_file(process.join("mountinfo")).ok()?.into_iter().filter(has_controller);
    let (own_group, mount) = mounts.find_map(|mount| {
        // A container's mount shows only a part of the hierarchy.
        let below = Path::new(&group.pathname).strip_prefix(&mount.root).ok()?;
        Some((mount.mount_point.join(below), mount))
    })?;
    let groups = own_group.ancestors().take_while(|group| group.starts_with(&mount.mount_point));
    Some((version, groups.map(PathBuf::from).collect()))
}

impl Version {
    /// A file that is missing, or that says `max`, sets no limit.
    fn limit_bytes(&self, group: &Path) -> Option<u64> {
        self.limit_files.iter().filter_map(|name| fs::read_to_string(group.join(name)).ok()?.trim().parse().ok()).min()
    }

    /// A group without a quota says `max` or -1.
    fn quota_cores(&self, group: &Path) -> Option<f64> {
        let text: String =
            self.quota_files.iter().map(|name| fs::read_to_string(group.join(name)).ok()).collect::<Option<_>>()?;
        let mut numbers = text.split_whitespace().map(|word| word.parse::<u64>().ok());
        Some(numbers.next()?? as f64 / numbers.next()?? as f64)
    }
}

/// Adds up the lines with these `keys` in one of a group's files of statistics.
fn sum_of(file: &Path, keys: &[&str]) -> Option<u64> {
    let stat = fs::read_to_string(file).ok()?;
    let lines = stat.lines().filter_map(|line| line.split_once(' ')).filter(|(key, _)| keys.contains(key));
    lines.map(|(_, count)| count.parse::<u64>().ok()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNIFIED: &str = "30 25 0:26 / HERE/v2 rw - cgroup2 cgroup2 rw\n";

    fn limit(groups: &str, mounts: &str, files: &[(&str, &str)]) -> Option<(u64, u64)> {
        MemoryLimit::read(process(groups, mounts, files).path()).map(|limit| (limit.bytes, limit.held_bytes))
    }

    fn process(groups: &str, mounts: &str, files: &[(&str, &str)]) -> tempfile::TempDir {
        let dir = tempfile::tempdir().unwrap();
        let mounts = mounts.replace("HERE", dir.path().to_str().unwrap());
        for (name, text) in [("cgroup", groups), ("mountinfo", &mounts)].iter().chain(files) {
            let path = dir.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        dir
    }

    #[test]
    fn the_least_quota_of_any_group_above_counts_under_either_version() {
        let quota = |groups, mounts, files: &[_]| {
            CpuQuota::read(process(groups, mounts, files).path()).map(|quota| (quota.cores, quota.throttled_periods))
        };
        let unlimited = ("v2/slice/unit/cpu.max", "max 100000\n");
        assert_eq!(quota("0::/slice/unit\n", UNIFIED, &[unlimited]), None);
        assert_eq!(
            quota("0::/slice/unit\n", UNIFIED, &[unlimited, ("v2/slice/cpu.max", "250000 100000\n")]),
            Some((2.5, 0))
        );
        let files = [
            ("v1/cpu.cfs_quota_us", "-1\n"),
            ("v1/cpu.cfs_period_us", "100000\n"),
            ("v1/unit/cpu.cfs_quota_us", "200000\n"),
            ("v1/unit/cpu.cfs_period_us", "50000\n"),
            ("v1/unit/cpu.stat", "nr_periods 90\nnr_throttled 7\n"),
        ];
        let mounts = "31 25 0:27 / HERE/v1 rw - cgroup cgroup rw,cpu,cpuacct\n";
        assert_eq!(quota("1:cpu,cpuacct:/unit\n0::/\n", mounts, &files), Some((4.0, 7)));
    }

    #[test]
    fn the_least_of_both_limits_in_any_group_above_counts() {
        let with = |changes: &[(&str, &str)]| {
            let unlimited = [
                ("v2/slice/memory.max", "max\n"),
                ("v2/slice/memory.high", "max\n"),
                ("v2/slice/memory.stat", "anon 50\nfile 900\nsock 7\n"),
                ("v2/slice/unit/memory.max", "max\n"),
                ("v2/slice/unit/memory.high", "max\n"),
                ("v2/slice/unit/memory.stat", "anon 20\nanon_thp 20\nfile 900\nsock 3\n"),
            ];
            limit("0::/slice/unit\n", UNIFIED, &[&unlimited, changes].concat())
        };
        assert_eq!(with(&[]), None);
        assert_eq!(with(&[("v2/slice/unit/memory.max", "600\n")]), Some((600, 23)));
        assert_eq!(
            with(&[("v2/slice/unit/memory.max", "600\n"), ("v2/slice/unit/memory.high", "500\n")]),
            Some((500, 23))
        );
        assert_eq!(with(&[("v2/slice/unit/memory.max", "600\n"), ("v2/slice/memory.high", "400\n")]), Some((400, 57)));
    }

    #[test]
    fn a_slice_limits_a_unit_that_has_no_memory_controller() {
        let files = [("v2/slice/memory.max", "600\n"), ("v2/slice/unit/cgroup.procs", "1\n")];
        assert_eq!(limit("0::/slice/unit\n", UNIFIED, &files), Some((600, 0)));
    }

    #[test]
    fn a_container_finds_its_group_at_the_top_of_its_mount() {
        let files = [("v2/memory.max", "600\n"), ("memory.max", "1\n")];
        assert_eq!(limit("0::/\n", UNIFIED, &files), Some((600, 0)));
        let mount = "30 25 0:26 /docker/a HERE/v2 rw - cgroup2 cgroup2 rw\n";
        assert_eq!(limit("0::/docker/a\n", mount, &files), Some((600, 0)));
    }

    #[test]
    fn where_both_versions_are_mounted_the_one_with_the_controller_counts() {
        let mounts = format!("{UNIFIED}31 25 0:27 / HERE/v1 rw shared:9 - cgroup cgroup rw,memory\n");
        let files = [
            ("v2/memory.max", "1\n"),
            ("v1/memory.limit_in_bytes", "9223372036854771712\n"),
            ("v1/unit/memory.limit_in_bytes", "600\n"),
            ("v1/unit/memory.stat", "rss 5\ntotal_rss 20\n"),
        ];
        assert_eq!(limit("4:memory:/unit\n1:cpu:/\n0::/\n", &mounts, &files), Some((600, 20)));
    }
}
