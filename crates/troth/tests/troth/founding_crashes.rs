//! A founding is complete and synced, or absent.

use crate::harness::{Site, signal};
use rustix::process::Signal;
use std::{
    fs,
    io::Write,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::Duration,
};

/// Runs `troth` with the library in `founding_crashes.c`, and returns its exit code unless it was killed.
fn run(site: &Site, crash: &str, command: &str) -> Option<i32> {
    site.write("crash.c", include_str!("founding_crashes.c"));
    let mut compile = Command::new("cc");
    compile.args(["-shared", "-fPIC", "-o", "crash.so", "crash.c"]).current_dir(site.path(""));
    assert!(compile.status().unwrap().success());
    let mut troth = site.troth(&Vec::from_iter(command.split(' ')));
    troth.env("LD_PRELOAD", site.path("crash.so")).env("CRASH", crash).status().unwrap().code()
}

fn tree(path: &Path) -> Vec<PathBuf> {
    let below = fs::read_dir(path).into_iter().flatten().flat_map(|entry| tree(&entry.unwrap().path()));
    below.chain([path.into()]).collect()
}

#[track_caller]
fn expect_synced(site: &Site, paths: Vec<PathBuf>) {
    let synced = site.read("synced");
    for path in paths {
        let inode = path.metadata().unwrap().ino().to_string();
        assert!(synced.lines().any(|line| line == inode), "{} was never synced", path.display());
    }
}

#[test]
fn a_founding_that_is_killed_as_its_folder_appears_has_its_mirrors_and_tls() {
    let site = Site::new();
    let up = format!("cluster up net --servers 4 --mirrors 2 --tls --port {}", site.ports.first());
    assert_eq!(run(&site, "after", &up), None);
    let network = site.network();
    assert_eq!((network.servers.len(), network.tls_roots.len()), (6, 1));
    for folder in ["server-0", "server-3", "mirror-4", "mirror-5"] {
        assert_eq!(site.read(&format!("net/{folder}/network.json")), site.read("net/network.json"));
        assert!(site.read(&format!("net/{folder}/settings.toml")).contains("[tls]"));
        assert!(site.path(format!("net/{folder}/tls/key.pem")).exists());
    }
    expect_synced(&site, tree(&site.path("net")));
}

#[test]
fn all_that_a_founding_makes_is_synced() {
    let site = Site::new();
    assert_eq!(run(&site, "never", "cluster init new/folders/net --tls --server a,b,c,d"), Some(0));
    expect_synced(&site, [tree(&site.path("new")), vec![site.path("")]].concat());
}

#[test]
fn a_founding_that_is_killed_earlier_is_absent_and_the_next_removes_its_draft() {
    let site = Site::new();
    let init = "cluster init net --tls --server a,b,c,d";
    assert_eq!(run(&site, "before", init), None);
    assert!(!site.path("net").exists());
    assert_eq!(run(&site, "never", init), Some(0));
    assert!(!tree(&site.path("")).iter().any(|path| path.to_string_lossy().contains(".troth-founding-")));
}

#[test]
fn a_founding_that_is_interrupted_while_it_waits_for_a_pipe_is_absent() {
    let site = Site::new();
    site.write("schema.sql", "CREATE TABLE t (id BIGINT PRIMARY KEY);");
    let init = "cluster init net --server a,b,c,d --schema schema.sql --load t=/dev/stdin";
    let mut founding = site.troth(&Vec::from_iter(init.split(' '))).stdin(Stdio::piped()).spawn().unwrap();
    // More than a pipe holds, so the founding has begun to read by the time that this is written.
    let rows = String::from_iter((1_000_000..1_020_000).map(|id| format!("{id}\n")));
    write!(founding.stdin.as_ref().unwrap(), "id\n{rows}").unwrap();
    std::thread::sleep(Duration::from_secs(2));
    signal(founding.id(), Signal::INT);
    std::thread::sleep(Duration::from_secs(1));
    assert!(!founding.wait().unwrap().success() && !site.path("net").exists());
}

#[test]
fn a_bad_mirror_founds_nothing() {
    let site = Site::new();
    let found = "bench --found net --seed 1 --rows 4000 --server a --mirror b,b";
    site.run(&Vec::from_iter(found.split(' '))).expect_complaint(&["b:7400", "twice"]);
    assert!(!site.path("net").exists());
}
