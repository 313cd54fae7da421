//! The types, generated values and constraints that came with version 2 of the rules.

use crate::recorder::{AMPLE_QUOTAS, MEMBERS, Recorder, joined};
use std::time::Duration;
use troth_model::{ColumnId, Condition, Expression, Statement, Value};

pub fn record() -> Recorder {
    let mut chain = Recorder::new(&AMPLE_QUOTAS, vec![("donors", vec![30_000.into(), "First".into(), Value::Null])]);
    for _ in 0..60 {
        chain.time = chain.time.after(Duration::from_millis(chain.draw(0..200_000_000) as u64));
        chain.commit_block(chain.block((0..MEMBERS).map(|member| chain.sql(member, &statement(&chain, member)))));
    }
    constraints(&mut chain);
    hand_made_values(&mut chain);
    lengths(&mut chain);
    // The ids run out, and a transaction that fails uses none.
    chain.straddle("wrong_type", 1..3000, |chain, rows| {
        chain.sql(0, &format!("INSERT INTO donors (name) VALUES {}", vec!["(NULL)"; rows as usize].join(", ")))
    });
    chain
}

fn statement(chain: &Recorder, member: i64) -> String {
    let (id, amount) = (chain.draw(0..200), format!("{}.{:03}", chain.draw(-300..900), chain.draw(0..1000)));
    let own = format!("charity = {member} AND id BETWEEN {id} AND {id} + 20");
    match chain.draw(0..8) {
        0 => format!("UPDATE gifts SET amount = amount * 1.015, seen = now() - INTERVAL '1 day' WHERE {own}"),
        1 => format!("UPDATE gifts SET booked_on = booked_on - 40, seen = made_at, currency = 'EUR' WHERE {own}"),
        2 => format!("DELETE FROM gifts WHERE {own} AND amount < {amount}"),
        3 => format!("ASSERT (SELECT sum(amount) FROM gifts WHERE charity = {member}) < {amount}"),
        4 | 5 => {
            // Many names agree up to about where a summary's bounds are cut.
            let name = |_| {
                let ending =
                    String::from_iter((0..6).map(|_| chain.pick(&['a', 'A', 'b', 'B', 'c', 'd', 'e', 'é', '_'])));
                format!("('{}{ending}')", "n".repeat(chain.pick(&[0, 60, 61, 62, 63])))
            };
            format!("INSERT INTO donors (name) VALUES {}", joined((0..6).map(name), ", "))
        }
        _ => format!("INSERT INTO gifts (charity, amount, rate) VALUES ({member}, {amount}, 0.1), ({member}, 7, NULL)"),
    }
}

fn constraints(chain: &mut Recorder) {
    for (ending, sql) in [
        ("committed", "INSERT INTO gifts (charity, amount, seen) VALUES (0, 0.005, '2026-03-01 10:00:00.995')"),
        ("check_violation", "UPDATE gifts SET currency = 'gbp' WHERE charity = 0"),
        ("check_violation", "UPDATE gifts SET booked_on = current_date + 1 WHERE charity = 0"),
        ("unique_violation", "UPDATE gifts SET token = '123e4567-e89b-12d3-a456-426614174000' WHERE charity = 0"),
        ("group_violation", "UPDATE gifts SET amount = -0.01 WHERE charity = 0"),
        ("committed", "INSERT INTO donors (name, email) VALUES ('Zoë', 'zoe@a.example'), ('ZOE', NULL)"),
        ("unique_violation", "INSERT INTO donors (name) VALUES ('zOë')"),
        ("check_violation", "INSERT INTO donors (name) VALUES ('  ')"),
        ("check_violation", "INSERT INTO donors (name) VALUES (' nobody ')"),
        ("check_violation", "INSERT INTO donors (email) VALUES ('Zoe@a.example')"),
        ("committed", "INSERT INTO books (id, memo) VALUES (-1, 'Opened')"),
        ("check_violation", "INSERT INTO books (id, memo) VALUES (-2, 'see WWW.a.example')"),
        ("check_violation", "INSERT INTO books (id, at) VALUES (-2, '2020-01-01')"),
        ("write_revoked", "UPDATE books SET memo = ''"),
        ("write_revoked", "DELETE FROM books"),
        ("write_revoked", "UPDATE gifts SET made_at = made_at WHERE charity = 0"),
    ] {
        chain.expect(ending, chain.sql(0, sql));
    }
}

fn hand_made_values(chain: &mut Recorder) {
    let table = chain.table("gifts");
    for (ending, column, value) in [
        ("unsettable_column", 2, 9999.into()),
        ("wrong_type", 4, Value::Bytes(vec![0; 15])),
        ("wrong_type", 4, Value::PLACEHOLDER),
        ("wrong_type", 5, (-1_000_000_000_000).into()),
        ("wrong_type", 6, "GBP ".into()),
        ("text_too_long", 6, "POUND".into()),
        ("wrong_type", 7, 1.into()),
        ("wrong_type", 9, i64::MAX.into()),
    ] {
        let set = vec![(ColumnId(column), Expression::Value(value))];
        let update = Statement::Update { table, set, condition: Condition::equal(ColumnId(3), 0.into()) };
        chain.expect(ending, chain.transaction(0, vec![update]));
    }
    let chosen_id = Statement::Insert { table, rows: vec![vec![9999.into()]] };
    chain.expect("unsettable_column", chain.transaction(0, vec![chosen_id]));
}

/// A constraint's price rises with the length of the row, so some of these are just at the edge of a unit.
fn lengths(chain: &mut Recorder) {
    let book = |id: usize| format!("INSERT INTO books (id, memo) VALUES ({id}, '{}')", "a".repeat(id));
    chain.commit_block(chain.block((0..8).map(|part| chain.sql(0, &joined((part..800).step_by(8).map(book), ";")))));
}
