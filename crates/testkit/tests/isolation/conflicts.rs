//! Where a read ends: which writes abort it, and which do not.

use crate::story;

const SCHEMA: &str = "
    CREATE TABLE bins (id BIGINT PRIMARY KEY, name TEXT);
    CREATE TABLE parts (id BIGINT PRIMARY KEY, bin BIGINT, weight BIGINT);
    CREATE INDEX ON parts (bin, weight);";

/// For each of `writes`, the reader goes first and commits last.
fn after(reader: &str, ending: &str, writes: &[&str]) {
    for write in writes {
        let story = format!(
            "
            writer: INSERT INTO bins VALUES (1, 'one'), (2, 'two')                              => committed
            writer: INSERT INTO parts VALUES (1, 1, 10), (2, 1, 20), (3, 1, 30), (4, 2, 40), (5, 9, 50) => committed
            reader: BEGIN; {reader}
            writer: {} => committed
            reader: COMMIT => {ending}",
            write.replace(';', " => committed\nwriter:")
        );
        story::tell(SCHEMA, &story);
    }
}

#[test]
fn a_row_that_enters_or_leaves_a_total_is_a_conflict() {
    let reader = "SELECT sum(weight) FROM parts WHERE bin = 1 AND weight >= 20 => (50)";
    after(
        reader,
        "aborted by writer",
        &[
            "INSERT INTO parts VALUES (6, 1, 20)",
            "DELETE FROM parts WHERE id = 2",
            "UPDATE parts SET bin = 1 WHERE id = 4",
            "UPDATE parts SET bin = NULL WHERE id = 3",
            "INSERT INTO parts VALUES (6, 1, 20); DELETE FROM parts WHERE id = 6",
            "UPDATE parts SET weight = 0 WHERE id = 2; UPDATE parts SET weight = 20 WHERE id = 2",
        ],
    );
    after(
        reader,
        "committed",
        &[
            "INSERT INTO parts VALUES (6, 1, 19), (7, 2, 20), (8, NULL, 20), (9, 1, NULL)",
            "UPDATE parts SET weight = 19 WHERE id = 1; DELETE FROM parts WHERE bin > 1",
        ],
    );
}

#[test]
fn a_row_that_only_the_phone_can_rule_out_is_no_conflict() {
    let reader = "SELECT id FROM parts WHERE coalesce(weight, 0) = 10 => (1)";
    after(reader, "committed", &["UPDATE parts SET bin = 3 WHERE id = 5"]);
}

#[test]
fn a_row_that_enters_or_leaves_a_condition_with_a_choice_is_a_conflict() {
    for condition in [
        "coalesce(weight, 10) = 10",
        "CASE WHEN weight > 10 AND bin > 0 THEN false ELSE true END",
        "coalesce(abs(weight), 0) < 11",
        "abs(weight - 7) < 5 OR weight IS NULL",
    ] {
        let reader = &format!("SELECT id FROM parts WHERE {condition} => (1)");
        let (enters, leaves) =
            ("UPDATE parts SET weight = NULL WHERE id = 5", "UPDATE parts SET weight = 12 WHERE id = 1");
        after(reader, "aborted by writer", &[enters, leaves, "INSERT INTO parts VALUES (6, NULL, 10)"]);
        after(reader, "committed", &["INSERT INTO parts VALUES (6, 1, 12); DELETE FROM parts WHERE id > 1"]);
    }
}

#[test]
fn a_total_reads_only_the_rows_that_its_choice_lets_through() {
    for reader in [
        "SELECT count(*) FROM parts WHERE abs(weight) = 10 => (1)",
        "SELECT count(p.id) FROM bins b LEFT JOIN parts p ON p.bin = b.id AND abs(weight) = 10 => (1)",
    ] {
        let (enters, leaves) = ("UPDATE parts SET weight = -10 WHERE id = 2", "DELETE FROM parts WHERE id = 1");
        after(reader, "aborted by writer", &[enters, leaves]);
        after(reader, "committed", &["INSERT INTO parts VALUES (6, 1, -11); DELETE FROM parts WHERE id > 1"]);
    }
}

