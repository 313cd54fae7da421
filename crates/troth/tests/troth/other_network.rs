//! A server or a mirror that is given another network's data stops, and changes nothing.

use crate::{
    harness::{Site, payment, until},
    mirrors::wait_for_blocks,
    rejoining::files_in,
};
use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    process::{Command, Stdio},
};

fn assert_refuses(site: &Site, args: &[&str], script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).current_dir(site.path(args[1])).status().unwrap().success());
    let contents = || -> BTreeMap<PathBuf, Vec<u8>> {
        files_in(&site.path(args[1]).join("data"))
            .into_iter()
            .map(|file| (file.clone(), fs::read(file).unwrap()))
            .collect()
    };
    let before = contents();
    let mut process = site.troth(args).arg("--tethered").stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    until("it stops", || process.try_wait().unwrap().is_some());
    let said = String::from_utf8(process.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("belongs to another network"), "{script}: {said}");
    assert!(contents() == before, "{script}");
}

#[test]
fn its_data_is_left_as_it_was() {
    let (site, other) = (Site::openhand(4), Site::openhand(1));
    other.sql(&payment(1, 1, 7, 500)).expect("committed");
    wait_for_blocks(&other, 20);
    other.kill([0]);
    site.kill([0]);
    let theirs = other.path("net/server-0/data");
    let theirs = theirs.display();

    fs::rename(site.path("net/server-0/data"), site.path("net/server-0/own")).unwrap();
    for script in [
        format!("cp -a {theirs} data"),
        format!("cp -a {theirs} data; rm -r data/state"),
        format!("cp -a {theirs} data; echo damage | tee data/state/*"),
        format!("mkdir data; cp -a {theirs}/state data"),
        format!("cp -a own data; rm -r data/state; cp -a {theirs}/state data"),
        format!("cp -a own data; rm -r data/log; cp -a {theirs}/log data"),
    ] {
        assert_refuses(&site, &["serve", "net/server-0"], &format!("rm -rf data; {script}"));
    }

    fs::create_dir(site.path("mirror")).unwrap();
    let listen = format!("127.0.0.1:{}", site.ports.first());
    for script in [format!("cp -a {theirs} data"), format!("mkdir data; cp -a {theirs}/state data")] {
        let args = ["mirror", "mirror", "--network", "net/network.json", "--listen", &listen];
        assert_refuses(&site, &args, &format!("rm -rf data; {script}"));
    }
}
