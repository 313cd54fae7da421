//! Whoever carries out a proposal's words, one by one, does what enacting it does.

use std::collections::BTreeSet;
use troth_describe::proposal::words;
use troth_model::{Catalogue, Change, Governance, Rules, SchemaEdit, Statement};
use troth_sql::Command;

const STEPS: [&str; 10] = [
    "ERASE a FROM t WHERE id = 1",
    "ERASE b FROM t WHERE id = 1",
    "ERASE a FROM u WHERE id = 1",
    "ALTER TABLE t RENAME a TO c",
    "ALTER TABLE t RENAME b TO a",
    "ALTER TABLE t RENAME c TO b",
    "ALTER TABLE t DROP COLUMN a",
    "ALTER TABLE t RENAME TO v",
    "ALTER TABLE u RENAME TO t",
    "ALTER TABLE t ADD COLUMN a TEXT",
];
const STEPS_IN_A_PROPOSAL: u32 = 3;

/// The names of each table and of its columns, in the order of their numbers. The marks of erasure are left out.
type Names = Vec<(String, Vec<String>)>;

fn names(catalogue: &Catalogue) -> Names {
    let declared = catalogue.tables().iter().filter(|table| !table.is_system());
    let columns = |table: &troth_model::Table| {
        table.columns.iter().map(|column| column.name.clone()).filter(|name| !name.contains("_erased_")).collect()
    };
    declared.map(|table| (table.name.clone(), columns(table))).collect()
}

fn parse(steps: &[&str], catalogue: &Catalogue) -> Option<Vec<Change>> {
    let sql = format!("PROPOSE 'A title' AS $$ {} $$", steps.join("; "));
    let Command::Write(writes) = troth_sql::parse(&sql, &[], catalogue).ok()? else { panic!("{sql} is no write") };
    let [Statement::Govern(Governance::Propose { changes, .. })] = &writes.statements[..] else { panic!("{sql}") };
    Some(changes.clone())
}

fn enact(changes: &[Change], catalogue: &Catalogue) -> (Catalogue, Vec<SchemaEdit>) {
    match changes.iter().find_map(Change::schema) {
        Some(change) => (change.apply(catalogue).unwrap(), change.edits.clone()),
        None => (catalogue.clone(), Vec::new()),
    }
}

/// Returns the places of the tables and columns that the `lines` erase.
fn carry_out(lines: &[String], names: &mut Names) -> BTreeSet<(usize, usize)> {
    let mut erased = BTreeSet::new();
    for line in lines {
        let words = Vec::from_iter(line.split(' ').map(|word| word.trim_end_matches(['.', ','])));
        let table = |name: &str| names.iter().position(|(own, _)| own == name).expect(line);
        let column =
            |of: &str, name: &str| (table(of), names[table(of)].1.iter().position(|own| own == name).expect(line));
        match words[..] {
            ["Erase", name, "from", "the", "rows", "of", of, ..] => drop(erased.insert(column(of, name))),
            ["Rename", "the", "column", name, "of", of, "to", new, ..]
            | ["Drop", "the", "column", name, "of", of, .., new] => {
                let (table, column) = column(of, name);
                names[table].1[column] = new.into();
            }
            ["Rename", "the", "table", name, "to", new, ..] => {
                let table = table(name);
                names[table].0 = new.into();
            }
            ["Add", "to", of, "the", "column", name, ..] => {
                let table = table(of);
                names[table].1.push(name.into());
            }
            ["Record", "erasures", "beside", name, "of", of, ..] => drop(column(of, name)),
            _ => panic!("unknown words: {line}"),
        }
    }
    erased
}

#[test]
fn every_short_proposal_does_what_it_says_and_says_the_same_after_later_renames() {
    let mut schema = troth_sql::Schema::with_rules(Rules::NEWEST);
    let tables =
        "CREATE TABLE t (id BIGINT PRIMARY KEY, a TEXT, b TEXT); CREATE TABLE u (id BIGINT PRIMARY KEY, a TEXT)";
    schema.read(tables).unwrap();
    let before = schema.finish().with_quotas_and_governance();
    let mut erasing = 0;
    for number in 0..STEPS.len().pow(STEPS_IN_A_PROPOSAL) {
        let steps = Vec::from_iter((0..STEPS_IN_A_PROPOSAL).map(|n| STEPS[number / STEPS.len().pow(n) % STEPS.len()]));
        let Some(mut changes) = parse(&steps, &before) else { continue };
        let (lines, (after, mut edits)) = (words::changes(&changes, &before, &[]), enact(&changes, &before));
        let mut said = names(&before);
        let erased = carry_out(&lines, &mut said);
        assert_eq!(said, names(&after), "{steps:?}");
        let first = before.tables().iter().position(|table| !table.is_system()).unwrap();
        let erasures = changes.iter().filter_map(Change::erasure);
        let places = erasures.map(|it| (usize::from(it.table.0) - first, it.columns[0].index()));
        assert_eq!(erased, BTreeSet::from_iter(places), "{steps:?}: {lines:#?}");
        erasing += erased.len();

        let renames =
            Vec::from_iter(said.iter().map(|(table, _)| format!("ALTER TABLE {table} RENAME TO {table}_new")));
        let (last, later) = enact(&parse(&[&renames.join("; ")], &after).unwrap(), &after);
        edits.extend(later);
        assert_eq!(words::changes(&changes, &last, &edits), lines, "{steps:?}");

        // A proposer who writes the bytes by hand can put the erasures first.
        changes.sort_by_key(|change| change.schema().is_some());
        assert_eq!(words::changes(&changes, &before, &[]), lines, "{steps:?}");
    }
    assert!(erasing > 100, "only {erasing} erasures were tried");
}
