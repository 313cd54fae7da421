//! Exports of banks and platforms, read by a mapping in `troth import` and `--load`.

use crate::{
    harness::{Output, Site},
    import::args,
};
use serde_json::json;
use std::fs::File;

const STATEMENT: &str = include_str!("../../../../examples/openhand/import/statement.csv");
const TOTALS: &str = "SELECT kind, count(*), sum(amount) FROM entries GROUP BY kind ORDER BY kind";

/// Openhand with its safeguards, so that each id must end in its charity's number.
fn site(options: &[&str]) -> Site {
    let mut site = Site::new();
    site.write("schema.sql", include_str!("../../../../examples/openhand/schema.sql"));
    site.write("safeguards.sql", include_str!("../../../../examples/openhand/safeguards.sql"));
    site.write("bank.toml", include_str!("../../../../examples/openhand/import/bank.toml"));
    site.write("statement.csv", STATEMENT);
    site.write("funds.csv", "id,charity\n1,1\n");
    let usual = "--servers 1 --schema schema.sql --schema safeguards.sql --load funds=funds.csv";
    site.up(&Vec::from_iter(usual.split(' ').chain(options.iter().copied())));
    site
}

pub fn mapped<'a>(file: &'a str, mapping: &'a str) -> Vec<&'a str> {
    [args(file), vec!["--mapping", mapping]].concat()
}

#[track_caller]
pub fn expect_success(output: &Output, words: &[&str]) {
    let says_all = words.iter().all(|word| output.stderr.contains(word));
    assert!(output.code == 0 && says_all, "{}{}", output.stdout, output.stderr);
}

/// The name of the plan that the question offers with this option.
pub fn plan_for<'a>(output: &'a Output, option: &str) -> Option<&'a str> {
    output.stderr.lines().find_map(|line| line.trim().strip_prefix(&format!("{option} "))?.split(' ').next())
}

/// Expects the import to ask, and runs it again with this answer.
#[track_caller]
pub fn answer(option: &str, import: impl Fn(&[&str]) -> Output) -> Output {
    let asked = import(&[]);
    asked.expect_complaint(&[&format!("  {option} ")]);
    import(&[option, plan_for(&asked, option).unwrap()])
}

/// For exports that come in any order. A gap between them, or an overlap of one day, may be asked about, but the
/// plan may lack no stored row.
#[track_caller]
pub fn add_if_asked(import: impl Fn(&[&str]) -> Output) -> Output {
    let output = import(&[]);
    let Some(plan) = plan_for(&output, "--add") else { return output };
    output.expect_complaint(&["missing 0."]);
    import(&["--add", plan])
}

#[test]
fn a_dry_run_shows_rows_and_totals_and_sends_nothing() {
    let site = site(&[]);
    let dry_run = "import entries statement.csv --mapping bank.toml --dry-run --network net/network.json --home home";
    let output = site.run(&Vec::from_iter(dry_run.split(' ')));
    expect_success(&output, &["4 rows would be sent", "not stored: Balance"]);
    let (rows, totals) = output.stdout.rsplit_once('┌').unwrap();
    assert_eq!(rows.matches("donation │   2500 │ 2026-03-04T00:00:00Z").count(), 2, "{rows}");
    assert!(totals.contains("205000") && totals.contains("125050"), "{totals}");
    assert_eq!(site.rows("SELECT count(*) FROM troth_receipts"), json!([[0]]));
}

/// The statement has two equal gifts. The later one, which is saved in another way, has a third on its last day.
#[test]
fn overlapping_exports_add_only_their_new_lines() {
    let site = site(&["--load", "entries=statement.csv", "--mapping", "entries=bank.toml"]);
    assert_eq!(site.rows(TOTALS), json!([["donation", 3, 205_000], ["payment", 1, 125_050]]));
    expect_success(&site.run(&mapped("statement.csv", "bank.toml")), &["Kept 4", "0 rows imported"]);

    let lines =
        "1/4/26\t-0.29\tFee\r\n12/3/26\t25\tGift by card\r\n12/3/26\t-1250.5\tWater pumps\r\n9/3/26\t2000\tLegacy\r\n";
    let later = format!("\u{feff}DATE\tVALUE\tDETAILS\r\n{lines}");
    site.write("later.csv", Vec::from_iter(later.encode_utf16().flat_map(u16::to_le_bytes)));
    let piped = Output::of(
        site.troth(&[mapped("-", "bank.toml"), vec!["--total", "774.21"]].concat())
            .stdin(File::open(site.path("later.csv")).unwrap()),
    );
    expect_success(&piped, &["Kept 2", "2 rows imported"]);
    expect_success(&site.run(&mapped("later.csv", "bank.toml")), &["none by this one"]);
    assert_eq!(site.rows(TOTALS), json!([["donation", 4, 207_500], ["payment", 2, 125_079]]));
    assert_eq!(site.rows("SELECT count(*) FROM troth_receipts"), json!([[1]]));
}

#[test]
fn two_mappings_take_gifts_and_fees_from_one_file_and_a_changed_line_is_named() {
    let site = site(&[]);
    let mapping = |label: &str, kind: &str, column: &str| {
        let rules = format!(
            "time-zone = 'UTC'\n[columns]\nid = {{ make-id = '{label}', from = 'id' }}\ncharity.value = 1\nfund.value = 1\n\
             kind.value = '{kind}'\namount = {{ from = '{column}', multiply = 100 }}\nat = 'Created'"
        );
        site.write(label, rules);
    };
    mapping("gifts", "donation", "Gross");
    mapping("fees", "payment", "Fee");
    let lines = (0..1000).map(|n| format!("tx_{n},2026-03-04 09:15,{n}.5,0.39\n"));
    let file = format!("id,Created,Gross,Fee\n{}", String::from_iter(lines));
    site.write("a.csv", &file);
    for mapping in ["gifts", "fees"] {
        expect_success(&site.run(&mapped("a.csv", mapping)), &["1,000 rows imported;"]);
    }
    site.write("b.csv", file.replace(",700.5,", ",7.5,"));
    let output = site.run(&mapped("b.csv", "gifts"));
    assert!(output.code == 1 && output.stdout.starts_with("line 702:"), "{}{}", output.stdout, output.stderr);
    assert_eq!(site.rows(TOTALS), json!([["donation", 1000, 50_000_000], ["payment", 1000, 39_000]]));
}
