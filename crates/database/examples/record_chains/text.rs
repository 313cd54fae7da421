//! Letters outside ASCII under `lower()`, `upper()`, `ILIKE` and `~*`, text in receipts, and a `CHECK` on the date.

use crate::recorder::{AMPLE_QUOTAS, MEMBERS, Recorder, joined};
use troth_model::{Governance, Height, Range, Reads, Timestamp, Transaction};

/// Some of these have a partner of another length, or one in ASCII, or none.
const LETTERS: [char; 16] = ['a', 'A', 'k', 'é', 'É', 'к', 'К', 'ß', 'ẞ', 'İ', 'ı', 'σ', 'ς', 'Σ', '\u{212a}', 'ǅ'];
const DAY_MS: u64 = 86_400_000;

pub fn record() -> Recorder {
    let mut chain = Recorder::new(&AMPLE_QUOTAS, Vec::new());
    constraints(&mut chain);
    assertions(&mut chain);
    dates(&mut chain);
    random_writes(&mut chain);
    added_constraints(&mut chain);
    random_writes(&mut chain);
    chain
}

fn constraints(chain: &mut Recorder) {
    for (ending, sql) in [
        ("unique_violation", "INSERT INTO places (name) VALUES ('Колодцы'), ('КОЛОДЦЫ')"),
        ("committed", "INSERT INTO places (name) VALUES ('Колодцы'), ('ZOË')"),
        ("unique_violation", "INSERT INTO places (name) VALUES ('zOë')"),
        ("check_violation", "INSERT INTO places (name) VALUES ('ÉCOLE')"),
        ("check_violation", "INSERT INTO places (name) VALUES ('éCOLE')"),
        ("committed", "INSERT INTO places (code, mail) VALUES ('ÉTÉ', 'été@a.example')"),
        ("check_violation", "INSERT INTO places (code) VALUES ('ÉtÉ')"),
        ("check_violation", "INSERT INTO places (mail) VALUES ('éTé@a.example')"),
        ("committed", "INSERT INTO places (memo) VALUES ('Öж'), ('é'), ('k'), ('ς')"),
        ("check_violation", "INSERT INTO places (memo) VALUES ('STRAßE')"),
        ("unique_violation", "INSERT INTO places (memo) VALUES ('K')"),
        ("committed", "UPDATE places SET name = 'колодцы' WHERE name = 'Колодцы'"),
        ("committed", "UPDATE places SET visits = visits + 1"),
    ] {
        chain.expect(ending, chain.sql(0, sql));
    }
}

/// The receipt of a failed `ASSERT` withholds the text that it found, however long that is.
fn assertions(chain: &mut Recorder) {
    for name in ["я".to_string(), "я".repeat(40), "я".repeat(400), format!("я{}", "\u{10ffff}".repeat(99))] {
        let insert = format!("INSERT INTO places (name) VALUES ('{name}')");
        for claim in [
            "(SELECT max(name) FROM places) = 'Cy'",
            "(SELECT min(name) FROM places WHERE name > 'я') = (SELECT max(memo) FROM places)",
        ] {
            chain.expect("guard_failed", chain.sql(0, &format!("{insert}; ASSERT {claim}")));
        }
    }
}

/// The block's date goes by UTC.
fn dates(chain: &mut Recorder) {
    let midnight = chain.time.0.next_multiple_of(DAY_MS);
    let insert = format!("INSERT INTO places (founded) VALUES (DATE '1970-01-01' + {})", midnight / DAY_MS);
    for (ending, time) in [("check_violation", midnight - 1), ("committed", midnight)] {
        chain.time = Timestamp(time);
        chain.expect(ending, chain.sql(0, &insert));
    }
}

fn word(chain: &Recorder, letters: i64) -> String {
    String::from_iter((0..letters).map(|_| chain.pick(&LETTERS)))
}

/// A write's own condition cannot use these functions, but what it has read can, as far as an index serves them.
fn random_writes(chain: &mut Recorder) {
    let write = |chain: &Recorder, member| {
        let (long, short) = (word(chain, 3), word(chain, 1));
        let read = chain.pick(&[
            format!("lower(name) = '{long}'"),
            format!("upper(memo) = '{long}'"),
            format!("lower(name) LIKE '{short}%'"),
            format!("name ILIKE '{short}%'"),
        ]);
        let range = Range { table: chain.table("places"), condition: chain.condition("places", &read), last: None };
        let reads = Reads { height: Height(chain.replica.header.height.0 - 5), ranges: vec![range] };
        let row = |_| format!("('{}', '{}')", word(chain, chain.draw(2..5)), word(chain, chain.draw(2..5)));
        let sql = match chain.draw(0..8) {
            0..5 => format!("INSERT INTO places (name, memo) VALUES {}", joined((0..4).map(row), ", ")),
            5 => format!("INSERT INTO places (code, mail) VALUES ('{long}', '{short}')"),
            6 => format!("DELETE FROM places WHERE name LIKE '{short}%' AND id % 7 = 0"),
            _ => format!("UPDATE places SET memo = name WHERE name LIKE '{short}_' AND id % 5 = 0"),
        };
        Transaction { reads: Some(reads).filter(|_| member == 0), ..chain.sql(member, &sql) }
    };
    for _ in 0..40 {
        chain.commit_block(chain.block((0..MEMBERS).map(|member| write(chain, member))));
    }
}

/// The case of the stored rows' letters decides whether these jobs succeed. The views' table gains a column too.
fn added_constraints(chain: &mut Recorder) {
    chain.expect("committed", chain.sql(0, "INSERT INTO donors (email) VALUES ('é@a.example'), ('e@a.example')"));
    chain.pass(
        "CREATE UNIQUE INDEX ON donors (upper(email)); ALTER TABLE places ADD CHECK (name NOT ILIKE 'кОЛОДЕЦ');
         CREATE INDEX ON places (lower(memo)); ALTER TABLE places ADD region TEXT",
    );
    for _ in 0..3 {
        chain.expect("committed", chain.govern(Governance::AdvanceJob));
    }
    for (ending, sql) in [
        ("unique_violation", "INSERT INTO donors (email) VALUES ('é@a.example')"),
        ("check_violation", "INSERT INTO places (name) VALUES ('Колодец')"),
    ] {
        chain.expect(ending, chain.sql(0, sql));
    }
}
