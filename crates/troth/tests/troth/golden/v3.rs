//! What only the files of Troth 0.2.1 hold: constraints on letters outside ASCII, views over tables that have grown,
//! votes that were taken back, and imported statements with balances.

use super::*;
use troth_model::Rules;

#[test]
fn constraints_views_receipts_and_revoked_votes_keep_their_meaning_under_the_newest_rules() {
    let (mut site, mut expected) = unpack("v3/folders/killed.tar.xz");
    start_validators(&mut site, &expected);
    (0..MIRROR).for_each(|server| until_ready(&site, server));
    let rejections = "SELECT * FROM troth_receipts WHERE reason IS NOT NULL ORDER BY _since";
    let revoked_votes = "SELECT * FROM troth_approvals FOR SYSTEM_TIME ALL WHERE _until IS NOT NULL ORDER BY _since";
    let recorded = [rejections, revoked_votes].map(|sql| site.rows(sql));
    assert!(recorded.iter().all(|rows| rows[1].is_array()), "{recorded:?}");
    until_all_know_the_newest_rules(&site);
    pass(&site, &format!("SET RULES {}", Rules::NEWEST.version));
    // The catalogue changes only in the next epoch's first block, which outdates a proposal that was written before it.
    until("rules 4 apply", || site.sql("SELECT count(*) FROM troth_erasures").code == 0);
    pass(&site, "ALTER TABLE places ADD size BIGINT; ALTER TABLE funds ADD size BIGINT");

    assert_eq!([rejections, revoked_votes].map(|sql| site.rows(sql)), recorded);
    expected["rows"].as_object_mut().unwrap().retain(|sql, _| sql.starts_with("SELECT * FROM"));
    assert_has_every_row(&site, 0, &expected);
    // An update checks each stored row again, and no letter outside ASCII has a case in these constraints.
    for (status, sql) in [
        ("committed", "UPDATE places SET name = name, code = code, mail = mail, memo = memo, visits = 1"),
        ("committed", "INSERT INTO places (name, memo) VALUES ('КОЛОДЦЫ', 'Жук'), ('Écoles', 'STRAẞE')"),
        ("rejected", "INSERT INTO places (name) VALUES ('zOë')"),
        ("rejected", "INSERT INTO places (name) VALUES ('éCOLE')"),
    ] {
        site.sql(sql).expect(status);
    }
}

/// The release has imported all 100 lines of the first account, and some of the second's 2,400.
#[test]
fn statements_are_resumed_and_found_again_from_any_home() {
    let (mut site, expected) = unpack("v3/folders/imports.tar.xz");
    start_validators(&mut site, &expected);
    for home in ["importer", "other"] {
        for (account, lines) in [(1, 100), (2, 2400)] {
            let file = format!("account-{account}.csv");
            let options = format!("--mapping account-{account}.toml --home {home} --key net/keys/charity-1.key");
            let import = ["import", "statements", &file].into_iter().chain(options.split(' ')).chain(CLIENT_OPTIONS);
            succeed(&site, &Vec::from_iter(import));

            let balance: f64 = site.read(&file).trim().rsplit(',').next().unwrap().parse().unwrap();
            let totals = format!("SELECT count(*), sum(pence)::BIGINT FROM statements WHERE account = {account}");
            let found = site.sql_with(&["--home", home], &totals).expect("verified");
            assert_eq!(found["rows"], json!([[lines, 100 * balance as i64]]), "{file} from {home}");
        }
    }
}
