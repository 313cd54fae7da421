//! The protocol byte by byte: what no driver sends on request, and garbage.

use super::{KEY, Proxy, site, site_on};
use crate::harness::{Site, signal, until};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustix::process::Signal;
use std::{
    io::{Read, Write},
    net::{Shutdown, TcpStream},
};

const STARTUP: &[u8] = b"\0\0\0\x10\0\x03\0\0user\0a\0\0";

fn message(kind: u8, parts: &[&[u8]]) -> Vec<u8> {
    let body = parts.concat();
    [&[kind][..], &(body.len() as u32 + 4).to_be_bytes(), &body].concat()
}

fn query(sql: &str) -> Vec<u8> {
    message(b'Q', &[sql.as_bytes(), b"\0"])
}

fn parse(name: &str, sql: &str) -> Vec<u8> {
    message(b'P', &[name.as_bytes(), b"\0", sql.as_bytes(), b"\0\0\0"])
}

fn bind(portal: &str, statement: &str) -> Vec<u8> {
    message(b'B', &[portal.as_bytes(), b"\0", statement.as_bytes(), &[0; 7]])
}

fn execute(portal: &str, rows: u32) -> Vec<u8> {
    message(b'E', &[portal.as_bytes(), b"\0", &rows.to_be_bytes()])
}

fn sync() -> Vec<u8> {
    message(b'S', &[])
}

/// All that the proxy says before it closes the connection.
fn exchange(proxy: &Proxy, bytes: &[u8]) -> Vec<u8> {
    let (mut socket, mut reply) = (TcpStream::connect(("127.0.0.1", proxy.port)).unwrap(), Vec::new());
    let _ = (socket.write_all(bytes), socket.shutdown(Shutdown::Write), socket.read_to_end(&mut reply));
    reply
}

/// The replies to `messages`, each as its letter, and with what matters of a tag, an error or a status.
fn story(proxy: &Proxy, messages: &[Vec<u8>]) -> String {
    let mut socket = TcpStream::connect(("127.0.0.1", proxy.port)).unwrap();
    socket.write_all(&[STARTUP, &messages.concat(), &message(b'X', &[])].concat()).unwrap();
    let (mut told, mut head) = (Vec::new(), [0; 5]);
    while socket.read_exact(&mut head).is_ok() {
        let mut body = vec![0; u32::from_be_bytes(head[1..].try_into().unwrap()) as usize - 4];
        socket.read_exact(&mut body).unwrap();
        let text = String::from_utf8_lossy(&body);
        let fields = text.split('\0').filter(|field| field.starts_with(['C', 'P'])).map(|field| &field[1..]);
        told.push(match head[0] {
            b'C' | b'Z' => format!("{}({})", head[0] as char, text.trim_end_matches('\0')),
            b'E' => format!("E({})", Vec::from_iter(fields).join(" at ")),
            letter => (letter as char).to_string(),
        });
    }
    told.join(" ").split_once("Z(I) ").unwrap().1.into()
}

/// Sends `messages`, and returns how many rows come before the proxy is ready again.
fn count_rows(socket: &mut TcpStream, messages: &[u8]) -> usize {
    socket.write_all(messages).unwrap();
    let (mut rows, mut head) = (0, [0; 5]);
    while head[0] != b'Z' {
        socket.read_exact(&mut head).unwrap();
        socket.read_exact(&mut vec![0; u32::from_be_bytes(head[1..].try_into().unwrap()) as usize - 4]).unwrap();
        rows += usize::from(head[0] == b'D');
    }
    rows
}

