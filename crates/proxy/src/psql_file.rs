//! What a file shows about the statements that psql sends from it.

use std::{
    collections::HashSet,
    hash::{DefaultHasher, Hash, Hasher},
    mem,
};
use troth_sql::{Boundary, Splitter};

/// After these commands psql has no statement pending, and nor has it after `\g` and its kin.
const CLEARING: [&str; 4] = ["r", "reset", "watch", "crosstabview"];
/// These commands can begin a transaction that the file does not show, or pass over some of its statements.
const DIVERTING: &str = "i ir include include_relative gexec e edit if elif else endif c connect q quit";
/// A statement that begins with one of these changes no row if it is cut off.
const HARMLESS_VERBS: &str =
    "select with table values explain show set reset commit end rollback abort close deallocate";
/// Stands for any statement that a `\copy` sends, since psql rewrites those.
const BACKSLASH_COPY: &str = "\\copy";

#[derive(Default)]
pub struct PsqlFile {
    /// Whether it ends in a write that lacks its `;`.
    pub is_cut_off: bool,
    /// Whether it surely does not. Neither holds if its end was not understood.
    pub is_whole: bool,
    /// Whether it has a `\g`, `\gset` or the like, which send a statement without a `;`.
    pub sends_bare_statements: bool,
    /// The statements that seem to have lost their BEGIN, by their hashes.
    unbegun: HashSet<u64>,
    /// The hash of the data of a COPY, if the file ends in that with no marker.
    unended_data: Option<u64>,
}

#[derive(Default)]
struct Reader {
    file: PsqlFile,
    splitter: Splitter,
    is_in_transaction: bool,
    /// The hash of the lines so far, while it is in the data of a COPY.
    data: Option<DefaultHasher>,
    /// Whether psql may be beginning transactions by itself.
    is_autocommit_off: bool,
    /// Whether a SAVEPOINT, or a comment that ends in a BEGIN, shows that the `lone` statements were a transaction.
    has_lost_begin: bool,
    /// The latest run of statements that commit one by one.
    lone: Vec<u64>,
    conditionals: Vec<Conditional>,
    has_quit: bool,
}

/// An `\if` that awaits its `\endif`.
struct Conditional {
    /// Whether a transaction may be open if psql takes none of the branches so far.
    is_open_otherwise: bool,
    /// Whether an earlier branch may leave one open.
    is_left_open: bool,
}

impl PsqlFile {
    pub fn read(text: &str) -> Self {
        let mut reader = Reader::default();
        text.lines().for_each(|line| reader.take_line(line));
        let ends_in_code = reader.splitter.is_in_code() && reader.data.is_none();
        reader.splitter.finish();
        let rest = reader.splitter.next_statement();
        if rest.as_deref().is_some_and(troth_sql::is_rollback) {
            reader.take_sql("ROLLBACK;");
        }
        let is_cut_off = rest.as_deref().is_some_and(may_be_write);
        let is_whole = ends_in_code && rest.is_none_or(|rest| is_among(first_word(&rest), HARMLESS_VERBS));
        Self { is_cut_off, is_whole, unended_data: reader.data.map(|data| data.finish()), ..reader.file }
    }

    /// Whether the file seems to have lost a BEGIN before `sql`.
    pub fn lacks_begin_for(&self, sql: &str) -> bool {
        let verb = if is_from_backslash_copy(sql) { BACKSLASH_COPY } else { first_word(sql) };
        [sql, verb].iter().any(|text| self.unbegun.contains(&hash(text)))
    }

    /// Whether `data` is that of a COPY, and runs to the end of the file.
    pub fn ends_in(&self, data: &[u8]) -> bool {
        self.unended_data.is_some_and(|unended| {
            let mut hasher = DefaultHasher::new();
            String::from_utf8_lossy(data).lines().for_each(|line| line.hash(&mut hasher));
            hasher.finish() == unended
        })
    }
}

impl Reader {
    fn take_line(&mut self, mut line: &str) {
        if self.has_quit {
            return;
        }
        if let Some(data) = &mut self.data {
            line.hash(data);
            self.data.take_if(|_| line == "\\.");
            return;
        }
        while let Some((before, after)) = line.split_once('\\') {
            self.take_sql(before);
            line = after;
            if !self.splitter.is_in_code() {
                self.take_sql("\\");
            } else if !after.starts_with([';', ':']) {
                let end = after.find('\\').unwrap_or(after.len());
                self.take_command(&after[..end]);
                line = after[end..].strip_prefix("\\\\").unwrap_or(&after[end..]);
            }
        }
        self.take_sql(line);
        self.take_sql("\n");
    }

