//! Random transactions on tables whose foreign keys have every action. Each must commit on Troth just if it does on PostgreSQL.

use super::oracle::{Connection, Dice, Engine, Statement};

pub const TABLES: &str = "
    CREATE TABLE a (id INT PRIMARY KEY, up INT REFERENCES a ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE b (id INT PRIMARY KEY, up INT REFERENCES a MATCH SIMPLE ON UPDATE CASCADE ON DELETE CASCADE NOT DEFERRABLE);
    CREATE TABLE c (id INT PRIMARY KEY, up INT REFERENCES b ON DELETE SET NULL ON UPDATE RESTRICT);
    CREATE TABLE d (id INT PRIMARY KEY, up INT DEFAULT 1 REFERENCES c ON DELETE SET DEFAULT ON UPDATE SET NULL);
    CREATE TABLE e (id INT PRIMARY KEY, up INT, FOREIGN KEY (up) REFERENCES b DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE f (id INT PRIMARY KEY, up INT REFERENCES f ON DELETE RESTRICT INITIALLY DEFERRED)";
const NAMES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

pub fn compare(seed: u64, troth: &mut dyn Engine, postgres: &mut Connection) {
    TABLES.split(';').for_each(|sql| drop(postgres.ask(sql)));
    let dice = Dice::new(seed);
    let mut commits = 0;
    for _ in 0..1500 {
        let writes = dice.several(1..=3, || write(&dice));
        let engines: [&mut dyn Engine; 2] = [troth, postgres];
        let [ours, theirs] = engines.map(|engine| {
            let mut run = |sql: &str| engine.run(&Statement::from(sql));
            run("BEGIN").unwrap();
            let has_committed = writes.iter().all(|sql| run(sql).is_ok()) && run("COMMIT").is_ok();
            run("ROLLBACK").unwrap();
            (has_committed, NAMES.map(|table| run(&format!("SELECT * FROM {table} ORDER BY id")).unwrap().rows))
        });
        assert_eq!(ours, theirs, "TROTH_SEED={seed}: {writes:?}");
        commits += usize::from(ours.0);
    }
    assert!((300..1200).contains(&commits), "{commits}");
}

fn write(dice: &Dice) -> String {
    let (table, [id, other]) = (dice.pick(&NAMES), [(); 2].map(|()| dice.within(1..=5)));
    match dice.below(10) {
        0..=2 => format!("INSERT INTO {table} VALUES ({id}, {other})"),
        3..=4 => format!("INSERT INTO {table} VALUES ({id}, NULL)"),
        5..=6 => format!("UPDATE {table} SET up = {other} WHERE id = {id}"),
        7..=8 => format!("UPDATE {table} SET id = {other} WHERE id = {id}"),
        _ => format!("DELETE FROM {table} WHERE id = {id}"),
    }
}
