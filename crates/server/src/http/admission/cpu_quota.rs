//! The quota of processor time that this process's control group has, as a container's limit sets it.

use std::{fs::read_to_string, path::Path};

/// Returns the quota in cores, or `None` if there is none. A container may see its own group as the root.
pub fn cores() -> Option<f64> {
    read_to_string("/proc/self/cgroup").ok()?.lines().find_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let root = match controllers {
            "" => "/sys/fs/cgroup",
            _ if controllers.split(',').any(|name| name == "cpu") => "/sys/fs/cgroup/cpu",
            _ => return None,
        };
        Path::new(path).ancestors().filter_map(|group| of_group(&Path::new(root).join(group))).reduce(f64::min)
    })
}

fn of_group(group: &Path) -> Option<f64> {
    let read = |name| read_to_string(group.join(name)).ok();
    let limit = read("cpu.max").or_else(|| Some(read("cpu.cfs_quota_us")? + &read("cpu.cfs_period_us")?))?;
    let mut numbers = limit.split_whitespace().map(|word| word.parse::<u64>().ok());
    Some(numbers.next()?? as f64 / numbers.next()?? as f64)
}

#[test]
fn quotas_are_read_from_both_versions_of_control_groups() {
    let read = |files: &[(&str, &str)]| {
        let group = tempfile::tempdir().unwrap();
        for (name, text) in files {
            std::fs::write(group.path().join(name), text).unwrap();
        }
        of_group(group.path())
    };
    assert_eq!(read(&[("cpu.max", "400000 100000\n")]), Some(4.0));
    assert_eq!(read(&[("cpu.cfs_quota_us", "25000\n"), ("cpu.cfs_period_us", "50000\n")]), Some(0.5));
    assert_eq!(read(&[("cpu.max", "max 100000\n")]), None);
    assert_eq!(read(&[("cpu.cfs_quota_us", "-1\n"), ("cpu.cfs_period_us", "50000\n")]), None);
}