    fn take_command(&mut self, command: &str) {
        let words = Vec::from_iter(command.split_whitespace());
        match words[..] {
            ["set", "AUTOCOMMIT", value] if is_among(value.trim_matches('\''), "on true yes 1") => {
                self.is_in_transaction |= mem::take(&mut self.is_autocommit_off);
            }
            [name, ..] if name != "echo" && words.contains(&"AUTOCOMMIT") => {
                self.is_autocommit_off = true;
                self.lone.clear();
            }
            [name, ..] if is_among(name, "copy") => {
                self.expect_data_of(command);
                if is_copy_from(command) {
                    self.note(BACKSLASH_COPY);
                }
            }
            [name @ ("if" | "elif" | "else" | "endif" | "q" | "quit"), ..] => self.take_branching(name),
            [name, ..] if name.starts_with('g') && name != "getenv" => {
                self.file.sends_bare_statements = true;
                self.take_sql(";");
            }
            [name, ..] if CLEARING.contains(&name) => self.splitter = Splitter::new(),
            _ => {}
        }
        if words.first().is_some_and(|name| DIVERTING.split(' ').any(|listed| listed == *name)) {
            self.lone.clear();
        }
    }

    /// A transaction counts as open if it is so on any path through the branches.
    fn take_branching(&mut self, name: &str) {
        let is_open = self.is_in_transaction;
        match (name, self.conditionals.last_mut()) {
            ("if", _) => self.conditionals.push(Conditional { is_open_otherwise: is_open, is_left_open: false }),
            ("elif" | "else", Some(conditional)) => {
                self.is_in_transaction = conditional.is_open_otherwise;
                conditional.is_left_open |= is_open;
                conditional.is_open_otherwise &= name == "elif";
            }
            ("endif", Some(conditional)) => {
                self.is_in_transaction |= conditional.is_left_open || conditional.is_open_otherwise;
                self.conditionals.pop();
            }
            ("q" | "quit", Some(_)) => self.is_in_transaction = false,
            ("q" | "quit", None) => self.has_quit = true,
            _ => {}
        }
    }

    fn take_sql(&mut self, text: &str) {
        self.splitter.push(text);
        while let Some(sql) = self.splitter.next_statement() {
            self.expect_data_of(&sql);
            self.has_lost_begin |= troth_sql::comment_swallows_begin(&sql);
            // psql drops the comments before a statement, and with them any BEGIN that has fallen into one.
            match troth_sql::boundary(without_heading(&sql)) {
                // A variable may stand for a BEGIN.
                None if first_word(&sql).starts_with(':') => self.lone.clear(),
                // What psql sends for a statement with a variable is known only by its verb.
                None if may_have_variable(&sql) => self.note(first_word(&sql)),
                None => self.note(&sql),
                Some(boundary) => {
                    let (lone, has_lost_begin) = (mem::take(&mut self.lone), mem::take(&mut self.has_lost_begin));
                    // Many sound scripts have a COMMIT without a BEGIN.
                    let needs_begin = match boundary {
                        Boundary::Begin => false,
                        Boundary::Savepoint => true,
                        Boundary::End => has_lost_begin || troth_sql::is_rollback(&sql),
                    };
                    if needs_begin {
                        self.file.unbegun.extend(lone);
                    }
                    match boundary {
                        Boundary::Savepoint => self.has_lost_begin = !self.is_in_transaction,
                        _ => self.is_in_transaction = boundary == Boundary::Begin,
                    }
                }
            }
        }
    }

    fn note(&mut self, sql: &str) {
        if !self.is_in_transaction && !self.is_autocommit_off {
            self.lone.push(hash(sql));
        }
    }

    fn expect_data_of(&mut self, sql: &str) {
        if is_followed_by_data(sql) {
            self.data = Some(DefaultHasher::new());
        }
    }
}

pub fn is_followed_by_data(sql: &str) -> bool {
    first_word(sql).eq_ignore_ascii_case("copy")
        && words(sql).any(|word| word.trim_end_matches(';').eq_ignore_ascii_case("stdin"))
}

fn is_copy_from(command: &str) -> bool {
    let is_of_query = command.split_whitespace().nth(1).is_some_and(|source| source.starts_with('('));
    let mut words = command.split(|letter: char| letter.is_whitespace() || ")'\"".contains(letter));
    !is_of_query && words.any(|word| is_among(word, "from"))
}