#[test]
fn messages_are_answered_as_postgresql_would_and_garbage_harms_nothing() {
    let site = site();
    let proxy = Proxy::start(&site, &KEY);
    let five = || [parse("s", "SELECT id FROM entries WHERE id < 5"), bind("p", "s")].concat();
    let run = |sql: &str| [parse("", sql), bind("", ""), execute("", 0)].concat();
    let insert = |id| format!("INSERT INTO funds (id, charity) VALUES ({id}, 1)");
    let stories = [
        (vec![query(" ; -- nothing"), run(""), sync()], "I Z(I) 1 2 I Z(I)"),
        (
            vec![five(), execute("p", 2), execute("p", 9), sync(), execute("p", 1), sync()],
            "1 2 D D s D D D C(SELECT 3) Z(I) E(34000) Z(I)",
        ),
        (
            vec![query("BEGIN"), five(), execute("p", 4), sync(), execute("p", 0), sync()],
            "C(BEGIN) Z(T) 1 2 D D D D s Z(T) D C(SELECT 1) Z(T)",
        ),
        (
            vec![five(), five(), run("SELECT 1"), sync(), message(b'D', &[b"Ss\0"]), sync()],
            "1 2 E(42P05) Z(I) t T Z(I)",
        ),
        (vec![query("SELECT 'é'; SELECT nam FROM funds; SELECT 2")], "T D C(SELECT 1) E(42703 at 20) Z(I)"),
        // Nothing of a message with a syntax error runs, so no transaction begins.
        (vec![query("BEGIN; SELEKT"), query("SELECT 1")], "E(42601 at 8) Z(I) T D C(SELECT 1) Z(I)"),
        (vec![query("BEGN")], "E(42601 at 1) Z(I)"),
        (vec![run("BEGIN IMMEDIATE"), sync()], "E(42601) Z(I)"),
        (vec![run("BEGIN ISOLATION LEVEL SNAPSHOT"), sync()], "E(42601) Z(I)"),
        (vec![query("SELEKT; BEGIN")], "E(42601 at 1) Z(I)"),
        // PostgreSQL would run this BEGIN, so the write after it does not commit.
        (vec![query("BEGIN; TRUNCATE funds"), query(&insert(20))], "E(0A000) Z(E) E(25P02) Z(E)"),
        (vec![query(&format!("BEGN; {}; COMMIT", insert(20)))], "E(42601 at 1) Z(I)"),
        (vec![parse("", "SELECT 1; SELECT 2"), sync()], "E(42601) Z(I)"),
        // The last write gets no tag unless all have committed, and none commits without a Sync.
        (vec![run(&insert(20)), run(&insert(7)), sync()], "1 2 C(INSERT 0 1) 1 2 E(23505) Z(I)"),
        (vec![query(&format!("{}; {}", insert(20), insert(7)))], "C(INSERT 0 1) E(23505) Z(I)"),
        (vec![run(&insert(20)), message(b'H', &[])], "1 2 C(INSERT 0 1)"),
        (vec![run(&insert(21)), message(b'H', &[]), sync()], "1 2 C(INSERT 0 1) Z(I)"),
        // A Flush or a Close before the Sync still leaves it the only write, which commits with no guard.
        (vec![run(&insert(7)), message(b'H', &[]), message(b'C', &[b"P\0"]), sync()], "1 2 E(23505) Z(I)"),
        (vec![query("SELECT id FROM funds WHERE id >= 20")], "T D C(SELECT 1) Z(I)"),
        // A value that does not fit is found before the first row is sent, and before the write commits.
        (
            vec![
                query(&format!("{}; SELECT id + 9223372036854775800 FROM funds ORDER BY id", insert(22))),
                query("SELECT id FROM funds WHERE id = 22"),
            ],
            "C(INSERT 0 1) E(22003) Z(I) T C(SELECT 0) Z(I)",
        ),
        (vec![message(b'Q', &[b"UPDATE funds SET name = '\xff'\0"])], "E(22021) Z(I)"),
        // The connection outlasts a message that cannot be read, so that the rest of its transaction fails.
        (
            vec![
                query("BEGIN"),
                message(b'Q', &[b"SELECT 'Jos\xe9'\0"]),
                query("DELETE FROM funds"),
                query("ROLLBACK"),
            ],
            "C(BEGIN) Z(T) E(22021) Z(E) E(25P02) Z(E) C(ROLLBACK) Z(I)",
        ),
        (vec![message(b'Q', &[b"BEGIN; SELECT '\xe9'\0"])], "E(22021) Z(I)"),
        (vec![message(b'P', &[b"\0SELECT '\xe9'\0\0\0"]), run(&insert(23)), sync()], "E(22021) Z(I)"),
        (
            vec![query("BEGIN"), query(&" ".repeat(5 << 20)), query("DELETE FROM funds")],
            "C(BEGIN) Z(T) E(54000) Z(E) E(25P02) Z(E)",
        ),
        (vec![b"Q\x7f\xff\xff\xff".into()], "E(08P01)"),
    ];
    for (messages, told) in &stories {
        assert_eq!(story(&proxy, messages), *told);
    }

    assert!(exchange(&proxy, &[b"\0\0\0\x08\x04\xd2\x16\x2f", STARTUP].concat()).starts_with(b"NR"), "SSL is declined");
    let from_a_page = [b"POST / HTTP/1.1\r\n\r\n", STARTUP, &query("SELECT 1")].concat();
    assert!(!exchange(&proxy, &from_a_page).starts_with(b"R"));

    let (mut random, reader) = (StdRng::seed_from_u64(1), Proxy::start(&site, &[]));
    for (messages, _) in stories.iter().cycle().take(1500) {
        let mut bytes = [STARTUP, &messages.concat()].concat();
        for _ in 0..random.random_range(1..4) {
            let place = random.random_range(0..bytes.len());
            bytes[place] = [0, 0xff, random.random()][random.random_range(0..3)];
        }
        exchange(&reader, &bytes);
    }
    assert_eq!(reader.psql("SELECT name FROM funds WHERE id = 7").ok(), "Wells\n");
    assert!(!reader.stop().contains("panicked"));
}

