//! Refuses the writes at which a script of psql's seems to be cut off.
//!
//! psql sends each statement of a script with its `;`, and then whatever is left. Drivers and `psql -c` need no `;`, and
//! the protocol does not tell `-c` from a script. Nor does it tell a cut from `\gset` or `\gexec`, which send no `;`.
//! So where the system shows which files psql is reading, those decide.

use crate::{
    peer::{Peer, Program},
    prepared::Statements,
    problem::{Checked, Problem},
    psql_file::{PsqlFile, is_execute, is_followed_by_data, is_from_backslash_copy, is_inert},
};
use std::{cell::OnceCell, fs, os::unix::fs::MetadataExt, path::Path, sync::Arc};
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
    state: State,
}

#[derive(Default)]
struct State {
    /// The files that psql had open at its latest write.
    files: Vec<OpenFile>,
    /// Whether the client has ever called itself psql.
    is_named_psql: bool,
    has_sent_semicolon: bool,
    /// That of the latest message.
    source: Source,
    /// Whether the latest statement is the script's own and had its `;`. psql makes those of `\copy` and `-1` itself.
    is_terminated: bool,
    /// Whether a bare BEGIN, as that of `psql -1`, still awaits its bare COMMIT.
    is_wrapped: bool,
    /// The files that psql had open at the script's latest BEGIN, if the open transaction has had one.
    begun_in: Option<Vec<FileVersion>>,
}

struct OpenFile {
    version: FileVersion,
    is_stdin: bool,
    is_deleted: bool,
    content: Arc<PsqlFile>,
}

/// Where psql has read a message.
#[derive(Clone, Copy, Default, PartialEq)]
enum Source {
    #[default]
    Unknown,
    /// The search for the client's process is slow, and no message has needed it yet.
    Deferred,
    /// The value of a `-c`.
    Argument,
    /// A file, or its standard input.
    Script,
}

impl PsqlScript {
    pub fn new(peer: Peer) -> Self {
        Self { peer, program: OnceCell::new(), state: State::default() }
    }

    /// Call it for each simple query, before [`Self::check_statements`]. `name` is the session's `application_name`.
    pub fn note_message(&mut self, text: &str, name: &str, may_sign: bool) {
        self.state.is_named_psql |= name == "psql";
        self.state.is_terminated = false;
        let may_defer = !self.state.is_named_psql && self.program.get().is_none() && is_inert(text);
        self.state.source = match (may_sign && !may_defer).then(|| self.psql()).flatten() {
            None if may_defer => Source::Deferred,
            None => Source::Unknown,
            Some(psql) if psql.arguments.iter().any(|argument| argument.ends_with(text)) => Source::Argument,
            Some(_) => Source::Script,
        };
    }

    pub fn check_statements(
        &mut self,
        statements: &[&str],
        prepared: &Statements,
        may_sign: bool,
        is_in_transaction: bool,
    ) -> Checked<()> {
        let (source, is_alone) = (self.state.source, statements.len() == 1);
        // A script can join statements by `\;`, but several are far more often those of a `-c`.
        let may_be_script = matches!(source, Source::Script | Source::Deferred) || self.state.is_named_psql && is_alone;
        let Some(&last) = statements.last().filter(|_| may_be_script) else { return Ok(()) };
        let mut splitter = Splitter::new();
        splitter.push(last);
        let has_semicolon = splitter.next_statement().is_some();
        self.state.has_sent_semicolon |= has_semicolon;
        self.state.is_terminated = has_semicolon && source != Source::Deferred && !is_from_backslash_copy(last);
        if source == Source::Script && !is_in_transaction {
            self.check_begun(statements, prepared)?;
        }
        if self.state.is_terminated {
            return Ok(());
        }
        let has_begun_again = self.state.is_wrapped && self.state.begun_in.is_some();
        match last {
            "BEGIN" => self.state.is_wrapped = true,
            "COMMIT" | "ROLLBACK" => self.state.is_wrapped = false,
            _ => {}
        }
        if has_begun_again && last == "COMMIT" {
            return Err(Problem::new("2D000", "the script ends inside its own transaction, so it may be cut off")
                .hint("if it is whole, end it with `COMMIT;`"));
        }
        let follows_semicolon = self.state.has_sent_semicolon && is_alone && source != Source::Argument;
        // A write that may have lost its whole WHERE needs its `;` even after `-c`.
        let is_suspect = || follows_semicolon || may_sign && troth_sql::changes_every_row(last);
        if troth_sql::is_write(last) && self.is_cut_off().unwrap_or_else(is_suspect) {
            return Err(Problem::new("42601", "the script ends in a write without `;`, so it may be cut off").hint(
                r"if it is whole, add `;`. In a pipe, write `\; \gset` for `\gset`, and end each text for `\gexec` in `;`",
            ));
        }
        Ok(())
    }

