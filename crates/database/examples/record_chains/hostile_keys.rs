//! Keys that are chosen to make long paths, combs, and chains of segments that split and unite.
//!
//! This network has no quotas, which covers that kind of catalogue too.

use crate::recorder::{MEMBERS, Recorder, joined};
use troth_model::{Governance, Range, Reads, Transaction, Value};

const FAMILIES: i64 = 8;
const DEEP_LEVELS: i64 = 600;

pub fn record() -> Recorder {
    let row = |family, level| ("paths", vec![Value::Bytes(path(family, level)), 0.into(), Value::Null]);
    let rows = (0..FAMILIES).flat_map(|family| (0..depth(family)).map(move |level| row(family, level)));
    let heavy_row =
        |level| ("deep", vec![Value::Bytes(path(0, level)), level.into(), "a".repeat(7000).as_str().into()]);
    let mut chain = Recorder::new(&[], rows.chain((0..DEEP_LEVELS).map(heavy_row)).collect());
    deep_paths(&mut chain);
    let mut serial = 0;
    for _ in 0..300 {
        let transactions = Vec::from_iter((0..chain.draw(1..4)).map(|_| {
            let family = chain.draw(0..FAMILIES);
            let statements = (0..chain.draw(1..3)).map(|_| statement(&chain, family, &mut serial));
            let roll_back = (chain.draw(0..8) == 0).then(|| "ASSERT (SELECT count(*) FROM paths) = 0".into());
            chain.sql(chain.draw(0..MEMBERS), &joined(statements.chain(roll_back), ";"))
        }));
        chain.commit(transactions);
    }
    chain.expect("no_governance", chain.govern(Governance::AdvanceJob));
    for family in 0..FAMILIES {
        let range = format!("id >= {} AND id < {}", literal(&[family as u8 + 1]), literal(&[family as u8 + 2]));
        chain.commit([chain.sql(0, &format!("DELETE FROM paths WHERE {range}"))]);
    }
    chain
}

/// The rows of `deep` are too heavy for combs, so their paths are hundreds of branches long.
fn deep_paths(chain: &mut Recorder) {
    for level in (0..DEEP_LEVELS).step_by(7) {
        let id = literal(&path(0, level));
        let look_up = format!("ASSERT EXISTS (SELECT * FROM deep WHERE id = {id});");
        // The estimate of an index's cost gives up on a long path, and sooner if the condition is large.
        let list = joined((0..chain.pick(&[2, 2, 27, 28, 29, 60])).map(|n| (-1 - n).to_string()), ", ");
        let range = format!("id BETWEEN {id} AND {}", literal(&path(0, level + 2)));
        let condition = chain.condition("deep", &format!("{range} OR n IN ({list})"));
        let ranges = vec![Range { table: chain.table("deep"), condition, last: None }];
        let reads = Some(Reads { height: chain.replica.header.height, ranges });
        let reader = Transaction { reads, ..chain.sql(0, "") };
        let update = format!("UPDATE deep SET n = n + 1 WHERE id = {id}");
        chain.commit([reader, chain.sql(0, &look_up.repeat(2)), chain.sql(0, &update)]);
    }
}

/// Some families start as one segment that is about to split, and others as many combs.
fn depth(family: i64) -> i64 {
    [1500, 800, 500, 440, 700, 300, 100, 30][family as usize]
}

/// Each level shares a longer prefix with the next than with the one before. Odd families lean to the left.
pub fn path(family: i64, level: i64) -> Vec<u8> {
    let level = level as usize;
    let (run, last) = match family % 2 {
        0 => (vec![0xff; level / 8], !(0x80 >> (level % 8))),
        _ => (vec![1; level / 4], 1 | 0x80 >> (level % 4 * 2)),
    };
    [vec![family as u8 + 1], run, vec![last]].concat()
}

fn literal(bytes: &[u8]) -> String {
    format!("'\\x{}'", joined(bytes.iter().map(|byte| format!("{byte:02x}")), ""))
}

fn statement(chain: &Recorder, family: i64, serial: &mut u16) -> String {
    let level = if chain.draw(0..4) == 0 { depth(family) } else { chain.draw(0..depth(family)) };
    let at = |level| literal(&path(family, level));
    let count = chain.pick(&[1, 1, 3, 8, 40]);
    let mut ends = [level, level + count].map(|level| path(family, level));
    ends.sort();
    let between = format!("BETWEEN {} AND {}", literal(&ends[0]), literal(&ends[1]));
    let mut new_key = |level| {
        *serial += 1;
        (*serial, literal(&[path(family, level), serial.to_be_bytes().to_vec()].concat()))
    };
    match chain.draw(0..12) {
        0..4 => {
            // The rows either go on down the path, or crowd at one level of it.
            let step = chain.draw(0..2);
            let body = chain.text(0..chain.pick(&[1, 1, 400, 40_000 / count]));
            let rows = (0..count).map(|n| format!("({}, {n}, '{body}')", new_key(level + step * n).1));
            format!("INSERT INTO paths VALUES {}", joined(rows, ", "))
        }
        4 => format!("DELETE FROM paths WHERE id {between}"),
        5 => format!("DELETE FROM paths WHERE id = {}", at(level)),
        6 => format!("UPDATE paths SET n = n + 1, body = NULL WHERE id {between}"),
        7 => {
            let spread = chain.pick(&[2, 30, 600]);
            let look_up = |_| {
                format!("ASSERT (SELECT count(*) FROM paths WHERE id = {}) < 2", at(level / 2 + chain.draw(0..spread)))
            };
            joined((0..count).map(look_up), ";")
        }
        8 => format!("ASSERT (SELECT sum(n) FROM paths WHERE id {between}) < 500"),
        9 => {
            // Powers of two make a comb of integer keys, and the paths make one in a secondary index.
            let (number, _) = new_key(level);
            let rows =
                (0..44).map(|bit| format!("({}, {bit}, {})", i64::from(number) << 44 | 1 << bit, at(level + bit)));
            format!("INSERT INTO numbers VALUES {}", joined(rows, ", "))
        }
        10 => format!("UPDATE numbers SET n = n + 1 WHERE path {between} AND n < 30 AND id > 0"),
        _ => format!("DELETE FROM numbers WHERE path {between} AND n > 20"),
    }
}
