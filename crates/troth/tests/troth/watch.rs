//! `troth watch`, whose record must equal the table's history whatever servers do.

use crate::harness::{Site, until};
use serde_json::{Value, json};
use std::{fs::File, process::Child};

const SCHEMA: &str = "CREATE TABLE t (id BIGINT PRIMARY KEY, fund BIGINT, amount BIGINT, memo TEXT);";
const QUERY: &str = "SELECT id, amount FROM t WHERE fund = 7 AND abs(amount) > 10";

/// A `troth watch` that prints to the file `name`. Dropping it kills it.
pub struct Watcher {
    process: Child,
    name: &'static str,
}

impl Watcher {
    pub fn start(site: &Site, name: &'static str, options: &[&str], sql: &str) -> Self {
        Self::with_timeout(site, name, "55", options, sql)
    }

    fn with_timeout(site: &Site, name: &'static str, seconds: &str, options: &[&str], sql: &str) -> Self {
        let mut command = site.troth(&["watch", "--format", "json", "--timeout", seconds, "-c", sql]);
        command.args(options).args(["--home", &format!("{name}.home")]);
        let file = |name: &str| File::create(site.path(name)).unwrap();
        let notes = format!("{name}.notes");
        let watcher = Self { process: command.stdout(file(name)).stderr(file(&notes)).spawn().unwrap(), name };
        until("it is watching", || site.read(&notes).contains("Watching"));
        watcher
    }