const NUMBERS: &str = "CREATE TABLE t (id BIGINT PRIMARY KEY)";

/// Each story is told to a new connection, and its replies must end as given. Those endings are PostgreSQL 15's.
fn assert_endings(stories: &[(Vec<Vec<u8>>, &str)]) {
    let site = site_on(NUMBERS);
    let proxy = Proxy::start(&site, &KEY);
    let told = stories.iter().map(|(messages, ending)| (story(&proxy, messages), *ending));
    assert_eq!(Vec::from_iter(told.filter(|(told, ending)| !told.ends_with(ending))), []);
}

#[test]
fn a_rollback_closes_the_cursors_that_were_opened_in_what_it_undoes() {
    let (plain, held) = ("DECLARE c CURSOR FOR SELECT 1", "DECLARE c CURSOR WITH HOLD FOR SELECT 1");
    let fetch_after = |steps: &[&str]| Vec::from_iter(steps.iter().chain(&["FETCH c"]).map(|sql| query(sql)));
    let (insert, bound) = ("INSERT INTO t VALUES (1)", [parse("", "SELECT 1"), bind("c", ""), sync()].concat());
    assert_endings(&[
        (fetch_after(&["BEGIN", held, "ROLLBACK"]), "E(34000) Z(I)"),
        (fetch_after(&["BEGIN", held, "SELECT 1 / 0", "COMMIT"]), "E(34000) Z(I)"),
        (fetch_after(&["BEGIN", held, insert, insert, "COMMIT"]), "E(34000) Z(I)"),
        (fetch_after(&[&format!("{held}; SELECT 1 / 0")]), "E(34000) Z(I)"),
        (fetch_after(&["BEGIN", plain, "COMMIT"]), "E(34000) Z(I)"),
        (fetch_after(&[plain]), "E(25P01) Z(I) E(34000) Z(I)"),
        (fetch_after(&["BEGIN", "SAVEPOINT a", plain, "ROLLBACK TO a"]), "E(34000) Z(E)"),
        (fetch_after(&["BEGIN", "SAVEPOINT a", "SAVEPOINT b", held, "RELEASE b", "ROLLBACK TO a"]), "E(34000) Z(E)"),
        (vec![query("BEGIN; SAVEPOINT a"), bound, query("ROLLBACK TO a"), execute("c", 0), sync()], "E(34000) Z(E)"),
        // These were opened before what is undone.
        (fetch_after(&[held, "BEGIN", "ROLLBACK", "SELECT 1 / 0"]), "D C(FETCH 1) Z(I)"),
        (fetch_after(&[&format!("BEGIN; {held}; COMMIT; SELECT 1 / 0")]), "D C(FETCH 1) Z(I)"),
        (fetch_after(&["BEGIN; SAVEPOINT a", plain, "RELEASE a; SAVEPOINT b; ROLLBACK TO b"]), "D C(FETCH 1) Z(T)"),
    ]);
}

