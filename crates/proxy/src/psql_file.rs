//! What a file shows about the statements that psql sends from it.

use std::{
    collections::HashSet,
    hash::{DefaultHasher, Hash, Hasher},
};
use troth_sql::{Boundary, Splitter};

/// After these commands psql has no statement pending, and nor has it after `\g` and its kin.
const CLEARING: [&str; 4] = ["r", "reset", "watch", "crosstabview"];
/// These commands neither send nor skip a statement, and change only what is shown.
const PRINTING: [&str; 8] = ["a", "t", "x", "pset", "echo", "qecho", "warn", "timing"];

#[derive(Default)]
pub struct PsqlFile {
    /// Whether it ends in a write that lacks its `;`.
    pub is_cut_off: bool,
    /// Whether it surely does not. Neither holds if its end was not understood.
    pub is_whole: bool,
    /// Whether it has a `\g`, `\gset` or the like, which send a statement without a `;`.
    pub sends_bare_statements: bool,
    /// The statements before each ROLLBACK that has no BEGIN, by their hashes.
    rolled_back: HashSet<u64>,
}

#[derive(Default)]
struct Reader {
    file: PsqlFile,
    splitter: Splitter,
    is_in_transaction: bool,
    is_in_data: bool,
    /// Whether psql may be beginning transactions by itself.
    has_set_autocommit: bool,
    /// The latest run of statements that commit one by one.
    lone: Vec<u64>,
}

impl PsqlFile {
    pub fn read(text: &str) -> Self {
        let mut reader = Reader::default();
        text.lines().for_each(|line| reader.take_line(line));
        let ends_in_code = reader.splitter.is_in_code() && !reader.is_in_data;
        reader.splitter.finish();
        let rest = reader.splitter.next_statement();
        if rest.as_deref().is_some_and(troth_sql::is_rollback) {
            reader.take_sql("ROLLBACK;");
        }
        let is_cut_off = rest.as_deref().is_some_and(may_be_write);
        let is_whole = ends_in_code && rest.is_none_or(|rest| first_word(&rest).eq_ignore_ascii_case("select"));
        Self { is_cut_off, is_whole, ..reader.file }
    }

    /// Whether the file seems to have lost a BEGIN before `sql`.
    pub fn rolls_back(&self, sql: &str) -> bool {
        self.rolled_back.contains(&hash(sql)) || self.rolled_back.contains(&hash(first_word(sql)))
    }
}

impl Reader {
    fn take_line(&mut self, mut line: &str) {
        if self.is_in_data {
            self.is_in_data = line != "\\.";
            return;
        }
        while let Some((before, after)) = line.split_once('\\') {
            self.take_sql(before);
            line = after;
            if !self.splitter.is_in_code() {
                self.take_sql("\\");
            } else if !after.starts_with([';', ':']) {
                let end = after.find('\\').unwrap_or(after.len());
                self.is_in_data |= is_followed_by_data(&after[..end]);
                self.has_set_autocommit |= after[..end].contains("AUTOCOMMIT");
                self.take_command(after[..end].split_whitespace().next().unwrap_or(""));
                line = after[end..].strip_prefix("\\\\").unwrap_or(&after[end..]);
            }
        }
        self.take_sql(line);
        self.take_sql("\n");
    }

    fn take_command(&mut self, name: &str) {
        let sends = name.starts_with('g') && name != "getenv";
        self.file.sends_bare_statements |= sends;
        if sends || CLEARING.contains(&name) {
            self.splitter = Splitter::new();
        }
        if !PRINTING.contains(&name) {
            self.lone.clear();
        }
    }

    fn take_sql(&mut self, text: &str) {
        self.splitter.push(text);
        while let Some(sql) = self.splitter.next_statement() {
            self.is_in_data |= is_followed_by_data(&sql);
            // psql drops the comments before a statement, and with them any BEGIN that has fallen into one.
            match troth_sql::boundary(without_heading(&sql)) {
                None if self.is_in_transaction || self.has_set_autocommit => {}
                // A variable may stand for a BEGIN.
                None if first_word(&sql).starts_with(':') => self.lone.clear(),
                // What psql sends for a statement with a variable is known only by its verb.
                None if words(&sql).any(|word| word.starts_with(':') || word.contains("=:") || word.contains("(:")) => {
                    self.lone.push(hash(first_word(&sql)))
                }
                None => self.lone.push(hash(&sql)),
                Some(boundary) => {
                    let lone = std::mem::take(&mut self.lone);
                    if troth_sql::is_rollback(&sql) {
                        self.file.rolled_back.extend(lone);
                    }
                    self.is_in_transaction = boundary != Boundary::End;
                }
            }
        }
    }
}