    /// Its lines, once it has printed that of `height`. The rows of each are sorted.
    pub fn record(&self, site: &Site, height: &Value) -> Vec<Value> {
        let last = format!("{{\"height\":{height},");
        let mut text = String::new();
        until("it has heard of the last write", || {
            text = site.read(self.name);
            text.ends_with('\n') && text.contains(&last)
        });
        let sorted = |line| {
            let mut line: Value = serde_json::from_str(line).unwrap();
            for rows in ["added", "removed"] {
                line[rows].as_array_mut().unwrap().sort_by_key(|row| row[0].as_i64());
            }
            line
        };
        text.lines().map(sorted).collect()
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

fn site(options: &[&str]) -> Site {
    let mut site = Site::new();
    site.write("schema.sql", SCHEMA);
    site.up(&[&["--schema", "schema.sql"], options].concat());
    site
}

/// Returns the height of the write.
fn write(site: &Site, statements: &str) -> Value {
    site.write("write.sql", format!("BEGIN; {statements}; COMMIT;"));
    let mut outcome = site.run(&Site::sql_args(&["-f", "write.sql"])).lines().pop().unwrap();
    assert_eq!(outcome["status"], "committed", "{outcome}");
    outcome["height"].take()
}

fn change(height: Value, added: Value, removed: Value) -> Value {
    json!({"height": height, "added": added, "removed": removed})
}

#[test]
fn among_liars_and_across_a_restart_no_change_is_missed_or_repeated() {
    let site = site(&["--servers", "5", "--liar", "0=omitting,1=stale,2=silent,3=another"]);
    let start = write(&site, "INSERT INTO t VALUES (1, 7, 100, '')").to_string();
    let options = ["--network", "net/liars.json", "--cursor", "cursor", "--after", &start];
    let first = Watcher::start(&site, "first", &options, QUERY);

    let height = write(&site, "INSERT INTO t VALUES (2, 7, 200, ''), (3, 8, 300, ''), (4, 7, 4, '')");
    let mut expected = vec![change(height, json!([[2, 200]]), json!([]))];
    write(&site, "UPDATE t SET memo = 'not selected'");
    write(&site, "INSERT INTO t VALUES (5, 7, 500, ''); DELETE FROM t WHERE id = 5");
    let height = write(&site, "UPDATE t SET amount = amount + 10 WHERE id IN (1, 3, 4)");
    expected.push(change(height.clone(), json!([[1, 110], [4, 14]]), json!([[1, 100]])));
    assert_eq!(first.record(&site, &height), expected);
    until("it has stored its height", || site.read("cursor").trim().parse().ok() >= height.as_u64());
    drop(first);

    let height = write(&site, "UPDATE t SET fund = 15 - fund WHERE id IN (2, 3)");
    let mut expected = vec![change(height, json!([[3, 310]]), json!([[2, 200]]))];
    expected.push(change(write(&site, "DELETE FROM t WHERE id = 3"), json!([]), json!([[3, 310]])));
    let second = Watcher::start(&site, "second", &options, QUERY);
    let height = write(&site, "DELETE FROM t");
    expected.push(change(height.clone(), json!([]), json!([[1, 110], [4, 14]])));
    assert_eq!(second.record(&site, &height), expected);
}

#[test]
fn a_backlog_that_is_too_large_to_hold_comes_in_the_order_of_its_heights() {
    let site = site(&["--servers", "1"]);
    let memo = "m".repeat(50_000);
    let rows = |amount: i64| Value::from_iter((0..10).map(|id| json!([id, amount, memo])));
    let values = Vec::from_iter((0..10).map(|id| format!("({id}, 7, 0, '{memo}')"))).join(",");
    let mut expected = vec![change(write(&site, &format!("INSERT INTO t VALUES {values}")), rows(0), json!([]))];
    for amount in 1..=20 {
        expected.push(change(write(&site, "UPDATE t SET amount = amount + 1"), rows(amount), rows(amount - 1)));
    }
    let options = ["--network", "net/network.json", "--after", "0"];
    let watcher = Watcher::start(&site, "all", &options, "SELECT id, amount, memo FROM t ORDER BY amount DESC");
    assert!(watcher.record(&site, &expected[20]["height"]) == expected);
}

#[test]
fn silence_is_reported_and_the_subscription_outlasts_it() {
    let mut site = site(&["--servers", "1"]);
    let mut command = site.troth(&["watch", "--network", "net/network.json", "--home", "watcher", "--timeout", "10"]);
    command.args(["-c", QUERY]).stdout(File::create(site.path("changes")).unwrap());
    site.spawn_aloud(9, command);
    until("it is watching", || site.read("said-9").contains("Watching"));
    site.kill([0]);
    until("it reports the silence", || site.read("said-9").contains("Nothing is proven after height"));
    site.serve(0);
    write(&site, "INSERT INTO t VALUES (1, 7, 4321, '')");
    until("it prints the change", || site.read("changes").contains("4321"));
}

#[test]
fn a_query_whose_changes_are_not_those_of_its_rows_is_refused() {
    let site = Site::new();
    site.write("schema.sql", SCHEMA);
    let server = format!("127.0.0.1:{}", site.ports.first());
    assert_eq!(site.run(&["cluster", "init", "net", "--server", &server, "--schema", "schema.sql"]).code, 0);
    for sql in [
        "SELECT sum(amount) FROM t",
        "SELECT DISTINCT fund FROM t",
        "SELECT id, count(*) OVER () FROM t",
        "SELECT * FROM t LIMIT 5",
        "SELECT * FROM t a JOIN t b ON a.id = b.fund",
        "SELECT * FROM t FOR SYSTEM_TIME ALL",
        "SELECT * FROM t FOR SYSTEM_TIME AS OF HEIGHT 1",
        "SELECT * FROM t WHERE _until IS NULL",
        "DELETE FROM t",
    ] {
        let output =
            site.run(&["watch", "--network", "net/network.json", "--home", "home", "--format", "json", "-c", sql]);
        assert!(output.expect("invalid")["reason"].to_string().contains("can be watched"), "{sql}");
    }
}

/// The first line of a `troth watch` that resumes with `options`, on another network than the one that it last watched.
fn first_note_on_another_network(options: impl for<'a> Fn(&'a str, &'a str) -> Vec<&'a str>) -> String {
    let (first, second) = (site(&["--servers", "1"]), site(&["--servers", "1"]));
    drop(Watcher::start(&first, "first", &["--network", "net/network.json", "--cursor", "cursor"], QUERY));
    for name in ["cursor", "cursor.header"] {
        _ = std::fs::copy(first.path(name), second.path(name));
    }
    let height = first.read("cursor");
    until("it has passed that height", || write(&second, "DELETE FROM t").as_u64() > height.trim().parse().ok());
    let mut command = second.troth(&["watch", "--network", "net/network.json", "--timeout", "55", "-c", QUERY]);
    command
        .args(options(height.trim(), &first.network().id.to_string()))
        .stderr(File::create(second.path("notes")).unwrap());
    let _watcher = Watcher { process: command.spawn().unwrap(), name: "" };
    until("it has decided", || second.read("notes").contains('\n'));
    second.read("notes")
}

#[test]
fn a_cursor_of_another_history_is_refused() {
    let note = first_note_on_another_network(|_, _| vec!["--cursor", "cursor"]);
    assert!(note.contains("the cursor is of another network"), "{note}");
}

#[test]
fn a_height_of_another_networks_history_is_refused() {
    let note = first_note_on_another_network(|height, history| vec!["--after", height, "--history", history]);
    assert!(note.contains("a history that this network has not begun"), "{note}");
}

#[test]
fn a_watcher_outlasts_a_process_that_keeps_its_home_locked() {
    let site = site(&["--servers", "1"]);
    let watcher = Watcher::with_timeout(&site, "shared", "3", &["--network", "net/network.json"], QUERY);
    let mut files = std::fs::read_dir(site.path("shared.home")).unwrap().map(|file| file.unwrap().path());
    let lock = File::open(files.find(|path| path.extension().is_some_and(|it| it == "lock")).unwrap()).unwrap();
    lock.lock().unwrap();
    let height = write(&site, "INSERT INTO t VALUES (1, 7, 100, '')");
    until("it has waited in vain", || (site.read("shared") + &site.read("shared.notes")).lines().count() > 1);
    assert_eq!(site.read("shared"), "");
    lock.unlock().unwrap();
    assert_eq!(watcher.record(&site, &height), [change(height, json!([[1, 100]]), json!([]))]);
}