#[test]
fn a_portal_runs_once_and_as_it_was_bound() {
    let insert = |id| format!("INSERT INTO t VALUES ({id})");
    let open = |sql: &str| [parse("", sql), bind("p", "")].concat();
    let (begin, run) = (|| query("BEGIN"), || [execute("p", 0), sync()].concat());
    let run_unnamed = || [bind("", ""), execute("", 0), sync()].concat();
    assert_endings(&[
        (vec![begin(), open(&insert(1)), run(), run()], "C(INSERT 0 1) Z(T) E(55000) Z(E)"),
        (
            vec![begin(), open("COMMIT"), execute("p", 0), begin(), query(&insert(1)), run()],
            "C(INSERT 0 1) Z(T) E(34000) Z(E)",
        ),
        (
            vec![begin(), query(&insert(1)), open("SELECT id FROM t"), query(&insert(2)), run(), query("COMMIT")],
            "Z(T) D C(SELECT 1) Z(T) C(COMMIT) Z(I)",
        ),
        (vec![query("SELECT id FROM t")], "T D D C(SELECT 2) Z(I)"),
        (vec![parse("", &insert(3)), parse("", "SELECT 1; SELECT 2"), sync(), run_unnamed()], "E(26000) Z(I)"),
        (vec![parse("", &insert(4)), sync(), query("SELECT 1"), run_unnamed()], "E(26000) Z(I)"),
    ]);
}

/// JDBC's `getSQLKeywords` sends such a list.
#[test]
fn a_begin_inside_the_text_of_a_refused_query_opens_no_transaction() {
    let refused = "SELECT nothing('{before,begin}'::text[])";
    assert_endings(&[
        (vec![query(refused), query("SELECT 1")], "D C(SELECT 1) Z(I)"),
        (vec![parse("", refused), sync(), query("SELECT 1")], "D C(SELECT 1) Z(I)"),
    ]);
}

#[test]
fn a_catalogue_query_can_cast_to_char() {
    let sql = "SELECT relname FROM pg_class WHERE relname = 't' AND relkind = 'r'::CHAR";
    assert_endings(&[(vec![query(sql)], "D C(SELECT 1) Z(I)")]);
}

/// SQLAlchemy's reflection through asyncpg casts its parameters so. Their type has the OID 1042.
#[test]
fn so_can_it_cast_a_parameter() {
    let site = site_on(NUMBERS);
    let proxy = Proxy::start(&site, &[]);
    let sql = "SELECT relname FROM pg_class WHERE relname = 't' AND relkind = $1::CHAR";
    let bound = message(b'B', &[b"\0\0\0\0\0\x01\0\0\0\x03", b"row", b"\0\0"]);
    assert_eq!(story(&proxy, &[parse("", sql), bound, execute("", 0), sync()]), "1 2 D C(SELECT 1) Z(I)");
    let reply = exchange(&proxy, &[STARTUP, &parse("", sql), &message(b'D', &[b"S\0"]), &sync()].concat());
    let described = message(b't', &[&1u16.to_be_bytes(), &1042u32.to_be_bytes()]);
    assert!(reply.windows(described.len()).any(|bytes| bytes == described));
    // Here PostgreSQL would drop the parameter's trailing spaces.
    assert_eq!(story(&proxy, &[parse("", &format!("{sql} AND relname = $1::text")), sync()]), "E(0A000) Z(I)");
}

