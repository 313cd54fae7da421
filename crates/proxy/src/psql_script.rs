//! Refuses the writes at which a script of psql's seems to be cut off.
//!
//! psql sends each statement of a script with its `;`, and then whatever is left. Drivers and `psql -c` need no `;`, and
//! the protocol does not tell `-c` from a script. Nor does it tell a cut from `\gset` or `\gexec`, which send no `;`.
//! So where the system shows which files psql is reading, those decide.

use crate::{
    peer::{Peer, Program},
    problem::{Checked, Problem},
    psql_file::PsqlFile,
};
use std::{cell::OnceCell, collections::HashMap, fs, os::unix::fs::MetadataExt, path::Path, sync::Arc};
use troth_sql::Splitter;

/// Later versions of psql do not pass on the `\.` that ends the data of a COPY.
const LAST_VERSION_TO_SEND_MARKER: u32 = 17;
/// A longer file is not read, and so counts as a pipe.
const FILE_BYTES_MAX: u64 = 32 << 20;

/// A file's device, inode and length, and the time of its last change.
type FileVersion = (u64, u64, u64, i64, i64);

pub struct PsqlScript {
    peer: Peer,
    program: OnceCell<Option<Program>>,
    /// The files that psql had open at its latest write.
    files: HashMap<FileVersion, Arc<PsqlFile>>,
    has_sent_semicolon: bool,
    /// Whether the latest statement is the script's own and had its `;`. psql makes those of `\copy` and `-1` itself.
    is_terminated: bool,
    /// Whether the latest statement is a COPY whose data must end in `\.`.
    needs_marker: bool,
    /// Whether a bare BEGIN, as that of `psql -1`, still awaits its bare COMMIT.
    is_wrapped: bool,
    /// Whether the script has begun the open transaction itself although it is wrapped.
    has_begun_again: bool,
}

impl PsqlScript {
    pub fn new(peer: Peer) -> Self {
        let (program, files, has_sent_semicolon, is_terminated, needs_marker, is_wrapped, has_begun_again) =
            Default::default();
        Self { peer, program, files, has_sent_semicolon, is_terminated, needs_marker, is_wrapped, has_begun_again }
    }

    /// Takes the only statement of a simple query from psql.
    pub fn check_statement(&mut self, sql: &str, may_sign: bool, is_in_transaction: bool) -> Checked<()> {
        let mut splitter = Splitter::new();
        splitter.push(sql);
        self.is_terminated = splitter.next_statement().is_some();
        self.has_sent_semicolon |= self.is_terminated;
        self.is_terminated &= !is_from_backslash_copy(sql);
        let is_copy = sql.trim_start().get(..4).is_some_and(|word| word.eq_ignore_ascii_case("copy"));
        self.needs_marker = self.is_terminated
            && is_copy
            && self
                .reader_of(sql)
                .and_then(|psql| version_at(&psql.path))
                .is_some_and(|version| version <= LAST_VERSION_TO_SEND_MARKER);
        let needs_files = may_sign && !(self.is_terminated && is_in_transaction) && troth_sql::is_write(sql);
        let has_files = needs_files && self.read_files(sql);
        let files = || self.files.values().filter(|_| has_files);
        if !is_in_transaction && files().any(|file| file.rolls_back(sql)) {
            return Err(Problem::new("25P01", "a ROLLBACK follows this write in the script, so its BEGIN may be lost")
                .hint("add the `BEGIN;`, or remove the `ROLLBACK;`"));
        }
        let is_cut_off = files().any(|file| file.is_cut_off);
        let is_whole = files().any(|file| file.sends_bare_statements) && files().all(|file| file.is_whole);
        if self.is_terminated {
            return Ok(());
        }
        match sql {
            "BEGIN" => self.is_wrapped = true,
            "COMMIT" | "ROLLBACK" => self.is_wrapped = false,
            _ => {}
        }
        if self.has_begun_again && sql == "COMMIT" {
            return Err(Problem::new("2D000", "the script ends inside its own transaction, so it may be cut off")
                .hint("if it is whole, end it with `COMMIT;`"));
        }
        // A write that may have lost its whole WHERE needs its `;` even after `-c`.
        let is_suspect = || may_sign && troth_sql::changes_every_row(sql);
        if is_cut_off || !is_whole && troth_sql::is_write(sql) && (self.has_sent_semicolon || is_suspect()) {
            return Err(Problem::new("42601", "the script ends in a write without `;`, so it may be cut off").hint(
                r"if it is whole, add `;`. In a pipe, write `\; \gset` for `\gset`, and end each text for `\gexec` in `;`",
            ));
        }
        Ok(())
    }