    /// Takes the data of a COPY in the text or CSV format.
    pub fn check_data(&mut self, data: &[u8]) -> Checked<()> {
        let cut_off = |how| Problem::new("22P04", format!("the data of this COPY {how}, so the script may be cut off"));
        let is_line_end = |byte: &u8| matches!(byte, b'\n' | b'\r');
        let ends_line = data.last().is_none_or(is_line_end);
        // A shell passes a here-document as a pipe or as a deleted file, and always ends its last line.
        let is_here_document = |file: &OpenFile| file.is_stdin && file.is_deleted && ends_line;
        let needs_marker = |file: &OpenFile| !is_here_document(file) && file.content.ends_in(data);
        if self.state.is_terminated && !ends_line {
            Err(cut_off("ends within a line").hint("if it is whole, add a line end"))
        } else if data.trim_ascii_end().rsplit(is_line_end).next() == Some(b"\\.") {
            Ok(())
        } else if self.would_send_marker() || self.open_files().iter().any(needs_marker) {
            Err(cut_off("lacks its end marker").hint("if it is whole, add a line with `\\.`"))
        } else {
            Ok(())
        }
    }

    /// Call it for each BEGIN. The COMMIT that follows a second one would also commit the writes after the first.
    pub fn check_begin(&mut self, has_written: bool) -> Checked<()> {
        if !self.state.is_terminated {
            return Ok(());
        }
        let psql = (self.state.source == Source::Script).then(|| self.psql()).flatten();
        let open = Vec::from_iter(psql.into_iter().flat_map(Program::inputs).map(|(_, about)| version_of(&about)));
        let is_at_risk = has_written && psql.is_some_and(|psql| !psql.is_interactive());
        // A script that includes another has not reached its end.
        let includes = |outer: &[_]| outer.len() < open.len() && outer.iter().all(|file| open.contains(file));
        if self.state.begun_in.replace(open.clone()).is_some_and(|earlier| is_at_risk && !includes(&earlier)) {
            return Err(Problem::new("25001", "the script has not ended its last transaction, so it may be cut off")
                .hint("if it is whole, remove this `BEGIN;`, or add a `COMMIT;` before it"));
        }
        Ok(())
    }

    pub fn note_end_of_transaction(&mut self) {
        self.state.begun_in = None;
    }

    /// Takes statements that arrive outside any transaction.
    fn check_begun(&mut self, statements: &[&str], prepared: &Statements) -> Checked<()> {
        if statements.len() > 1 && statements.iter().any(|sql| troth_sql::boundary(sql).is_some()) {
            return Ok(());
        }
        let mut writes =
            statements.iter().filter(|sql| troth_sql::is_write(sql) || is_followed_by_data(sql) || is_execute(sql));
        if writes.any(|sql| {
            self.open_files().iter().any(|file| file.content.lacks_begin_for(sql))
                && !(is_execute(sql) && prepared.executes_query(sql))
        }) {
            let problem = "a ROLLBACK, SAVEPOINT or COMMIT follows this write in the script, so its BEGIN may be lost";
            return Err(Problem::new("25P01", problem).hint("add the `BEGIN;`, or remove that statement"));
        }
        Ok(())
    }

    /// Whether a write without `;` is the end of a file that is cut off. It is `None` if the files do not tell.
    fn is_cut_off(&mut self) -> Option<bool> {
        let open = self.open_files();
        // While psql runs another file, its standard input may hold anything.
        let runs_other = open.iter().any(|file| !file.is_stdin && file.content.sends_bare_statements);
        let files = || open.iter().filter(|file| !(file.is_stdin && runs_other)).map(|file| &file.content);
        let is_cut_off = files().any(|file| file.is_cut_off);
        let is_whole = files().any(|file| file.sends_bare_statements) && files().all(|file| file.is_whole);
        (is_cut_off || is_whole).then_some(is_cut_off)
    }

    fn would_send_marker(&self) -> bool {
        let version = || version_at(&self.psql()?.path);
        self.state.is_terminated
            && self.state.source == Source::Script
            && version().is_some_and(|version| version <= LAST_VERSION_TO_SEND_MARKER)
    }

    /// There are none unless the latest message is known to come from a script.
    fn open_files(&mut self) -> &[OpenFile] {
        if self.state.source != Source::Script {
            return &[];
        }
        let open = self.psql().into_iter().flat_map(Program::inputs).map(|(path, about)| {
            let version = version_of(&about);
            let known = self.state.files.iter().find(|file| file.version == version).map(|file| file.content.clone());
            let read = || {
                let bytes = (about.len() <= FILE_BYTES_MAX).then(|| fs::read(&path))?.ok()?;
                Some(PsqlFile::read(&String::from_utf8_lossy(&bytes)).into())
            };
            OpenFile {
                version,
                is_stdin: path.ends_with("0"),
                is_deleted: about.nlink() == 0,
                content: known.or_else(read).unwrap_or_default(),
            }
        });
        self.state.files = open.collect();
        &self.state.files
    }

    fn psql(&self) -> Option<&Program> {
        self.program.get_or_init(|| self.peer.program("psql")).as_ref()
    }
}

fn version_of(file: &fs::Metadata) -> FileVersion {
    (file.dev(), file.ino(), file.len(), file.ctime(), file.ctime_nsec())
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

#[test]
fn a_drivers_process_is_not_looked_for_until_it_may_write() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let _client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (socket, _) = listener.accept().unwrap();
    let mut script = PsqlScript::new(Peer::of(&socket).unwrap());
    let has_looked = ["SET a = 1;", "BEGIN", "SELECT 1", "COMMIT", "SELECT 1; DELETE FROM t"].map(|text| {
        script.note_message(text, "", true);
        script.program.get().is_some()
    });
    assert_eq!(has_looked, [false, false, false, false, true]);
}