#[test]
fn a_page_that_the_phone_sorted_ends_at_its_last_key() {
    let reader = "SELECT id FROM parts ORDER BY weight + 1 LIMIT 1 OFFSET 1 => (2)";
    let overflows = "INSERT INTO parts VALUES (6, 1, 9223372036854775807)";
    after(
        reader,
        "aborted by writer",
        &["DELETE FROM parts WHERE id = 1", "INSERT INTO parts VALUES (0, 1, 20)", overflows],
    );
    after(reader, "committed", &["INSERT INTO parts VALUES (6, 1, 21), (7, 1, NULL); DELETE FROM parts WHERE id > 2"]);

    let reader = "SELECT DISTINCT bin FROM parts ORDER BY bin DESC LIMIT 2 => (9) (2)";
    after(reader, "aborted by writer", &["DELETE FROM parts WHERE id = 4", "INSERT INTO parts VALUES (6, NULL, 0)"]);
    after(reader, "committed", &["DELETE FROM parts WHERE bin = 1"]);

    let reader =
        "SELECT p.id FROM parts p LEFT JOIN bins b ON b.id = p.bin ORDER BY coalesce(name, 'a') LIMIT 1 => (5)";
    after(reader, "aborted by writer", &["INSERT INTO bins VALUES (9, 'zzz')"]);
}

#[test]
fn the_second_key_ends_a_page_among_rows_that_tie() {
    let reader = "SELECT id FROM parts ORDER BY bin + 1, weight LIMIT 2 => (1) (2)";
    let entering = ["(6, 1, 19)", "(0, 1, 20)", "(6, 0, 99)", "(6, 0, NULL)", "(6, 9223372036854775807, 99)"];
    for row in entering {
        after(reader, "aborted by writer", &[&format!("INSERT INTO parts VALUES {row}")]);
    }
    after(reader, "aborted by writer", &["DELETE FROM parts WHERE id = 2", "UPDATE parts SET weight = 0 WHERE id = 3"]);
    after(reader, "committed", &["INSERT INTO parts VALUES (6, 1, 21), (7, 1, NULL); DELETE FROM parts WHERE id = 3"]);

    let reader = "SELECT id FROM parts ORDER BY bin + 1 NULLS FIRST, weight DESC LIMIT 2 => (3) (2)";
    for row in ["(6, 1, 21)", "(6, 1, NULL)", "(6, NULL, 0)"] {
        after(reader, "aborted by writer", &[&format!("INSERT INTO parts VALUES {row}")]);
    }
    after(reader, "committed", &["DELETE FROM parts WHERE id = 1"]);
}

/// A known issue. Servers cannot divide decimals, so the transaction reports the whole table as read.
#[test]
#[should_panic(expected = "reader: COMMIT")]
fn a_row_that_only_decimals_rule_out_is_no_conflict() {
    let reader = "SELECT id FROM parts WHERE round(weight / 3.0) = 3 => (1)";
    after(reader, "committed", &["UPDATE parts SET bin = 3 WHERE id = 5"]);
}

/// The reader joins at the keys (1, 1) to (`keys`, `keys`), and the writer adds a row at (1, 2).
fn join_at_keys_of_two_columns(keys: u32) {
    let rows = Vec::from_iter((1..=keys).map(|n| format!("({n}, {n}, {n})"))).join(", ");
    let story = format!(
        "
        writer: INSERT INTO parts VALUES {rows} => committed
        reader: BEGIN; SELECT count(*) FROM parts a JOIN parts b ON b.bin = a.id AND b.weight = a.bin WHERE a.id > 0 => ({keys})
        writer: INSERT INTO parts VALUES (0, 1, 2) => committed
        reader: COMMIT => committed"
    );
    story::tell(SCHEMA, &story);
}

#[test]
fn a_row_between_32_keys_of_two_columns_is_no_conflict() {
    join_at_keys_of_two_columns(32);
}

#[test]
fn a_row_between_many_keys_that_share_their_first_columns_is_no_conflict() {
    let rows = Vec::from_iter((1..=500).map(|n| format!("({n}, {}, {n})", n % 20))).join(", ");
    for (row, ending) in [("(0, 1, 2)", "committed"), ("(0, 1, 21)", "aborted by writer")] {
        let story = format!(
            "
            writer: INSERT INTO parts VALUES {rows} => committed
            reader: BEGIN; SELECT count(*) FROM parts a JOIN parts b ON b.bin = a.bin AND b.weight = a.id WHERE a.id > 0 => (500)
            writer: INSERT INTO parts VALUES {row} => committed
            reader: COMMIT => {ending}"
        );
        story::tell(SCHEMA, &story);
    }
}

