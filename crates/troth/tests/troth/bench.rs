//! The benchmark: that it runs, cleans up, and can tell a wrong answer.

use crate::sandbox::{Run, four_servers, read_until, small_ledger};
use futures_util::future::join_all;
use serde_json::{Value, json};
use std::{
    collections::BTreeSet,
    thread,
    time::{Duration, SystemTime},
};
use troth_cli::Interrupt;
use troth_client::{LightClient, Limits, Servers};
use troth_lab::{
    bench,
    bench::{BenchError, Load, MergeError, Schedule, Setting},
    openhand,
};
use troth_model::Ending;
use troth_testkit::workload::{Class, Ledger, Scale};

fn load(rows_per_s: u64) -> Load {
    Load { classes: Class::ALL.into(), schedule: Schedule::steady(0, 2, 100, rows_per_s), setting: Setting::default() }
}

#[test]
fn a_short_run_reports_right_answers_of_every_class_and_cleans_up() {
    let mut run = Run::start(
        "bench --rows 50000 --servers 4 --queries-per-s 200 --rows-per-s 50 --warm-up 1 --seconds 4 --seed 1 --format json",
    );
    let line = read_until("{", &mut run.process.stdout).unwrap_or_else(|_| panic!("{}", run.complaint()));
    assert!(run.wait().success(), "{line}");
    let report: Value = serde_json::from_str(&line).unwrap();
    for figure in ["queries_per_s", "rows_per_s", "query_p99_ms", "write_p99_ms", "server_cpu_s", "server_disk_bytes"] {
        assert!(report[figure].as_f64() > Some(0.0), "{figure} in {line}");
    }
    for figure in ["failed", "wrong", "undecided", "servers_lost"] {
        assert_eq!(report[figure], 0, "{figure} in {line}");
    }
    assert!(report["compared"].as_u64() > Some(900), "{line}");
    assert_eq!(report["classes"].as_array().unwrap().len(), 6);
}

#[test]
fn a_saved_run_gives_the_same_report_again_and_plots_of_its_stages() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, line) = (dir.path().display(), |command: String| {
        let mut run = Run::start(&command);
        let line = read_until("{", &mut run.process.stdout).unwrap_or_else(|_| panic!("{}", run.complaint()));
        assert!(run.wait().success(), "{line}");
        line
    });
    let stages = "--warm-up 0 --stages 1:0/0,2:50/10,2:100/10";
    let first = line(format!("bench --rows 4000 --servers 1 {stages} --format json --save {dir}/run"));
    assert_eq!(line(format!("bench --merge {dir}/run --format json --plots {dir}")), first);
    let read = |name| std::fs::read_to_string(format!("{dir}/{name}")).unwrap();
    assert_eq!(read("seconds.csv").lines().count(), 1 + 5);
    assert_eq!(read("servers.csv").lines().count(), 1 + 5);
    assert!(read("wait-over-time.svg").contains("header age p99"));
    assert!(read("causes-over-time.svg").contains("each server"));
    assert!(read("wait-against-load.svg").contains("queries offered a second"));
}