fn is_followed_by_data(sql: &str) -> bool {
    first_word(sql).eq_ignore_ascii_case("copy")
        && words(sql).any(|word| word.trim_end_matches(';').eq_ignore_ascii_case("stdin"))
}

/// A statement with psql's variables in it does not parse.
fn may_be_write(sql: &str) -> bool {
    let verbs = ["insert", "update", "delete"];
    troth_sql::is_write(sql) || verbs.iter().any(|verb| first_word(sql).eq_ignore_ascii_case(verb))
}

fn without_heading(mut sql: &str) -> &str {
    let comments = [("--", "\n"), ("/*", "*/")];
    while let Some((_, end)) = comments.iter().find(|(start, _)| sql.trim_start().starts_with(start)) {
        sql = sql.split_once(end).map_or("", |(_, rest)| rest);
    }
    sql
}

/// Some versions of psql drop the comments within a statement, so these leave them out.
fn words(sql: &str) -> impl Iterator<Item = &str> {
    sql.lines().flat_map(|line| line.split_once("--").map_or(line, |(code, _)| code).split_whitespace())
}

fn first_word(sql: &str) -> &str {
    words(without_heading(sql)).next().unwrap_or("")
}

fn hash(sql: &str) -> u64 {
    let mut hasher = DefaultHasher::new();
    words(sql).for_each(|word| word.hash(&mut hasher));
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_last_write_without_an_end_is_a_cut() {
        let heads = ["", "\\echo don't\n", "COPY t FROM stdin;\nO'Neil\t\\N\n\\.\n", "SELECT E'\\'', '\\' -- \\g\n;"];
        for head in heads {
            for cut in [
                "DELETE FROM t WHERE a LIKE '\\_'",
                "-- a\nupdate t set a = :a -- b\n\n",
                "\\set a 1 \\\\ DELETE FROM t",
            ] {
                let file = PsqlFile::read(&format!("{head}{cut}"));
                assert!(file.is_cut_off && !file.sends_bare_statements, "{head}{cut}");
            }
            for whole in ["DELETE FROM t;", "DELETE FROM t \\g\n/* done */", "DELETE FROM t \\gset\nSELECT :id"] {
                assert!(PsqlFile::read(&format!("{head}{whole}")).is_whole, "{head}{whole}");
            }
        }
    }

    #[test]
    fn a_cut_file_is_never_whole_whatever_comes_before_the_cut() {
        for head in ["\\copy t from stdin csv\nO'Neil\n\\.\n", "/* a */ COPY t FROM stdin;\n9\n\\.\n", "/* a */ "] {
            assert!(PsqlFile::read(&format!("{head}DELETE FROM t WHERE a = :a")).is_cut_off, "{head}");
        }
        for strange in [":delete", "/* a /* b */ */ DELETE FROM :t", ":copy;\nselect O'Neil\n\\.\nDELETE FROM t"] {
            assert!(!PsqlFile::read(strange).is_whole, "{strange}");
        }
    }

    #[test]
    fn a_lost_begin_is_noticed_beside_variables_and_not_assumed_without_autocommit() {
        let rolls_back = |text| PsqlFile::read(text).rolls_back("DELETE FROM t WHERE a = 1;");
        assert!(rolls_back("DELETE FROM t WHERE a = :a;\n\\x\nROLLBACK"));
        assert!(!rolls_back("\\set AUTOCOMMIT off\nDELETE FROM t WHERE a = 1;\nROLLBACK;"));
    }

    #[test]
    fn only_a_rollback_that_nothing_can_have_begun_holds_a_write_back() {
        let rolls_back =
            |text: &str| PsqlFile::read(&text.replace('#', "DELETE FROM t;")).rolls_back("DELETE\nFROM t;");
        for damaged in ["# ROLLBACK;", "-- try BEGIN;\n# SELECT 1;\n\\echo undo\nrollback;", "BEGIN; COMMIT; # ABORT;"]
        {
            assert!(rolls_back(damaged), "{damaged}");
        }
        for sound in
            ["BEGIN; # ROLLBACK; #", "# BEGIN; # ROLLBACK;", "# COMMIT;", "#\n\\i a\nROLLBACK;", "# :a; ROLLBACK;"]
        {
            assert!(!rolls_back(sound), "{sound}");
        }
    }
}