/// Whether a message is one statement that could not be refused before a script's first write or `BEGIN;`.
pub fn is_inert(text: &str) -> bool {
    matches!(text, "BEGIN" | "COMMIT" | "ROLLBACK")
        || is_among(first_word(text), "select set show") && !text.trim_end().trim_end_matches(';').contains(';')
}

/// A statement with psql's variables in it does not parse.
fn may_be_write(sql: &str) -> bool {
    troth_sql::is_write(sql) || is_among(first_word(sql), "insert update delete")
}

/// It is also true of some quoted texts.
fn may_have_variable(sql: &str) -> bool {
    let is_name = |after: &str| after.starts_with(|first: char| first.is_alphabetic() || "_'\"{".contains(first));
    words(sql).any(|word| word.starts_with(':') || word.replace("::", " ").split(':').skip(1).any(is_name))
}

/// psql spaces the statement for a `\copy` in this way, and appends the rest of the line with any `;`.
pub fn is_from_backslash_copy(sql: &str) -> bool {
    sql.starts_with("COPY  ") && sql.contains(" FROM STDIN ")
}

pub fn is_execute(sql: &str) -> bool {
    is_among(first_word(sql), "execute")
}

fn is_among(word: &str, list: &str) -> bool {
    list.split(' ').any(|listed| word.eq_ignore_ascii_case(listed))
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
    let words = words(without_heading(sql)).map(|word| word.trim_end_matches(';'));
    words.filter(|word| !word.is_empty()).for_each(|word| word.hash(&mut hasher));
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
        let rolls_back = |text| PsqlFile::read(text).lacks_begin_for("DELETE FROM t WHERE a = 1;");
        assert!(rolls_back("DELETE FROM t WHERE a = :a;\n\\x\nROLLBACK"));
        assert!(!rolls_back("\\set AUTOCOMMIT off\nDELETE FROM t WHERE a = 1;\nROLLBACK;"));
    }

    #[test]
    fn a_begin_is_lost_only_if_no_branch_leaves_a_transaction_open() {
        for (middle, is_lost) in [
            ("\\if :a\nROLLBACK;\n\\quit\n\\endif", false),
            ("\\if :a\n\\if :b\nROLLBACK;\n\\q\n\\endif\n\\else\nROLLBACK;\n\\q\n\\endif", false),
            ("\\if :a\nCOMMIT;\n\\elif :b\nDELETE FROM t; ROLLBACK;\n\\endif", false),
            ("COMMIT;\n\\q", false),
            ("\\if :a\nCOMMIT;\n\\else\nROLLBACK;\n\\endif", true),
            ("\\if :a\n\\q\n\\else\nCOMMIT;\n\\endif", true),
        ] {
            let file = PsqlFile::read(&format!("BEGIN;\n{middle}\nDELETE FROM t; ROLLBACK;"));
            assert_eq!(file.lacks_begin_for("DELETE FROM t;"), is_lost, "{middle}");
        }
    }

    #[test]
    fn an_export_before_a_rollback_holds_no_import_back() {
        for (copy, is_lost) in [("t to a", false), ("(select * from t) to a", false), ("t(a)FROM'a'", true)] {
            let file = PsqlFile::read(&format!("\\copy {copy}\nROLLBACK;"));
            assert_eq!(file.lacks_begin_for("COPY  t FROM STDIN csv"), is_lost, "{copy}");
        }
    }

    #[test]
    fn only_a_rollback_that_nothing_can_have_begun_holds_a_write_back() {
        let rolls_back =
            |text: &str| PsqlFile::read(&text.replace('#', "DELETE FROM t;")).lacks_begin_for("DELETE\nFROM t;");
        for damaged in ["# ROLLBACK;", "-- try BEGIN;\n# SELECT 1;\n\\echo undo\nrollback;", "BEGIN; COMMIT; # ABORT;"]
        {
            assert!(rolls_back(damaged), "{damaged}");
        }
        for sound in [
            "BEGIN; # ROLLBACK; #",
            "# BEGIN; # ROLLBACK;",
            "# COMMIT;",
            "#\n\\i a\nROLLBACK;",
            "# :a; ROLLBACK;",
            "# BEGIN \\g\n# ROLLBACK;",
            "# BEGIN; SAVEPOINT a; # ROLLBACK TO SAVEPOINT a; # COMMIT;",
            "#\n\\if :a\nROLLBACK;\n\\endif",
            "#\n\\set AUTOCOMMIT off\n# SAVEPOINT a;\n\\set AUTOCOMMIT on\n# ROLLBACK;",
            "-- BEGIN;\n# COMMIT;",
        ] {
            assert!(!rolls_back(sound), "{sound}");
        }
    }
}