    /// Takes the data of a COPY in the text or CSV format.
    pub fn check_data(&self, data: &[u8]) -> Checked<()> {
        let cut_off = |how| Problem::new("22P04", format!("the data of this COPY {how}, so the script may be cut off"));
        let is_line_end = |byte: &u8| matches!(byte, b'\n' | b'\r');
        if self.is_terminated && !data.last().is_none_or(is_line_end) {
            Err(cut_off("ends within a line").hint("if it is whole, add a line end"))
        } else if self.needs_marker && data.trim_ascii_end().rsplit(is_line_end).next() != Some(b"\\.") {
            Err(cut_off("lacks its end marker").hint("if it is whole, add a line with `\\.`"))
        } else {
            Ok(())
        }
    }

    /// Call it for each BEGIN.
    pub fn note_begin(&mut self) {
        self.has_begun_again |= self.is_wrapped && self.is_terminated;
    }

    pub fn note_end_of_transaction(&mut self) {
        self.has_begun_again = false;
    }

    /// Brings `files` up to date. It returns false if `sql` is not known to come from a script.
    fn read_files(&mut self, sql: &str) -> bool {
        let Some(inputs) = self.reader_of(sql).map(Program::inputs) else { return false };
        let known = std::mem::take(&mut self.files);
        for (path, about) in inputs {
            let version = (about.dev(), about.ino(), about.len(), about.ctime(), about.ctime_nsec());
            let read = || {
                let bytes = (about.len() <= FILE_BYTES_MAX).then(|| fs::read(&path))?.ok()?;
                Some(PsqlFile::read(&String::from_utf8_lossy(&bytes)).into())
            };
            self.files.insert(version, known.get(&version).cloned().or_else(read).unwrap_or_default());
        }
        true
    }

    /// The psql at the other end, if it is known to have read `sql` from a file or from its standard input.
    fn reader_of(&self, sql: &str) -> Option<&Program> {
        let psql = self.program.get_or_init(|| self.peer.program("psql")).as_ref();
        psql.filter(|psql| !psql.arguments.iter().any(|argument| argument.contains(sql.trim())))
    }
}

/// psql spaces the statement for a `\copy` in this way, and appends the rest of the line with any `;`.
fn is_from_backslash_copy(sql: &str) -> bool {
    sql.starts_with("COPY  ") && sql.contains(" FROM STDIN ")
}

/// Packages install psql in a folder that names its version, such as `postgresql/15`, `postgresql15` or `pgsql-15`.
fn version_at(path: &Path) -> Option<u32> {
    let folder = path.to_str()?.strip_suffix("/psql")?.trim_end_matches("/bin");
    let (_, version) = ["postgresql", "pgsql"].iter().find_map(|name| folder.rsplit_once(name))?;
    version.trim_start_matches(['/', '-']).parse().ok()
}

#[test]
fn a_version_is_known_only_from_a_packages_folder() {
    let folders =
        ["/usr/lib/postgresql/15/bin", "/usr/pgsql-18/bin", "/usr/libexec/postgresql16", "/usr/local/pgsql/bin"];
    let versions = folders.map(|folder| version_at(&Path::new(folder).join("psql")));
    assert_eq!(versions, [Some(15), Some(18), Some(16), None]);
}
