//! `SIGHUP`, from an operator's hook or from a terminal that closes.

use crate::harness::{Output, Site, is_running, payment, signal, until};
use rustix::process::Signal;
use std::{fs, process::Command};

/// Whether the process has a handler for it.
fn handles_sighup(pid: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let caught = status.lines().find_map(|line| line.strip_prefix("SigCgt:\t")).unwrap();
    u64::from_str_radix(caught, 16).unwrap() & 1 == 1
}

#[test]
fn it_ends_no_command_that_runs_for_long() {
    let mut site = Site::new();
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n");
    let up = site.up(&["--servers", "1", "--mirrors", "1", "--load", "funds=funds.csv"]);
    let mut pids = vec![up, site.pid(0), site.read("net/mirror-1/pid").trim().parse().unwrap()];
    fs::create_dir(site.path("page")).unwrap();
    site.write("page/index.html", "");
    site.write("published.json", site.read("net/network.json"));
    let commands = [
        &["proxy", "--home", "proxy", "--listen", "127.0.0.1:0"][..],
        &["console", "--files", "page", "--listen", "127.0.0.1:0"],
        &["cluster", "publish", "published.json"],
        &["watch", "--home", "watcher", "-c", "SELECT id, memo FROM entries"],
    ];
    for (n, arguments) in commands.into_iter().enumerate() {
        let mut command = site.troth(arguments);
        let printed = fs::File::create(site.path(format!("printed-{n}"))).unwrap();
        command.env("TROTH_NETWORK", "net/network.json").stdout(printed);
        pids.push(site.spawn_aloud_with_id(n, command));
    }
    until("all have started", || pids.iter().all(|&pid| handles_sighup(pid)));
    until("the watcher has begun", || !site.read("said-3").is_empty());
    pids.iter().for_each(|&pid| signal(pid, Signal::HUP));
    for folder in ["server-0", "mirror-1"] {
        until("it is logged", || site.read(&format!("net/{folder}/log")).contains("got SIGHUP"));
    }
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    until("the watcher has the payment", || site.read("printed-3").contains("pumps"));
    assert!(pids.iter().all(|&pid| is_running(pid)));
}

#[test]
fn a_proxy_ends_with_its_terminal_and_not_before() {
    const IN_A_TERMINAL: &str = "
import os, pty, signal, sys, time
pid, terminal = pty.fork()
if pid == 0:
    os.execv(sys.argv[1], sys.argv[1:])
os.read(terminal, 100)
os.kill(pid, signal.SIGHUP)
time.sleep(1)
print(os.waitpid(pid, os.WNOHANG)[0], flush=True)
os.close(terminal)
print(os.WTERMSIG(os.waitpid(pid, 0)[1]))
";
    let site = Site::openhand(1);
    let mut python = Command::new("python3");
    python.args(["-c", IN_A_TERMINAL, env!("CARGO_BIN_EXE_troth"), "proxy", "--listen", "127.0.0.1:0"]);
    python.args(["--network", "net/network.json", "--home", "home"]).current_dir(site.path(""));
    let output = Output::of(&mut python);
    assert_eq!(output.stdout, "0\n15\n", "{}", output.stderr);
}
