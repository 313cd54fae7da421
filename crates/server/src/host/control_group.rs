//! The limit that a process's control groups put on its memory, under cgroup v1 or v2.
//!
//! Any group above the process's own can hold the limit, and under v2 its own may have no memory controller at all.
//! `memory.high` counts as much as `memory.max`: the kernel kills nothing there, but it stalls each allocation.

use procfs_core::{FromRead, ProcessCGroups, process::MountInfo};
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
}

const V1: Version = Version { limit_files: &["memory.limit_in_bytes"], held_keys: &["total_rss"] };
const V2: Version = Version { limit_files: &["memory.max", "memory.high"], held_keys: &["anon", "sock"] };

impl MemoryLimit {
    /// Returns `None` if the process has no limit, or if that cannot be read.
    pub fn of(pid: u32) -> Option<Self> {
        Self::read(Path::new(&format!("/proc/{pid}")))
    }

    fn read(process: &Path) -> Option<Self> {
        let (version, mount_point, own_group) = locate(process)?;
        let groups = own_group.ancestors().take_while(|group| group.starts_with(&mount_point));
        let limits = groups.filter_map(|group| Some((version.limit_bytes(group)?, group)));
        let (bytes, group) = limits.min()?;
        Some(Self { bytes, held_bytes: version.held_bytes(group).unwrap_or(0) })
    }
}

/// Finds where the memory controller is mounted, and the folder of the process's group in it.
fn locate(process: &Path) -> Option<(Version, PathBuf, PathBuf)> {
    let groups = ProcessCGroups::from_file(process.join("cgroup")).ok()?.0;
    let v1_group = groups.iter().find(|group| group.controllers.iter().any(|name| name == "memory"));
    let group = v1_group.or_else(|| groups.iter().find(|group| group.hierarchy == 0))?;
    let has_controller = |mount: &MountInfo| match v1_group {
        Some(_) => mount.fs_type == "cgroup" && mount.super_options.contains_key("memory"),
        None => mount.fs_type == "cgroup2",
    };
    let version = if v1_group.is_some() { V1 } else { V2 };
    let mut mounts = mounts(process).into_iter().filter(has_controller);
    let (own_group, mount) = mounts.find_map(|mount| {
        // A container's mount shows only a part of the hierarchy.
        let below = Path::new(&group.pathname).strip_prefix(&mount.root).ok()?;
        Some((mount.mount_point.join(below), mount))
    })?;
    Some((version, mount.mount_point, own_group))
}

/// The mounts that a process sees, given its folder in `/proc`. A name may hold any bytes, and must not hide the other mounts.
pub fn mounts(process: &Path) -> Vec<MountInfo> {
    let table = fs::read(process.join("mountinfo")).unwrap_or_default();
    String::from_utf8_lossy(&table).lines().filter_map(|line| MountInfo::from_line(line).ok()).collect()
}

impl Version {
    /// A file that is missing, or that says `max`, sets no limit.
    fn limit_bytes(&self, group: &Path) -> Option<u64> {
        self.limit_files.iter().filter_map(|name| fs::read_to_string(group.join(name)).ok()?.trim().parse().ok()).min()
    }

    fn held_bytes(&self, group: &Path) -> Option<u64> {
        let stat = fs::read_to_string(group.join("memory.stat")).ok()?;
        let held = stat.lines().filter_map(|line| line.split_once(' ')).filter(|(key, _)| self.held_keys.contains(key));
        held.map(|(_, bytes)| bytes.parse::<u64>().ok()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNIFIED: &str = "30 25 0:26 / HERE/v2 rw - cgroup2 cgroup2 rw\n";

    fn limit(groups: &str, mounts: &str, files: &[(&str, &str)]) -> Option<(u64, u64)> {
        let dir = tempfile::tempdir().unwrap();
        let mounts = mounts.replace("HERE", dir.path().to_str().unwrap());
        for (name, text) in [("cgroup", groups), ("mountinfo", &mounts)].iter().chain(files) {
            let path = dir.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        MemoryLimit::read(dir.path()).map(|limit| (limit.bytes, limit.held_bytes))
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

    #[test]
    fn a_mount_whose_name_is_not_utf8_hides_no_limit() {
        let dir = tempfile::tempdir().unwrap();
        let unified = UNIFIED.replace("HERE/v2", dir.path().to_str().unwrap());
        let mounts = [b"29 25 0:25 / /donn\xe9es rw - tmpfs share rw\n", unified.as_bytes()].concat();
        for (name, bytes) in [("cgroup", &b"0::/\n"[..]), ("memory.max", b"600\n"), ("mountinfo", &mounts)] {
            fs::write(dir.path().join(name), bytes).unwrap();
        }
        assert_eq!(MemoryLimit::read(dir.path()).map(|limit| limit.bytes), Some(600));
    }
}