/// A driver makes a list of the value only if it is told its type, which has the OID 22.
#[test]
fn an_int2vector_is_described_as_one() {
    let site = site_on(NUMBERS);
    let reply = exchange(&Proxy::start(&site, &[]), &[STARTUP, &query("SELECT indoption FROM pg_index")].concat());
    let name = b"indoption\0";
    // The table and the number of the column come between its name and its type.
    let at = reply.windows(name.len()).position(|bytes| bytes == name).unwrap() + name.len() + 6;
    assert_eq!(u32::from_be_bytes(reply[at..at + 4].try_into().unwrap()), 22);
}

#[test]
fn a_boolean_is_cast_to_a_name_as_it_is_shown() {
    let sql = "SELECT relname FROM pg_class WHERE relname = 't' AND true::name = 't' AND true::text = 'true'";
    assert_endings(&[(vec![query(sql)], "D C(SELECT 1) Z(I)")]);
}

#[test]
fn a_write_that_is_flushed_before_its_sync_gets_its_rejection_in_place_of_its_rows() {
    let site = site_on("CREATE TABLE t (id BIGINT PRIMARY KEY, n INT CHECK (n > 0), parent BIGINT REFERENCES t);");
    let proxy = Proxy::start(&site, &KEY);
    for (values, told) in [
        ("(1)", "1 2 D C(INSERT 0 1) 1 Z(I)"),
        ("(2), (1)", "1 2 E(23505) Z(I)"),
        ("(2, 0)", "1 2 E(23514) Z(I)"),
        ("(2, 1, 9)", "1 2 E(23503) Z(I)"),
    ] {
        let write = parse("", &format!("INSERT INTO t VALUES {values} RETURNING id"));
        // The second Parse hides the Sync, as waiting for the replies would.
        let messages = [write, bind("", ""), execute("", 0), message(b'H', &[]), parse("", ""), sync()];
        assert_eq!(story(&proxy, &messages), told, "{values}");
    }
    assert_eq!(proxy.psql("SELECT id FROM t").ok(), "1\n");
}

/// Runs the statements outside BEGIN, with a Flush after each and one Sync at the end.
fn flushed(proxy: &Proxy, statements: impl IntoIterator<Item = String>) -> String {
    let one = |sql: String| [parse("", &sql), bind("", ""), execute("", 0), message(b'H', &[])];
    story(proxy, &Vec::from_iter(statements.into_iter().flat_map(one).chain([parse("", ""), sync()])))
}

#[test]
fn a_flushed_pipeline_is_one_transaction() {
    let site = site_on("CREATE TABLE t (id BIGINT PRIMARY KEY);");
    let proxy = Proxy::start(&site, &KEY);
    flushed(&proxy, (0..60).map(|id| format!("INSERT INTO t VALUES ({id}) RETURNING id")));
    assert_eq!(proxy.psql("SELECT count(*) FROM t").ok(), "60\n");
    assert_eq!(proxy.psql("SELECT count(*) FROM troth_receipts").ok(), "1\n");
}

#[test]
fn a_flush_does_not_abort_a_transaction_that_has_read_its_quota_or_the_receipts() {
    let site = site_on("CREATE TABLE t (id BIGINT PRIMARY KEY);");
    let proxy = with_staff_key(&site);
    for (n, table) in ["troth_quotas", "troth_receipts", "troth_key_scopes"].into_iter().enumerate() {
        let (read, write) =
            (format!("SELECT member FROM {table}"), |id| format!("INSERT INTO t VALUES ({id}) RETURNING id"));
        flushed(&proxy, [read.clone(), write(n)]);
        flushed(&proxy, ["SELECT id FROM t".into(), write(10 + n), read]);
    }
    assert_eq!(proxy.psql("SELECT id FROM t ORDER BY id").ok(), "0\n1\n2\n10\n11\n12\n");
}

