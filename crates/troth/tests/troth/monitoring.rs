//! Metrics, health checks, and the exit code of `troth status`.

use crate::{faulty_machine::Fault, governance, harness::*};
use std::{
    collections::BTreeSet,
    fs,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
};

const MONITORING: u16 = 75;

/// The whole reply, from the port at this offset in the site's block.
fn reply(site: &Site, offset: u16, path: &str) -> Option<String> {
    let mut socket = TcpStream::connect(("127.0.0.1", site.ports.first() + offset)).ok()?;
    write!(socket, "GET {path} HTTP/1.1\r\nhost: troth\r\nconnection: close\r\n\r\n").ok()?;
    let mut reply = String::new();
    socket.read_to_string(&mut reply).ok()?;
    Some(reply)
}

/// Its status and its body.
fn get(site: &Site, offset: u16, path: &str) -> Option<(u16, String)> {
    let reply = reply(site, offset, path)?;
    let (head, body) = reply.split_once("\r\n\r\n")?;
    Some((head[9..12].parse().unwrap(), body.into()))
}

fn code(site: &Site, offset: u16, path: &str) -> Option<u16> {
    get(site, offset, path).map(|(code, _)| code)
}

fn metric(site: &Site, server: u16, series: &str) -> Option<f64> {
    let (_, text) = get(site, MONITORING + server, "/metrics")?;
    text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
}

/// The names of metrics in any text. A histogram's three series count as one.
fn names(text: &str) -> BTreeSet<String> {
    let words = text.split(|c: char| !c.is_ascii_lowercase() && c != '_');
    let words = words.filter(|word| word.starts_with("troth_") || word.starts_with("process_"));
    words
        .map(|word| word.trim_end_matches("_bucket").trim_end_matches("_count").trim_end_matches("_sum").into())
        .collect()
}

fn status(site: &Site) -> Output {
    site.run(&["status", "--network", "net/network.json", "--format", "json"])
}

#[test]
fn the_manual_lists_exactly_the_metrics_that_are_served_and_the_examples_use_no_other() {
    let mut site = Site::new();
    site.up(&["--servers", "1", "--tls"]);
    site.sql("SELECT count(*) FROM funds").expect("verified");
    let (_, text) = get(&site, MONITORING, "/metrics").unwrap();
    let served = names(&String::from_iter(text.split_inclusive('\n').filter(|line| !line.starts_with('#'))));
    let named_in = |file| names(&fs::read_to_string(format!("{}/../../{file}", env!("CARGO_MANIFEST_DIR"))).unwrap());
    assert_eq!(named_in("docs/monitoring.md"), served);
    for file in ["examples/monitoring/alerts.yml", "examples/monitoring/dashboard.json"] {
        assert!(named_in(file).len() > 10);
        assert_eq!(named_in(file).difference(&served).next(), None, "{file}");
    }
}

