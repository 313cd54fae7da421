//! Long rows, wide rows and long conditions. Many prices round down to nothing on anything smaller.

use crate::recorder::{AMPLE_QUOTAS, MEMBERS, Recorder, WIDE_COLUMNS, joined};
use troth_model::{ColumnId, Cursor, Height, Order, Range, Reads, Sort, Transaction};

const DOCUMENTS: i64 = 120;

pub fn record() -> Recorder {
    let mut chain = Recorder::new(&AMPLE_QUOTAS, Vec::new());
    for id in 0..DOCUMENTS {
        let title = format!("{id}{}", chain.text(0..300));
        let body = chain.text(0..chain.pick(&[300, 4000, 64_000]));
        let sql = format!(
            "INSERT INTO documents VALUES ({id}, '{title}', 0, '{body}');
             INSERT INTO comments VALUES ({id}, '{title}', '{}')",
            chain.text(0..20_000)
        );
        let wide_rows = (8 * id..8 * id + 8).map(|id| {
            let columns = joined((0..WIDE_COLUMNS).map(|column| (id % 5 * column).to_string()), ", ");
            format!("({id}, '{}{}', {columns})", id % 10, chain.text(0..200))
        });
        let wide = format!("INSERT INTO wide VALUES {}", joined(wide_rows, ", "));
        chain.commit([chain.sql(0, &sql), chain.sql(1, &wide)]);
    }
    for _ in 0..120 {
        let writes = (1..MEMBERS).map(|member| chain.sql(member, &statement(&chain)));
        chain.commit_block(chain.block(writes.chain([reader(&chain)])));
    }

    for count in 10..17 {
        let sql = format!("INSERT INTO medium{count} (id) VALUES (1), (2); DELETE FROM medium{count} WHERE id > 1");
        chain.expect("committed", chain.sql(0, &sql));
    }
    // Checking a note costs one more step for each 32 bytes, so one of these lengths is just at the edge of a unit.
    let note = |id: usize| chain.sql(0, &format!("INSERT INTO notes VALUES ({id}, 0, '{}')", "a".repeat(32 * id)));
    chain.commit_block(chain.block((0..256).map(note)));

    // This block changes so many bytes that execution applies them on the way, after which paths are paid for again.
    chain.expect(
        "committed",
        chain.sql(0, &format!("UPDATE documents SET body = '{}' WHERE id < 9", "b".repeat(60_000))),
    );
    let revise = |n| chain.sql(n % MEMBERS, &format!("UPDATE documents SET revision = {n} WHERE id = {}", n % 9));
    chain.commit_block(chain.block((0..60).map(revise)));
    chain
}

fn statement(chain: &Recorder) -> String {
    let id = chain.draw(0..DOCUMENTS);
    let sum = " + 1".repeat(chain.draw(0..18) as usize);
    match chain.draw(0..9) {
        0 => format!("UPDATE documents SET body = '{}' WHERE id = {id}", chain.text(0..30_000)),
        1 => format!("UPDATE documents SET revision = revision{sum} WHERE id = {id} AND {}", condition(chain)),
        2 => {
            let set = joined((1..chain.draw(2..WIDE_COLUMNS)).map(|column| format!("c{column} = c0{sum}")), ", ");
            format!("UPDATE wide SET {set} WHERE id BETWEEN {} AND {}", 8 * id, 8 * id + 2)
        }
        3 => {
            let column = chain.draw(0..WIDE_COLUMNS);
            format!("ASSERT (SELECT sum(c{column}) FROM wide WHERE label LIKE '{}%' AND c3 < 7){sum} > 9", id % 10)
        }
        4 => format!("DELETE FROM wide WHERE id = {}; DELETE FROM documents WHERE id = {}", 8 * id, 3 * id),
        _ => {
            let rows = format!("id BETWEEN {id} AND {} AND {}", id + chain.draw(0..8), condition(chain));
            format!("ASSERT (SELECT count(*) FROM documents WHERE {rows}){sum} > 12")
        }
    }
}

fn condition(chain: &Recorder) -> String {
    format!("({})", joined((0..chain.pick(&[1, 1, 2, 5])).map(|_| comparison(chain)), " OR "))
}

fn comparison(chain: &Recorder) -> String {
    match chain.draw(0..8) {
        0 => format!("body LIKE '%b{}'", chain.text(0..8)),
        1 => format!("body LIKE '{}_'", chain.text(0..200)),
        2 => format!("title LIKE '1{}%'", chain.text(0..200)),
        3 => format!("body > '{}'", chain.text(0..9000)),
        4 => format!(
            "title IN ({})",
            joined((0..chain.draw(2..40)).map(|n| format!("'{n}{}'", chain.text(0..300))), ",")
        ),
        5 => "title < body".into(),
        6 => format!("revision{} > id", " + 2".repeat(chain.draw(1..14) as usize)),
        _ => format!("NOT ({} AND body IS NULL)", comparison(chain)),
    }
}

fn reader(chain: &Recorder) -> Transaction {
    let [id, title] = [2, 3].map(|column| Sort::ascending(ColumnId(column)));
    let position = vec![format!("3{}", chain.text(0..900)).as_str().into(), 0.into()];
    let range = Range {
        table: chain.table("documents"),
        condition: chain.condition("documents", &condition(chain)),
        last: Some(Cursor { order: Order(vec![title, id]), position }),
    };
    let reads = Reads { height: Height(chain.replica.header.height.0 - 5), ranges: vec![range] };
    Transaction { reads: Some(reads), ..chain.sql(0, "") }
}