#[test]
fn every_write_of_a_long_pipeline_gets_its_rejection_in_place_of_its_rows() {
    let site = site_on("CREATE TABLE t (id BIGINT PRIMARY KEY);");
    let writes = (0..7).map(|n| format!("INSERT INTO t VALUES ({}) RETURNING id", n % 6));
    let told = flushed(&Proxy::start(&site, &KEY), writes);
    assert!(told.contains("E(23505)"), "{told}");
    assert_eq!(told.matches("C(INSERT").count(), 6, "the repeated key was answered as if it were stored");
}

#[test]
fn a_flush_aborts_no_repeatable_read_of_the_receipts() {
    let site = site_on("CREATE TABLE t (id BIGINT PRIMARY KEY);");
    let proxy = Proxy::start(&site, &KEY);
    let mut messages = vec![query("SET default_transaction_isolation = 'repeatable read'")];
    for sql in ["SELECT id FROM t", "INSERT INTO t VALUES (1) RETURNING id", "SELECT member FROM troth_receipts"] {
        messages.extend([parse("", sql), bind("", ""), execute("", 0), message(b'H', &[])]);
    }
    messages.extend([parse("", ""), sync()]);
    assert!(!story(&proxy, &messages).contains("E(40001)"));
}

/// A proxy whose key may use one percent of its member's quota.
fn with_staff_key(site: &Site) -> Proxy {
    let key = site.run(&["key", "new", "ana.key"]).stdout;
    let proof = site.run(&["key", "prove", "ana.key", "--network", "net/network.json", "--member", "1"]).stdout;
    let proof = proof.split(|letter: char| !letter.is_ascii_hexdigit()).find(|word| word.len() == 128).unwrap();
    site.sql(&format!("GRANT KEY '{}' TO 'Ana' WITH PROOF '{proof}' QUOTA 1 PERCENT", key.trim())).expect("committed");
    Proxy::start(site, &["--key", "ana.key"])
}

#[test]
fn a_flush_does_not_take_the_last_room_of_its_key_or_member() {
    let mut site = Site::new();
    site.write("schema.sql", "CREATE TABLE t (id BIGINT PRIMARY KEY, body TEXT);");
    site.up(&["--servers", "1", "--schema", "schema.sql", "--quota", "1", "--quota-per-day", "1"]);
    let insert = |ids: std::ops::Range<u32>| {
        let rows = Vec::from_iter(ids.map(|id| format!("({id}, '{}')", "a".repeat(10_000))));
        [format!("INSERT INTO t VALUES {} RETURNING id", rows.join(", "))]
    };
    let [staff, member] = [with_staff_key(&site), Proxy::start(&site, &KEY)];
    flushed(&staff, insert(0..2));
    story(&member, &[query(&insert(2..37)[0])]);
    flushed(&member, insert(37..80));
    assert_eq!(member.psql("SELECT count(*) FROM t").ok(), "80\n");
}

#[test]
fn a_flushed_write_that_its_key_may_not_make_gets_its_rejection_in_place_of_its_rows() {
    let mut site = Site::new();
    site.write("schema.sql", "CREATE TABLE t (id BIGINT PRIMARY KEY, body TEXT);");
    site.up(&["--servers", "1", "--schema", "schema.sql", "--quota", "1", "--quota-per-day", "1"]);
    let [staff, member] = [with_staff_key(&site), Proxy::start(&site, &KEY)];
    let alter = |limit| {
        let key = member.psql("SELECT encode(key, 'hex') FROM troth_key_scopes").out;
        member.psql(&format!("ALTER KEY '{}' {limit}", key.trim())).ok();
    };
    // A proxy that has made no write may still be shown the state before another's.
    let told = |key: &str| {
        let proxy = Proxy::start(&site, &["--strict", "--key", key]);
        flushed(&proxy, ["INSERT INTO t VALUES (0) RETURNING id".into()])
    };
    let fill = |proxy: &Proxy, ids: std::ops::Range<u32>| {
        let rows = Vec::from_iter(ids.map(|id| format!("({id}, '{}')", "a".repeat(10_000))));
        story(proxy, &[query(&format!("INSERT INTO t VALUES {}", rows.join(", ")))])
    };
    alter("FOR DELETE");
    assert_eq!(told("ana.key"), "1 2 E(42501) Z(I)");
    alter("FOR ALL VALID UNTIL '2001-01-01'");
    assert_eq!(told("ana.key"), "1 2 E(42501) Z(I)");
    alter("VALID UNTIL '2999-01-01'");
    fill(&staff, 1..4);
    assert_eq!(told("ana.key"), "1 2 E(53100) Z(I)");
    (1..4).for_each(|n| drop(fill(&member, 50 * n..50 * n + 45)));
    assert_eq!(told(KEY[1]), "1 2 E(53100) Z(I)");
}