#[test]
fn a_row_between_33_keys_of_two_columns_is_no_conflict() {
    join_at_keys_of_two_columns(33);
}

/// A known issue. The transaction reports neighbouring keys together, and so every pair of their values, as read.
#[test]
#[should_panic(expected = "reader: COMMIT")]
fn a_row_between_64_keys_of_two_columns_is_no_conflict() {
    join_at_keys_of_two_columns(64);
}

#[test]
fn a_page_ends_at_its_last_row() {
    let reader = "SELECT id FROM parts ORDER BY weight DESC LIMIT 2 OFFSET 1 => (4) (3)";
    after(
        reader,
        "aborted by writer",
        &[
            "DELETE FROM parts WHERE id = 5",
            "DELETE FROM parts WHERE id = 3",
            "INSERT INTO parts VALUES (0, 1, 30)",
            "INSERT INTO parts VALUES (6, 1, NULL)",
        ],
    );
    after(reader, "committed", &["INSERT INTO parts VALUES (6, 1, 30)", "DELETE FROM parts WHERE id < 3"]);
}

#[test]
fn a_page_that_is_not_full_has_no_end() {
    let reader = "SELECT id FROM parts WHERE bin = 2 ORDER BY weight LIMIT 2 => (4)";
    after(reader, "aborted by writer", &["INSERT INTO parts VALUES (6, 2, 99)"]);
}

#[test]
fn a_join_reads_the_partners_that_it_did_not_find() {
    let reader = "SELECT p.id, name FROM parts p JOIN bins b ON b.id = p.bin WHERE weight >= 40 => (4, two)";
    after(reader, "aborted by writer", &["INSERT INTO bins VALUES (9, 'nine')", "DELETE FROM bins WHERE id = 2"]);
    after(reader, "committed", &["INSERT INTO bins VALUES (8, 'eight')", "DELETE FROM bins WHERE id = 1"]);
}

#[test]
fn a_row_that_a_reader_overwrites_counts_as_read() {
    let reader = "SELECT name FROM bins WHERE id = 1 => (one)\nreader: UPDATE parts SET weight = 0 WHERE bin = 2";
    after(reader, "aborted by writer", &["UPDATE parts SET weight = 41 WHERE id = 4"]);
    after(reader, "committed", &["UPDATE parts SET weight = 11 WHERE id = 1"]);
}

#[test]
fn a_read_of_its_own_update_depends_on_the_rows_that_were_updated() {
    let reader = "UPDATE parts SET bin = 7 WHERE weight = 40; SELECT id FROM parts WHERE bin = 7 => (4)";
    after(reader, "aborted by writer", &["DELETE FROM parts WHERE id = 4", "INSERT INTO parts VALUES (6, 1, 40)"]);
    after(reader, "committed", &["DELETE FROM parts WHERE id = 5"]);
}

#[test]
fn a_page_with_totals_reads_past_its_last_row() {
    let reader = "SELECT id, count(*) OVER () FROM parts ORDER BY weight LIMIT 1 => (1, 5)";
    after(reader, "aborted by writer", &["DELETE FROM parts WHERE id = 5"]);
}

#[test]
fn a_read_of_the_history_conflicts_with_its_next_line() {
    let reader = "SELECT id FROM parts FOR SYSTEM_TIME ALL WHERE id = 1 AND _until IS NOT NULL => nothing";
    after(reader, "aborted by writer", &["DELETE FROM parts WHERE id = 1"]);
    after(reader, "committed", &["DELETE FROM parts WHERE id = 2"]);
}

#[test]
fn no_transaction_is_blamed_for_a_new_header() {
    story::tell(
        SCHEMA,
        "
        reader: BEGIN; SELECT * FROM bins => nothing
        reader: SELECT count(*) > 0 FROM troth_headers => (true)
        reader: INSERT INTO bins VALUES (1, 'one')
        writer: INSERT INTO parts VALUES (1, 1, 1) => committed
        writer: SELECT id FROM parts => (1)
        reader: COMMIT => aborted by the network",
    );
}
