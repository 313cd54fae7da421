//! A server whose limit on open files is low.

use socket2::{Domain, Socket, Type};
use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    process::Command,
};

use crate::harness::Site;

fn serve_with_files(site: &Site, files: u32) -> Command {
    let mut serve = Command::new("sh");
    let script = format!("ulimit -n {files} && exec \"$0\" serve net/server-0");
    serve.args(["-c", &script, env!("CARGO_BIN_EXE_troth")]).current_dir(site.path("")).env_clear();
    serve
}

#[test]
fn strangers_on_both_ports_leave_a_server_the_files_that_it_needs() {
    troth_server::make_room_for_sockets().unwrap();
    let mut site = Site::openhand(4);
    site.kill([0, 1]);
    let refused = serve_with_files(&site, 200).output().unwrap();
    assert!(String::from_utf8(refused.stderr).unwrap().contains("at least 256 open files"));
    site.spawn_aloud(0, serve_with_files(&site, 512));
    // The quorum needs server 0.
    site.sql("INSERT INTO funds (id, charity) VALUES (20, 1)").expect("committed");

    let settings = site.read("net/server-0/settings.toml");
    let address = |name| {
        let line = settings.lines().find(|line| line.starts_with(name)).unwrap();
        line.split('"').nth(1).unwrap().parse::<SocketAddr>().unwrap()
    };
    let mut held = Vec::new();
    for n in 0..600_u16 {
        for port in ["peer_listen", "http_listen"] {
            // Each comes from a subnet of its own, so no limit on their rate applies.
            let [high, low] = n.to_be_bytes();
            let stranger = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            stranger.bind(&SocketAddr::from((Ipv4Addr::new(127, 1 + high, low, 1), 0)).into()).unwrap();
            // A full server may have closed the connection before this returns.
            let _ = stranger.connect(&address(port).into());
            held.push(stranger);
        }
        let open = fs::read_dir(format!("/proc/{}/fd", site.pid(0))).unwrap().count();
        assert!(open < 500, "the server has {open} files open");
    }
    site.sql("INSERT INTO funds (id, charity) VALUES (21, 1)").expect("committed");
}