#[test]
fn too_few_rows_are_raised_to_two_for_each_fund() {
    let mut run =
        Run::start("bench --rows 1000 --servers 1 --queries-per-s 50 --warm-up 0 --seconds 1 --seed 1 --format json");
    let line = read_until("{", &mut run.process.stdout).unwrap_or_else(|_| panic!("{}", run.complaint()));
    assert!(run.wait().success(), "{line}");
    assert!(line.contains(r#""rows":4000"#), "{line}");
}

/// The report of a short run on four servers, which must end well.
fn report(options: &str) -> Value {
    report_at(20, options)
}

fn report_at(queries_per_s: u64, options: &str) -> Value {
    report_losing(0, queries_per_s, options)
}

fn report_losing(servers: u64, queries_per_s: u64, options: &str) -> Value {
    let usual = "--rows 20000 --servers 4 --warm-up 0 --seconds 4 --seed 1 --format json";
    let mut run = Run::start(&format!("bench {usual} --queries-per-s {queries_per_s} {options}"));
    let line = read_until("{", &mut run.process.stdout).unwrap_or_else(|_| panic!("{}", run.complaint()));
    assert!(run.wait().success(), "{line}");
    let report: Value = serde_json::from_str(&line).unwrap();
    assert_eq!([&report["failed"], &report["wrong"], &report["servers_lost"]], [0, 0, servers], "{line}");
    report
}

#[test]
fn answers_about_random_ids_are_right_and_each_row_has_its_cost() {
    let report = report("--rows-per-s 100 --ids random");
    assert!(report["ids"] == "random" && report["compared"].as_u64() > Some(40), "{report}");
    assert!(
        report["per_row"]["cpu_us"].as_f64() > Some(0.0) && report["per_row"]["written_bytes"].is_f64(),
        "{report}"
    );
}

/// Of 2,000 queries, about half are verified because they are to be compared with the plain database.
#[test]
fn a_lean_load_says_how_many_proofs_it_left_unread_and_gets_past_a_dead_server() {
    let lean = report_losing(1, 500, "--rows-per-s 20 --lean --visits --impatient --tls --dead 1 --bad-after 2");
    let figure = |value: &Value| value.as_u64().unwrap_or_else(|| panic!("{lean}"));
    let not_compared = figure(&lean["queries"]["count"]) - figure(&lean["compared"]);
    assert!(figure(&lean["compared"]) > 900 && figure(&lean["rerouted"]) > 0, "{lean}");
    assert!((85..95).contains(&(100 * figure(&lean["unchecked_proofs"]) / not_compared)), "{lean}");
    assert_eq!(report_at(500, "--rows-per-s 0")["unchecked_proofs"], 0);
}

#[test]
fn a_network_with_a_history_gives_right_answers_and_its_old_receipts_are_not_foreign_writes() {
    let ledger = |has_history| Ledger::new(1, Scale { has_history, ..Scale::full(20_000) });
    let sandbox = four_servers(&ledger(true));
    let run = |has_history| {
        let keys = sandbox.keys().clone();
        bench::remote(sandbox.network(), keys, ledger(has_history), &load(50), &Interrupt::default(), |_| ())
    };
    assert!(matches!(run(false), Err(BenchError::OtherLedger)));
    let report = run(true).unwrap().report();
    assert_eq!([report.figures.failed, report.wrong, report.foreign_writes], [0; 3]);
    assert!(report.history && report.compared > 100 && report.figures.rows_per_s > 0.0);
}

/// Only the load is short of files, so the servers must not get the blame.
#[test]
fn a_run_that_is_out_of_files_or_far_behind_reports_and_says_that_it_was_the_limit() {
    let sandbox = four_servers(&Ledger::new(1, Scale::full(4_000)));
    let dir = sandbox.dir().display();
    let usual = "--seed 1 --rows 4000 --rows-per-s 0 --warm-up 0 --format json";
    let cases = [
        ("--visits --impatient --phones 2 --queries-per-s 50000 --seconds 1", "for want of a socket"),
        ("--queries-per-s 50000 --seconds 1", "requests were not sent"),
    ];
    for (load, sign) in cases {
        let network = format!("--network {dir}/network.json --keys {dir}/keys");
        let mut run = Run::with_open_files(100, &format!("bench {network} {usual} {load}"));
        let line = read_until("{", &mut run.process.stdout).unwrap_or_else(|_| panic!("{}", run.complaint()));
        assert!(run.wait().success(), "{line}");
        let report: Value = serde_json::from_str(&line).unwrap();
        assert!(report["load_limits"].to_string().contains(sign) && report["failed"].as_u64() > Some(0), "{line}");
        assert_eq!([&report["wrong"], &report["servers_lost"]], [0, 0], "{line}");
    }
}

#[test]
fn impatient_visitors_connect_with_tls_once_each_and_ask_about_five_times() {
    let report = report_at(
        200,
        "--rows-per-s 20 --tls --visits --impatient --think 200 --linger 300 --no-hedging --liar 0=slow --phones 1",
    );
    let number =
        |path: &str| report.pointer(path).and_then(Value::as_f64).unwrap_or_else(|| panic!("{path} in {report}"));
    let visits = number("/visits/count");
    let queries = number("/queries/count");
    // A slow machine has more of them, because a query that finds no visitor idle brings a new one.
    assert!(visits > queries / 6.0 && number("/queries/open/count") > 100.0, "{report}");
    assert_eq!(number("/queries/connecting/count"), visits);
    assert_eq!(number("/queries/open/count"), queries - visits);
    assert!((visits..=number("/query_calls/per_request") * queries).contains(&number("/query_calls/connections")));
    assert!((10.0..number("/load_sockets/budget")).contains(&number("/load_sockets/peak")), "{report}");
    assert_eq!(number("/query_calls/spare") + number("/write_calls/spare") + number("/phones/new/failed"), 0.0);
    let answers = (0..4).map(|server| number(&format!("/each_server/{server}/answers")));
    assert_eq!(answers.sum::<f64>(), queries);
    assert!(number("/each_server/3/header_age_ms/p50") > 0.0 && number("/phones/new/count") > 0.0, "{report}");
}

#[test]
fn real_visitors_ask_in_turn_however_slow_the_servers_are_and_every_byte_is_counted() {
    let report =
        report_at(200, "--rows-per-s 20 --tls --visits --think 50 --linger 0 --no-hedging --liar 0=slow,1=slow");
    let number =
        |path: &str| report.pointer(path).and_then(Value::as_f64).unwrap_or_else(|| panic!("{path} in {report}"));
    let visits = number("/visits/count");
    assert!((130.0..190.0).contains(&visits) && (2.0..5.5).contains(&number("/visits/queries_each")), "{report}");
    assert!((0.7..0.9).contains(&(number("/visits/browsers") / visits)), "{report}");
    // A browser's headers alone are over 400 bytes, and a certificate and a reading over 300.
    assert!(number("/query_calls/bytes_sent_per_request") > 400.0, "{report}");
    assert!(number("/query_calls/bytes_received_per_request") > 1000.0, "{report}");
    assert!(number("/visits/network_json_bytes") > 1000.0 && number("/write_calls/bytes_sent_per_request") > 100.0);
}

#[test]
fn a_visit_takes_one_connection_with_a_publisher_and_one_for_each_server_without() {
    for (option, expected) in [("", 1.0..1.25), ("--publisher-down", 3.9..5.1), ("--surveys", 3.9..5.1)] {
        let report = report_at(100, &format!("--rows-per-s 0 --visits --think 50 --no-hedging {option}"));
        let [connections, visits] =
            [&report["query_calls"]["connections"], &report["visits"]["count"]].map(Value::as_f64);
        assert!(expected.contains(&(connections.unwrap() / visits.unwrap())), "{option}: {report}");
    }
}

#[test]
fn a_silent_server_holds_up_every_cross_check() {
    let report = report_at(50, "--rows-per-s 0 --visits --surveys --think 50 --liar 0=silent");
    assert!(report["queries"]["connecting"]["wait_ms"]["p50"].as_f64() >= Some(1900.0), "{report}");
}

/// These visits would hold 600 sockets. The one server that is left must be able to use all that there are.
#[test]
fn visits_are_cut_short_before_any_query_lacks_a_socket() {
    let sandbox = four_servers(&Ledger::new(1, Scale::full(4_000)));
    let mut network = sandbox.network().clone();
    network.servers[1..].iter_mut().for_each(|server| server.url = "http://127.0.0.1:1".into());
    std::fs::write(sandbox.dir().join("one.json"), serde_json::to_vec(&network).unwrap()).unwrap();
    let dir = sandbox.dir().display();
    let load = "--seed 1 --rows 4000 --rows-per-s 0 --warm-up 0 --visits --impatient --linger 60000 --queries-per-s 500 --seconds 6";
    let command = format!("bench --network {dir}/one.json --keys {dir}/keys {load} --format json");
    let mut run = Run::with_open_files(600, &command);
    let line = read_until("{", &mut run.process.stdout).unwrap_or_else(|_| panic!("{}", run.complaint()));
    assert!(run.wait().success(), "{line}");
    let report: Value = serde_json::from_str(&line).unwrap();
    assert!(report["load_limits"].to_string().contains("visits were cut short"), "{line}");
    assert!(report["query_calls"]["failed_calls"]["connection refused"].as_u64() > Some(100), "{line}");
    assert!(report["query_calls"]["failed_calls"]["no free socket"].is_null(), "{line}");
    assert!((350..=400).contains(&report["load_sockets"]["peak"].as_u64().unwrap()), "{line}");
    assert_eq!([&report["failed"], &report["wrong"]], [0, 0], "{line}");
}

#[test]
fn a_flood_breaks_no_rule_applies_nothing_twice_and_fails_no_honest_write() {
    let flood = &report("--rows-per-s 50 --flood 500")["flood"];
    assert_eq!(flood["breaches"], json!([]));
    let replies = |harm: &str, status: &str| flood["replies"][harm][status].as_u64().unwrap_or(0);
    let applied = flood["applied_once"].as_u64().unwrap();
    assert!(applied > 0 && replies("replayed", "200") > 3 * applied, "{flood}");
    assert!(replies("forged", "400") > 500 && replies("forged", "200") + replies("oversized", "200") == 0, "{flood}");
    assert!(["unlawful", "costly", "large"].iter().all(|harm| replies(harm, "200") > 0), "{flood}");
}

#[test]
fn inserts_and_guarded_payments_never_conflict_and_never_overdraw_a_hot_fund() {
    for way in ["insert", "guard"] {
        let fund = &report(&format!("--rows-per-s 250 --hot-fund {way}"))["hot_fund"];
        assert_eq!([&fund["aborts"], &fund["failed"], &fund["mismatched"], &fund["lowest_balance"]], [0; 4], "{fund}");
        assert!(fund["payments_made"].as_u64() > Some(400) && fund["payments_declined"].as_u64() > Some(0), "{fund}");
        assert_eq!(fund["group_proven_by"], "fund_totals");
    }
}

#[test]
fn payments_that_read_a_hot_fund_first_conflict_but_never_overdraw_it() {
    let fund = &report("--rows-per-s 10 --hot-fund read-then-write")["hot_fund"];
    assert!(fund["aborts"].as_u64() > Some(0) && fund["payments_made"].as_u64() > Some(0), "{fund}");
    assert!(fund["lowest_balance"].as_i64() >= Some(0) && fund["mismatched"] == 0, "{fund}");
}

#[test]
fn throttled_phones_are_answered_among_liars_and_the_dead() {
    let mut run = Run::start(
        "bench --rows 50000 --servers 4 --queries-per-s 50 --rows-per-s 10 --warm-up 0 --seconds 12 --seed 1 \
         --format json --phones 3 --liar 0=altering,1=silent --dead 1 --bad-after 2",
    );
    let line = read_until("{", &mut run.process.stdout).unwrap_or_else(|_| panic!("{}", run.complaint()));
    assert!(run.wait().success(), "{line}");
    let report: Value = serde_json::from_str(&line).unwrap();
    assert_eq!([&report["failed"], &report["wrong"], &report["servers_lost"]], [0, 0, 1], "{line}");
    assert!(report["rerouted"].as_u64() > Some(100), "{line}");
    // No answer can beat the link's round trips.
    for (kind, least_ms) in [("new", 100.0), ("returning", 100.0), ("open", 50.0)] {
        let waits = &report["phones"][kind];
        assert!(waits["failed"] == 0 && waits["wait_ms"]["p50"].as_f64() >= Some(least_ms), "{kind} in {line}");
    }
}

#[test]
fn an_interrupted_run_cleans_up_and_reports_nothing() {
    let mut run = Run::start("bench --rows 10000 --servers 4 --queries-per-s 50 --rows-per-s 5 --seconds 3600");
    read_until("Offering", &mut run.process.stderr).unwrap();
    let servers = run.server_pids();
    assert_eq!(servers.len(), 4);
    assert!(!run.interrupt(&servers).success());
    assert_eq!(read_until("\n", &mut run.process.stdout), Err(String::new()));
}

/// Every answer is proven, but the network holds other rows than it should.
#[test]
fn answers_that_differ_from_the_plain_database_are_wrong() {
    let report = bench::local(&four_servers(&small_ledger(1)), small_ledger(2), &load(0), &Interrupt::default(), drop)
        .unwrap()
        .report();
    assert_eq!(report.figures.failed, 0);
    assert!(report.wrong > report.compared / 2, "{report:?}");
}

#[test]
fn a_remote_network_must_hold_just_its_founding_rows() {
    let sandbox = four_servers(&small_ledger(1));
    let run = |seed| {
        bench::remote(
            sandbox.network(),
            sandbox.keys().clone(),
            small_ledger(seed),
            &load(20),
            &Interrupt::default(),
            drop,
        )
    };
    assert!(matches!(run(2), Err(BenchError::OtherLedger)));
    let report = run(1).unwrap().report();
    assert_eq!((report.figures.failed, report.wrong), (0, 0));
    assert!(matches!(run(1), Err(BenchError::Written)));
}

/// The corrections leave the count and the last row as they were, so the run's first check misses them, as it does a late write.
#[test]
fn answers_that_differ_because_others_have_written_are_not_called_wrong() {
    let (ledger, runtime) = (small_ledger(1), tokio::runtime::Runtime::new().unwrap());
    let sandbox = four_servers(&ledger);
    let limits = Limits { timeout: Duration::from_secs(55), ..Limits::default() };
    let phone = LightClient::new(&Servers::new(sandbox.network()).unwrap(), limits);
    let charities = BTreeSet::from_iter((0..1000).map(|n| ledger.entry(n).charity));
    runtime.block_on(join_all(charities.iter().map(async |&charity| {
        let sql = format!("UPDATE entries SET amount = amount + 1 WHERE charity = {charity} AND id < 1000");
        let outcome = openhand::write(&phone, sandbox.keys().of(charity), &sql).await.unwrap();
        assert_eq!(outcome.ending(), Some(&Ending::Committed));
    })));

    let run = bench::remote(sandbox.network(), sandbox.keys().clone(), ledger, &load(0), &Interrupt::default(), drop);
    let report = run.unwrap().report();
    assert_eq!((report.wrong, report.foreign_writes), (0, charities.len() as u64));
    assert!(report.undecided > 0 && !report.is_sound(), "{report:?}");
    assert!(report.unchecked.is_some_and(|why| why.contains("others have written")));
}

#[test]
fn the_saved_shares_of_three_machines_merge_into_one_checked_report() {
    let sandbox = four_servers(&small_ledger(1));
    let stages = ["1:0/0", "2:to:200/100", "2:200/100"].map(|stage| stage.parse().unwrap()).into();
    let schedule = Schedule { warm_up_seconds: 1, stages };
    let start_at = Some(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 10);
    let share = |machine| {
        let setting = Setting { machine, other_machines: 2, start_at, ..Setting::default() };
        let (load, keys) = (Load { schedule: schedule.clone(), setting, ..load(0) }, sandbox.keys().clone());
        let (run, mut file) =
            (bench::remote(sandbox.network(), keys, small_ledger(1), &load, &Interrupt::default(), drop), vec![]);
        run.unwrap().save(&mut file).unwrap();
        file
    };
    let files = thread::scope(|scope| [0, 1, 2].map(|n| scope.spawn(move || share(n))).map(|run| run.join().unwrap()));
    let read = |machine: usize| bench::Run::read(&files[machine][..]).unwrap();

    let alone = read(1).report();
    assert_eq!((alone.compared, &alone.missing_machines[..]), (0, &[0, 2][..]));
    assert!(alone.figures.writes.count > 90 && alone.figures.queries.waking.count > 20, "{alone:?}");
    assert!(matches!(read(1).merge(read(1)), Err(MergeError::Twice(1))));

    let report = read(2).merge(read(0)).unwrap().merge(read(1)).unwrap().report();
    let counts = Vec::from_iter(report.stages.iter().map(|stage| stage.figures.queries.all.count));
    assert!(matches!(counts[..], [0, 250..350, 340..460]), "{counts:?}");
    assert_eq!((report.figures.failed, report.wrong, report.undecided, report.foreign_writes), (0, 0, 0, 0));
    assert_eq!(report.compared, counts.iter().sum::<u64>());
    assert!(report.figures.query_calls.by_server.iter().all(|&calls| calls > 100), "{report:?}");
    assert!(report.figures.block_gap_ms.p50 > 0.0);
    let costs = report.figures.server_costs.unwrap();
    assert!(costs.server_cpu_s > 0.0 && costs.server_memory_bytes > 0 && costs.server_disk_bytes > 0, "{costs:?}");
}

/// As on separate machines: the folders travel without their data, and a liar stands in front of one server.
#[test]
fn servers_build_their_own_genesis_and_a_liar_speaks_tls() {
    let temp = tempfile::tempdir().unwrap();
    let dir = temp.path().join("network").display().to_string();
    let ports = troth_cli::cluster::local::Ports::reserve().unwrap();
    let ledger = "--rows 20000 --ids random";
    let succeeds = |command: String| Run::start(&command).wait().success();
    assert!(succeeds(format!("bench --found {dir} --server 127.0.0.1:{} --tls --seed 1 {ledger}", ports.first())));

    let genesis = |seed| succeeds(format!("bench --genesis {dir}/server-0 --keys {dir}/keys --seed {seed} {ledger}"));
    assert!(!genesis(1), "it must not replace data");
    std::fs::remove_dir_all(format!("{dir}/server-0/data")).unwrap();
    assert!(!genesis(2), "these are other rows");
    assert!(genesis(1));
    let mut cluster = troth_cli::cluster::local::Cluster::start(env!("CARGO_BIN_EXE_troth").as_ref(), dir.as_ref())
        .unwrap()
        .temporary();
    cluster.wait_until_ready(&Interrupt::default()).unwrap();

    let tls = format!("--tls-certificate {dir}/server-0/tls/certificate.pem --tls-key {dir}/server-0/tls/key.pem");
    let mut liar = Run::start(&format!("liar 0=slow --network {dir}/network.json --listen 127.0.0.1:0 {tls}"));
    let ready =
        read_until("ready https://", &mut liar.process.stdout).unwrap_or_else(|_| panic!("{}", liar.complaint()));
    let mut network = cluster.network().clone();
    network.servers[0].url = ready.trim().trim_start_matches("ready ").into();
    std::fs::write(format!("{dir}/slow.json"), serde_json::to_vec(&network).unwrap()).unwrap();

    std::fs::write(format!("{dir}/sql"), "SELECT max(_since) - min(_since) FROM entries").unwrap();
    let mut versions =
        Run::start(&format!("sql --network {dir}/slow.json --home {dir}/home --format json -f {dir}/sql"));
    let line = read_until("{", &mut versions.process.stdout).unwrap_or_else(|_| panic!("{}", versions.complaint()));
    // Sixteen blocks of 1,250 rows.
    assert_eq!(serde_json::from_str::<Value>(&line).unwrap()["rows"], json!([[(15 << 16) + 1_249]]), "{line}");

    let load = "--visits --impatient --queries-per-s 50 --rows-per-s 100 --warm-up 0 --seconds 2 --format json";
    let mut run = Run::start(&format!("bench --network {dir}/slow.json --keys {dir}/keys --seed 1 {ledger} {load}"));
    let line = read_until("{", &mut run.process.stdout).unwrap_or_else(|_| panic!("{}", run.complaint()));
    let report: Value = serde_json::from_str(&line).unwrap();
    assert_eq!([&report["failed"], &report["wrong"]], [0, 0], "{line}");
    assert!(report["queries"]["wait_ms"]["p50"].as_f64() >= Some(200.0) && report["compared"].as_u64() > Some(50));
}
