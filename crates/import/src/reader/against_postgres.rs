//! Randomly damaged files, read as `troth import` and `--load` read them with `--verbatim`, and by PostgreSQL's COPY.
//!
//! Every line must be empty, part of a row, or named as bad. COPY must read the same rows from the lines of the good
//! records, and from the whole file if both accept it.

#[path = "../../../testkit/tests/agreement/postgres/oracle.rs"]
#[allow(dead_code, unused_imports, clippy::duplicate_mod, reason = "only its server is used here")]
mod oracle;

use super::{Mapping, Options, Rows};
use oracle::{Connection, Engine, Server};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Rng, seq::IndexedRandom};
use std::{fs::Permissions, os::unix::fs::PermissionsExt};
use tempfile::NamedTempFile;
use troth_model::{Table, Value};

const FILES: u64 = 5000;
/// The file leaves the key out, so that a repeated line is no error.
const SCHEMA: &str =
    "CREATE TABLE t (id BIGINT DEFAULT 0 PRIMARY KEY, a TEXT, n INT, at TIMESTAMPTZ(0), b BYTEA, z TEXT)";
const HEADER: &str = "a,n,at,b,z";
const SELECT: &str = "SELECT encode(convert_to(a, 'UTF8'), 'hex'), n, extract(epoch FROM at)::bigint, encode(b, 'hex'), \
    encode(convert_to(z, 'UTF8'), 'hex') FROM t ORDER BY id";

const TEXTS: [&str; 10] = [
    "",
    "\"\"",
    "plain",
    " é ",
    "\"quoted\"",
    "\"a, b\"",
    "\"say \"\"no\"\"\"",
    "\"one\ntwo\"",
    "\"one\r\n,7,,,\rtwo\"",
    "\"\n,8,,,\n\"",
];
const NUMBERS: [&str; 4] = ["", "-5", "\"12\"", "2147483647"];
const TIMES: [&str; 4] = ["", "2026-03-01", "\"2026-03-01 12:00:00+01\"", "1999-12-31T23:59:59Z"];
const BYTES: [&str; 4] = ["", "\\x", "\\x00ff", "\"\""];
const DAMAGE: [&[u8]; 14] =
    [b"\"", b"\"", b"\"\"", b"\r", b"\r", b"\n", b"\r\n", b",", b" ", b"\\", b"0", b"\0", b"\xff", b"\xef\xbb\xbf"];
/// Fields that PostgreSQL reads in its own way.
const ODD_FIELDS: [&str; 6] = ["20260301", "260301", "2026060", "00ff", "\\N", "a\"b\"c"];

type Row = Vec<Option<String>>;

#[test]
fn every_line_of_a_damaged_file_is_read_as_postgres_reads_it_or_is_named() {
    let server = Server::start();
    let mut postgres = server.new_database();
    postgres.ask(&SCHEMA.replace("BIGINT DEFAULT 0", "BIGSERIAL"));
    let mut schema = troth_sql::Schema::new();
    schema.read(SCHEMA).unwrap();
    let catalogue = schema.finish();
    let (_, table) = catalogue.find("t").unwrap();

    let (mut whole, mut in_part) = (0, 0);
    for seed in 0..FILES {
        let (end, body, is_damaged) = random_file(&mut Rng::seed_from_u64(seed));
        let file = [HEADER.as_bytes(), end.as_bytes(), &body].concat();
        let case = format!("seed {seed}: {}", file.escape_ascii());
        let PagedQuery { rows, good_lines, is_whole } = read(&file, table, &case);
        assert!(is_whole || is_damaged, "{case}");
        match copy(&mut postgres, &good_lines, false) {
            Ok(theirs) => assert_eq!(rows, theirs, "{case}"),
            Err(why) => assert!(is_an_extension(&why), "{why}, {case}"),
        }
        if let (true, Ok(theirs)) = (is_whole, copy(&mut postgres, &file, true)) {
            assert_eq!(rows, theirs, "{case}");
            whole += 1;
        }
        in_part += u64::from(!is_whole && !rows.is_empty());
    }
    assert!(whole > FILES / 5 && in_part > FILES / 5, "{whole} files were read whole, and {in_part} in part");
}

