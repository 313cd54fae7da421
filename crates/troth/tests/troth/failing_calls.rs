//! A command for backups that is killed, or meets a full or failing disk, loses nothing and can be run again.
//!
//! Each fault strikes at some of the command's calls that change files. With `TROTH_EVERY_CALL=1` it strikes at each in turn.

use crate::{
    following::{COUNT, pay},
    harness::Site,
    mirrors::wait_for_blocks,
    restores::shell,
    salvage::read,
};
use rustix::io::Errno;
use serde_json::json;
use std::path::PathBuf;

const KILL: i32 = 0;
const TAKE: &[&str] = &["backup", "take", "backup", "--network", "net/network.json"];
const CHECK: &[&str] = &["backup", "check", "backup", "--network", "net/network.json"];

/// Returns the path to give as `LD_PRELOAD`.
pub fn build_library(site: &Site) -> PathBuf {
    site.write("failing_calls.c", include_str!("failing_calls.c"));
    shell(site, "cc -shared -fPIC -o failing_calls.so failing_calls.c -ldl");
    site.path("failing_calls.so")
}

/// One validator with one payment, and a backup of that in `earlier`.
fn site() -> Site {
    let site = Site::openhand(1);
    build_library(&site);
    pay(&site, 1);
    assert_eq!(site.run(TAKE).code, 0);
    shell(&site, "mv backup earlier");
    site
}

/// Runs the script `prepare` and then `command`, with each fault at about so many `points`. `judge` is told whether it succeeded.
fn at_chosen_calls(site: &Site, prepare: &str, command: &[&str], points: usize, judge: impl Fn(bool)) {
    let run = |at: usize, error: i32| {
        shell(site, prepare);
        let mut command = site.troth(command);
        command.env("LD_PRELOAD", site.path("failing_calls.so"));
        let output = command.env("FAIL_AT", at.to_string()).env("FAIL_WITH", error.to_string()).output().unwrap();
        (output.status.code(), String::from_utf8(output.stderr).unwrap())
    };
    let (code, said) = run(1 << 30, KILL);
    assert_eq!(code, Some(0), "{said}");
    let calls: usize = said.rsplit("calls: ").next().unwrap().trim().parse().unwrap();
    let stride = if std::env::var_os("TROTH_EVERY_CALL").is_some() { 1 } else { calls.div_ceil(points) };
    for (number, error) in [KILL, Errno::NOSPC.raw_os_error(), Errno::IO.raw_os_error()].into_iter().enumerate() {
        let mut failures = 0;
        for at in (number * stride / 3..calls).step_by(stride) {
            let (code, said) = run(at, error);
            eprintln!("error {error} at call {at} of {calls}: {code:?} {said}");
            assert!(matches!(code, Some(0 | 1)) || error == KILL, "it has crashed");
            failures += usize::from(code != Some(0));
            judge(code == Some(0));
        }
        assert!(failures > 0, "the fault never struck");
    }
}

#[track_caller]
fn assert_succeeds(site: &Site, command: &[&str]) {
    let output = site.run(command);
    assert_eq!(output.code, 0, "{}", output.stderr);
}

#[test]
fn a_first_backup() {
    let site = site();
    at_chosen_calls(&site, "rm -rf backup", TAKE, 5, |has_succeeded| {
        assert_succeeds(&site, if has_succeeded { CHECK } else { TAKE });
        assert_eq!(read(&site, "backup", COUNT)["rows"], json!([[1]]));
    });
}

#[test]
fn an_update_of_a_backup() {
    let site = site();
    pay(&site, 2);
    at_chosen_calls(&site, "rm -rf backup; cp -a earlier backup", TAKE, 5, |has_succeeded| {
        assert_succeeds(&site, CHECK);
        if !has_succeeded {
            assert_succeeds(&site, TAKE);
        }
        assert_eq!(read(&site, "backup", COUNT)["rows"], json!([[2]]));
    });
}

/// `command` makes the data of the folder `new` from `source`. The `folders` are there before it runs.
fn assert_makes_data(site: &Site, source: &str, command: &[&str], folders: &str) {
    shell(site, &format!("cp -a {source} unread"));
    let prepare = format!("rm -rf new; mkdir {folders}; cd net/server-0; cp key settings.toml network.json ../../new");
    at_chosen_calls(site, &prepare, command, 5, |has_succeeded| {
        let again = (!has_succeeded).then(|| site.run(command));
        if let Some(refused) = again.filter(|output| output.code != 0) {
            refused.expect_complaint(&["move it away"]);
            shell(site, "mv new/data new/data.kept");
            assert_succeeds(site, command);
        }
        assert_eq!(read(site, "new", COUNT)["rows"], json!([[1]]));
        shell(site, &format!("diff -r {source} unread; cmp new/key net/server-0/key"));
    });
}

const WITHOUT_DATA: &str = "new";
/// An empty `data` stands for a mount point.
const WITH_A_MOUNT_POINT: &str = "new new/data";

fn restore(folders: &str) {
    assert_makes_data(&site(), "earlier", &["backup", "restore", "--lose-later-writes", "earlier", "new"], folders);
}

#[test]
fn a_restore() {
    restore(WITHOUT_DATA);
}

#[test]
fn a_restore_into_a_mount_point() {
    restore(WITH_A_MOUNT_POINT);
}

fn rebuild(folders: &str) {
    let site = site();
    wait_for_blocks(&site, 4);
    site.kill([0]);
    assert_makes_data(&site, "net/server-0/data", &["disk", "rebuild", "--from", "net/server-0/data", "new"], folders);
}

#[test]
fn a_rebuild() {
    rebuild(WITHOUT_DATA);
}

#[test]
fn a_rebuild_into_a_mount_point() {
    rebuild(WITH_A_MOUNT_POINT);
}