const DOUBLE_ENTRIES: &str = "CREATE TABLE t (id BIGINT PRIMARY KEY, entry INT NOT NULL, amount BIGINT NOT NULL);
    ALTER TABLE t ADD CONSTRAINT balanced FOR EACH (entry) CHECK (sum(amount) = 0);";

#[test]
fn a_double_entry_need_not_balance_in_the_middle_of_a_pipeline() {
    let site = site_on(DOUBLE_ENTRIES);
    let proxy = Proxy::start(&site, &KEY);
    let told =
        flushed(&proxy, ["1, 1, 50", "2, 1, -50"].map(|row| format!("INSERT INTO t VALUES ({row}) RETURNING id")));
    assert_eq!(proxy.psql("SELECT count(*) FROM t").ok(), "2\n", "{told}");
}

/// A later write could still balance it. PostgreSQL sends the same messages for a deferred constraint.
#[test]
fn a_flushed_write_that_breaks_a_rule_over_sums_is_rejected_at_its_sync() {
    let site = site_on(DOUBLE_ENTRIES);
    let proxy = Proxy::start(&site, &KEY);
    let told = flushed(&proxy, ["INSERT INTO t VALUES (1, 1, 50) RETURNING id".into()]);
    assert_eq!(told, "1 2 D C(INSERT 0 1) 1 E(23514) Z(I)");
    assert_eq!(proxy.psql("SELECT count(*) FROM t").ok(), "0\n");
}

#[test]
fn a_lone_write_returns_its_uuid_although_its_sync_comes_apart_from_its_flush() {
    let site = site_on("CREATE TABLE t (id UUID PRIMARY KEY DEFAULT gen_random_uuid(), body TEXT);");
    let proxy = Proxy::start(&site, &KEY);
    let mut socket = TcpStream::connect(("127.0.0.1", proxy.port)).unwrap();
    let write = parse("", "INSERT INTO t (body) VALUES ('a') RETURNING id");
    socket.write_all(&[STARTUP, &write, &bind("", ""), &execute("", 0), &message(b'H', &[])].concat()).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(200));
    socket.write_all(&[sync(), message(b'X', &[])].concat()).unwrap();
    socket.read_to_end(&mut Vec::new()).unwrap();
    assert_eq!(proxy.psql("SELECT body FROM t").ok(), "a\n");
}

#[test]
fn a_lone_write_returns_its_uuid_although_its_sync_is_late() {
    let site = site_on("CREATE TABLE t (id UUID PRIMARY KEY DEFAULT gen_random_uuid(), body TEXT);");
    let proxy = Proxy::start(&site, &KEY);
    // A Parse after the Flush hides the Sync, as its late arrival would.
    let told = flushed(&proxy, ["INSERT INTO t (body) VALUES ('a') RETURNING id".into()]);
    assert!(!told.contains("E(0A000"), "it was taken for a part of a longer transaction");
    assert_eq!(told, "1 2 D C(INSERT 0 1) 1 Z(I)");
}