/// Returns the header's line end, what follows it, and whether that was damaged.
fn random_file(rng: &mut Rng) -> (&'static str, Vec<u8>, bool) {
    let end = *["\n", "\r\n", "\r"].choose(rng).unwrap();
    let (mut body, mut is_damaged) = (Vec::new(), false);
    for _ in 0..rng.random_range(1..8) {
        let mut fields = [&TEXTS[..], &NUMBERS, &TIMES, &BYTES, &TEXTS].map(|choices| *choices.choose(rng).unwrap());
        if rng.random_ratio(1, 20) {
            (fields[rng.random_range(0..5)], is_damaged) = (ODD_FIELDS.choose(rng).unwrap(), true);
        }
        body.extend((fields.join(",") + end).bytes());
    }
    for _ in 0..rng.random_range(0..4) {
        let at = rng.random_range(0..=body.len());
        let (lost, added) = match rng.random_range(0..10) {
            0 => (body.len(), &b""[..]),
            1 => (rng.random_range(0..30), &b""[..]),
            2..5 => (1, &b""[..]),
            _ => (rng.random_range(0..2), *DAMAGE.choose(rng).unwrap()),
        };
        body.splice(at..body.len().min(at + lost), added.iter().copied());
        is_damaged = true;
    }
    (end, body, is_damaged)
}

struct PagedQuery {
    rows: Vec<Row>,
    /// The lines from which the rows were read, each record ending in a line feed.
    good_lines: Vec<u8>,
    is_whole: bool,
}

/// Also checks that no line goes unaccounted for.
fn read(file: &[u8], table: &Table, case: &str) -> PagedQuery {
    let mapping = Mapping { options: Options { verbatim: true, ..Options::default() }, ..Mapping::default() };
    let (lines, mut rows) = (lines(file), Rows::open(file, table, &mapping, &std::env::temp_dir()).unwrap());
    let mut reading = PagedQuery { rows: Vec::new(), good_lines: Vec::new(), is_whole: true };
    let mut done = 1;
    loop {
        let has_more = rows.advance();
        let first = if matches!(has_more, Ok(false)) { lines.len() } else { rows.line() as usize - 1 };
        assert!(done <= first && lines[done..first].iter().all(|line| without_end(line).is_empty()), "{case}");
        if !matches!(has_more, Ok(true)) {
            return PagedQuery { is_whole: reading.is_whole && has_more.is_ok(), ..reading };
        }
        done = rows.record.last_line as usize;
        match rows.row() {
            Ok(row) => {
                reading.rows.push(row[1..].iter().map(show).collect());
                reading.good_lines.extend([without_end(&lines[first..done].concat()), b"\n"].concat());
            }
            Err(why) => {
                assert!(done == first + 1 || why.to_string().contains(&format!("line {done}")), "{case}");
                reading.is_whole = false;
            }
        }
    }
}

/// Splits a file as an editor would, knowing nothing of quotes.
fn lines(file: &[u8]) -> Vec<&[u8]> {
    let has_bare_returns =
        file[HEADER.len()..].iter().find(|byte| **byte != b'\r') != Some(&b'\n') && file[HEADER.len()] == b'\r';
    file.chunk_by(|&byte, &next| byte != b'\n' && !(has_bare_returns && byte == b'\r' && next != b'\n')).collect()
}

fn without_end(line: &[u8]) -> &[u8] {
    &line[..line.iter().rposition(|byte| !b"\r\n".contains(byte)).map_or(0, |last| last + 1)]
}

fn show(value: &Value) -> Option<String> {
    match value {
        Value::Null => None,
        Value::Int(n) => Some(n.to_string()),
        Value::Bytes(bytes) => Some(hex::encode(bytes)),
    }
}

fn copy(postgres: &mut Connection, bytes: &[u8], has_header: bool) -> Result<Vec<Row>, String> {
    // The server may run as another user.
    let file = NamedTempFile::with_prefix_in("troth-copy-", "/tmp").unwrap();
    std::fs::write(&file, bytes).unwrap();
    file.as_file().set_permissions(Permissions::from_mode(0o644)).unwrap();
    postgres.ask("DELETE FROM t");
    let copy = format!("COPY t ({HEADER}) FROM '{}' (FORMAT csv, HEADER {has_header})", file.path().display());
    postgres.run(&copy.as_str().into()).map_err(|failure| failure.message)?;
    Ok(postgres.ask(SELECT).rows)
}

/// Troth also takes `""` for NULL where the type has no empty value, and unix seconds for a time.
fn is_an_extension(why: &str) -> bool {
    let field = why.rsplit_once(": ").map_or("?", |(_, field)| field.trim_matches('"'));
    field.is_empty() || (why.contains("time") && field.trim().parse::<i64>().is_ok())
}