#[test]
fn requests_refusals_and_quotas_are_counted() {
    let site = Site::openhand(1);
    site.sql(&payment(1, 1, 7, 100)).expect("committed");
    site.sql("SELECT count(*) FROM entries").expect("verified");
    let malformed = r#"troth_refusals_total{code="malformed"}"#;
    assert_eq!(metric(&site, 0, malformed), Some(0.0));
    assert!(site.post("/v1/submit", b"").contains("400"));
    assert_eq!(metric(&site, 0, malformed), Some(1.0));
    for series in [
        r#"troth_request_seconds_count{kind="query"}"#,
        r#"troth_request_seconds_sum{kind="write"}"#,
        r#"troth_quota_bytes{member="1"}"#,
        "troth_log_sync_seconds_count",
        "troth_connections_accepted_total",
    ] {
        assert!(metric(&site, 0, series) > Some(0.0), "{series}");
    }
    assert_eq!(metric(&site, 0, r#"troth_quota_used_bytes{member="2"}"#), Some(0.0));
    until("a save is timed", || metric(&site, 0, "troth_save_seconds_count") > Some(0.0));
}

#[test]
fn a_proposal_waits_for_a_member_until_it_is_approved_enacted_or_outdated() {
    let site = Site::openhand(1);
    let waiting = |member| metric(&site, 0, &format!(r#"troth_proposals_waiting{{member="{member}"}}"#)).unwrap();
    let rivals = ["ALTER TABLE funds ADD COLUMN goal BIGINT", "ALTER MEMBER 3 QUOTA 9 MB PLUS 1 MB PER DAY"];
    let [id, _] = rivals.map(|changes| governance::propose(&site, changes));
    site.sql(&governance::relay(&site, &id, 2)).expect("committed");
    assert_eq!([1, 2].map(waiting), [1.0, 2.0]);
    governance::pass(&site, &rivals.join(";"));
    assert_eq!([1, 2, 39].map(waiting), [0.0; 3]);
}

#[test]
fn a_halt_fails_readiness_and_the_status_but_not_liveness() {
    let mut site = Site::openhand(4);
    until("it is ready on both ports", || [0, MONITORING].map(|port| code(&site, port, "/readyz")) == [Some(200); 2]);
    site.kill([3]);
    until("the link is missed", || metric(&site, 0, r#"troth_peer_link_up{peer="3"}"#) == Some(0.0));
    until("the others are linked", || metric(&site, 0, r#"troth_peer_link_up{peer="2"}"#) == Some(1.0));
    until("its rounds are lost", || metric(&site, 0, "troth_lost_rounds_total") > Some(0.0));
    until("one failure is no halt", || status(&site).code == 0);

    site.kill([2]);
    let halted = status(&site);
    assert_eq!((halted.code, &halted.lines()[0]["halted"]), (1, &true.into()));
    until("the header is old", || metric(&site, 0, "troth_header_age_seconds") > Some(6.0));
    for port in [0, MONITORING] {
        until("it is not ready", || code(&site, port, "/readyz") == Some(503));
        assert!(get(&site, port, "/readyz").unwrap().1.contains("no new header"));
        assert_eq!(code(&site, port, "/livez"), Some(200));
    }
    assert_eq!(metric(&site, 0, "troth_ready"), Some(0.0));

    site.serve(2);
    until("the chain goes on", || status(&site).code == 0 && metric(&site, 0, "troth_ready") == Some(1.0));
}

#[test]
fn a_validator_that_waits_for_a_state_is_alive_and_not_ready() {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    fs::remove_dir_all(site.path("net/server-0/data")).unwrap();
    site.serve(0);
    until("it is alive", || code(&site, MONITORING, "/livez") == Some(200));
    assert_eq!(code(&site, MONITORING, "/readyz"), Some(503));
    assert_eq!((metric(&site, 0, "troth_ready"), metric(&site, 0, "troth_height")), (Some(0.0), None));
    (1..4).for_each(|server| site.serve(server));
    until("it is ready", || code(&site, MONITORING, "/readyz") == Some(200));
}

#[test]
fn neither_a_taken_port_nor_idle_connections_do_harm() {
    let mut site = Site::openhand(1);
    let address = ("127.0.0.1", site.ports.first() + MONITORING);
    let idle = Vec::from_iter((0..10).map(|_| TcpStream::connect(address).unwrap()));
    assert_eq!(code(&site, MONITORING, "/livez"), Some(200));
    drop(idle);

    site.kill([0]);
    let _taken = TcpListener::bind(address).unwrap();
    site.serve_aloud(0);
    site.sql(&payment(1, 1, 7, 100)).expect("committed");
    assert!(site.read("said-0").contains("no metrics are served"));
}

/// A cache may otherwise choose a lifetime, and go on showing a server that has stopped as healthy.
#[test]
fn no_cache_may_keep_what_a_server_says_of_itself() {
    let site = Site::openhand(1);
    let public = ["/v1/status", "/livez", "/readyz", "/none"].map(|path| (0, path));
    for (port, path) in public.into_iter().chain(["/metrics", "/livez", "/readyz"].map(|path| (MONITORING, path))) {
        let reply = reply(&site, port, path).unwrap();
        assert!(reply.contains("\r\ncache-control: no-store\r\n"), "{path}: {reply:.300}");
    }
}

#[test]
fn a_disk_that_hangs_holds_up_no_health_check() {
    let mut site = Site::openhand(1);
    site.kill([0]);
    site.serve_on_faulty_machine(0);
    until("it is ready", || code(&site, MONITORING, "/readyz") == Some(200));
    site.set_fault(0, Fault::ListingsHang, 1);
    let ask = |path: &str| {
        let mut socket = TcpStream::connect(("127.0.0.1", site.ports.first() + MONITORING)).unwrap();
        write!(socket, "GET {path} HTTP/1.1\r\nhost: troth\r\n\r\n").unwrap();
        socket.set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
        socket
    };
    let _scrapes = [(); 20].map(|()| ask("/metrics"));
    let mut said = String::new();
    ask("/livez").read_to_string(&mut said).expect("/livez is answered");
    assert!(said.starts_with("HTTP/1.1 200"), "{said}");
    until("/readyz is answered", || code(&site, MONITORING, "/readyz").is_some());
    until("the metrics are refused", || code(&site, MONITORING, "/metrics") == Some(503));
    site.set_fault(0, Fault::ListingsHang, 0);
    until("the metrics are back", || code(&site, MONITORING, "/metrics") == Some(200));
}

#[test]
fn the_header_ages_in_a_halt_although_the_networks_time_is_ahead() {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    for server in 0..4 {
        site.set(server, "clock_ahead_s", 31_536_000);
        site.serve(server);
    }
    until("it is ready", || code(&site, 0, "/readyz") == Some(200));
    site.kill([2, 3]);
    until("the header is old", || metric(&site, 0, "troth_header_age_seconds") > Some(3.0));
}