/// This is what `pg-cursor` sends. A Parse after the Flush hides the Sync, which that driver sends once it has handed the rows over.
#[test]
fn a_write_through_a_drivers_cursor_commits_before_its_rows_are_sent() {
    let site = site_on(DOUBLE_ENTRIES);
    let proxy = Proxy::start(&site, &KEY);
    let through_cursor = |rows: &str| {
        let write = parse("", &format!("INSERT INTO t VALUES {rows} RETURNING id"));
        let read = [execute("c", 1), message(b'H', &[])].concat();
        story(&proxy, &[write, bind("c", ""), read.clone(), read, parse("", ""), sync()])
    };
    assert_eq!(through_cursor("(1, 1, 50)"), "1 2 E(23514) Z(I)");
    assert_eq!(through_cursor("(1, 1, 50), (2, 1, -50)"), "1 2 D s D C(INSERT 0 1) 1 Z(I)");
    assert_eq!(proxy.psql("SELECT count(*) FROM t").ok(), "2\n");
}

#[test]
fn a_write_stays_in_the_home_if_its_client_has_gone_before_its_outcome() {
    let site = site_on("CREATE TABLE t (id INT PRIMARY KEY, n INT);");
    let proxy = Proxy::start(&site, &KEY);
    let mut names = std::fs::read_dir(site.path(".")).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    let home = names.find(|name| name.starts_with("proxy-")).unwrap();
    let outbox = site.path(format!("{home}/{}.outbox", site.network().id));
    // The proxy is paused meanwhile, so the client has gone before the outcome is known.
    let send_and_leave = |sql: &str| {
        let mut socket = TcpStream::connect(("127.0.0.1", proxy.port)).unwrap();
        count_rows(&mut socket, STARTUP);
        signal(proxy.process.id(), Signal::STOP);
        socket.write_all(&query(sql)).and_then(|()| socket.shutdown(Shutdown::Write)).unwrap();
        signal(proxy.process.id(), Signal::CONT);
        socket.read_to_end(&mut Vec::new()).unwrap();
    };
    proxy.psql("INSERT INTO t VALUES (1, 0), (2, 0)").ok();
    until("the proxy has forgotten the write", || outbox.read_dir().unwrap().next().is_none());
    send_and_leave("INSERT INTO t VALUES (3, 0)");
    let told = site.run(&["outcome", "--network", "net/network.json", "--home", &home]);
    assert!(told.stdout.contains("committed"), "{}{}", told.stdout, told.stderr);

    let batch = "BATCH 2 UPDATE t SET n = n + 1";
    send_and_leave(batch);
    let again = proxy.psql(batch);
    assert!(again.ok() == "UPDATE 0\n" && again.err.contains("An earlier run"), "{}{}", again.out, again.err);
    assert_eq!(proxy.psql(batch).ok(), "UPDATE 3\n");
    assert_eq!(proxy.psql("SELECT DISTINCT n FROM t").ok(), "2\n");
}

#[test]
fn a_prepared_query_on_the_catalogues_sees_a_later_change() {
    let site = site_on("CREATE TABLE funds (id INT PRIMARY KEY);");
    let proxy = Proxy::start(&site, &["--strict"]);
    let mut socket = TcpStream::connect(("127.0.0.1", proxy.port)).unwrap();
    let mut count_rows = |messages: &[u8]| count_rows(&mut socket, messages);
    count_rows(STARTUP);
    let columns = "SELECT column_name FROM information_schema.columns WHERE table_name = 'funds'";
    count_rows(&[parse("s", columns), sync()].concat());
    crate::governance::pass(&site, "ALTER TABLE funds ADD frozen BOOLEAN");
    assert_eq!(count_rows(&[bind("", "s"), execute("", 0), sync()].concat()), 2);
    crate::governance::pass(&site, "ALTER TABLE funds ADD name TEXT");
    assert_eq!(count_rows(&query("EXECUTE s")), 3);

    let pounds = query("SELECT sum(id) / 100 FROM funds");
    count_rows(&query("BEGIN ISOLATION LEVEL REPEATABLE READ"));
    assert_eq!(count_rows(&pounds), 1);
    crate::governance::pass(&site, "ALTER TABLE funds ALTER id TYPE BIGINT");
    assert_eq!(count_rows(&pounds), 0, "an open transaction has computed with a wider type");
}
