//! `troth sql` at a terminal. It follows psql, which people's fingers know.

use super::{
    Runner,
    complete::Names,
    describe,
    script::{Origin, Script},
};
use crate::show::{self, Style};
use anyhow::Result;
use rustyline::{CompletionType, Config, Editor, error::ReadlineError, history::FileHistory};
use std::{
    io::{self, Write},
    ops::ControlFlow,
    path::Path,
    process::ExitCode,
    time::Instant,
};
use troth_model::Network;
use troth_sql::Splitter;

const HELP: &str = r"Statements end with a semicolon. Tab completes names, and Ctrl-C cancels.

  SELECT ...           ask, and check the proof
  EXPLAIN SELECT ...   show which index answered, and what the proof was made of
  INSERT, UPDATE, DELETE, ASSERT, GRANT KEY, ALTER KEY, REVOKE KEY, REPLACE KEY,
  PROPOSE, APPROVE, ENACT, BEGIN, COMMIT, ROLLBACK
                       write, signing with --key

  \d TABLE   a table's columns, indexes and rules
  \dt, \d    list the tables
  \di        list the indexes
  \x         switch between tables and one line for each column
  \timing    switch the timing of statements on or off
  \?         this help
  \q         quit

Long answers go through $PAGER, or else less. Set PAGER to nothing to stop that.";

struct Shell {
    runner: Runner,
    style: Style,
    is_timing: bool,
}

pub fn run(runner: Runner, network: &Network, home: &Path) -> Result<ExitCode> {
    let config = Config::builder().max_history_size(1000)?.completion_type(CompletionType::List).build();
    let mut editor = Editor::<Names, FileHistory>::with_config(config)?;
    editor.set_helper(Some(Names::new(&runner.catalogue())));
    // The shell is still of use without its history, which a first run lacks anyway.
    let history = home.join("history");
    let _ = editor.load_history(&history);

    let (id, greeting) =
        (network.id, "Every answer is checked here, against a header that a quorum of servers signed.");
    writeln!(io::stdout(), "Troth, on network {:.12}. Type \\? for help.\n{greeting}\n", id.to_string())?;

    let mut shell = Shell { runner, style: Style { expanded: false, paged: true }, is_timing: false };
    let mut script = Script::new(Origin::Stdin);
    let mut entry = String::new();
    'entries: loop {
        let line = match editor.readline(&shell.prompt(script.splitter())) {
            Ok(line) => line,
            Err(ReadlineError::Interrupted) => {
                script = Script::new(Origin::Stdin);
                entry.clear();
                continue;
            }
            Err(ReadlineError::Eof) => break,
            Err(error) => return Err(error.into()),
        };
        // A paste arrives as one entry of many lines, and a command takes only its own.
        let mut line = line.as_str();
        while let Some((command, rest)) = leading_command(line, script.splitter()) {
            remember(&mut editor, command, &history)?;
            if shell.obey(command)?.is_break() {
                break 'entries;
            }
            if rest.is_empty() {
                continue 'entries;
            }
            line = rest;
        }
        script.push(&format!("{line}\n"));
        entry = format!("{entry}\n{line}");
        if !script.splitter().is_mid_statement() {
            remember(&mut editor, &std::mem::take(&mut entry), &history)?;
        }
        shell.run(&mut script)?;
    }
    if shell.runner.is_in_transaction() {
        show::note("The open transaction was not sent.");
        return Ok(ExitCode::FAILURE);
    }
    Ok(ExitCode::SUCCESS)
}

/// The first line that is not blank, if it is a command, and the lines after it.
fn leading_command<'t>(text: &'t str, splitter: &Splitter) -> Option<(&'t str, &'t str)> {
    let text = text.trim_start();
    let (first, rest) = text.split_once(['\n', '\r']).unwrap_or((text, ""));
    is_command(first, splitter).then_some((first, rest))
}

fn is_command(line: &str, splitter: &Splitter) -> bool {
    let line = line.trim().trim_end_matches(';');
    let is_word = ["help", "quit", "exit"].contains(&line);
    (line.starts_with('\\') && !splitter.is_in_quotes()) || (is_word && !splitter.is_mid_statement())
}

fn remember(editor: &mut Editor<Names, FileHistory>, entry: &str, history: &Path) -> Result<()> {
    editor.add_history_entry(entry.trim())?;
    let _ = editor.append_history(history);
    Ok(())
}

impl Shell {
    fn prompt(&self, splitter: &Splitter) -> String {
        let statement = match (splitter.is_in_quotes(), splitter.is_mid_statement()) {
            (true, _) => "'",
            (_, true) => "-",
            _ => "=",
        };
        format!("troth{statement}{}> ", if self.runner.is_in_transaction() { "*" } else { "" })
    }

    /// Runs the statements that are complete.
    fn run(&mut self, script: &mut Script) -> Result<()> {
        loop {
            self.runner.listen_for_ctrl_c()?;
            let started = Instant::now();
            let Some((report, _)) = self.runner.run_next(script)? else { return Ok(()) };
            let took = started.elapsed();
            self.runner.print(report, self.style)?;
            if self.is_timing {
                writeln!(io::stdout(), "Time: {:.1} ms", took.as_secs_f64() * 1000.0)?;
            }
            writeln!(io::stdout())?;
        }
    }

    fn obey(&mut self, line: &str) -> Result<ControlFlow<()>> {
        let catalogue = || self.runner.newest_catalogue();
        match line.trim().trim_end_matches(';').split_whitespace().collect::<Vec<_>>()[..] {
            [r"\q" | "quit" | "exit"] => return Ok(ControlFlow::Break(())),
            [r"\?" | r"\h" | "help"] => writeln!(io::stdout(), "{HELP}")?,
            [r"\d" | r"\dt"] => describe::tables(&catalogue())?,
            [r"\di"] => describe::indexes(&catalogue())?,
            [r"\d" | r"\d+", name] if !name.contains(';') => describe::table(&catalogue(), name)?,
            [r"\x" | r"\timing", ref setting @ ..] if !matches!(setting, [] | ["on" | "off"]) => {
                self.refuse(line, "write on, off or nothing")?
            }
            [r"\x", ref setting @ ..] => switch("Expanded display", &mut self.style.expanded, setting)?,
            [r"\timing", ref setting @ ..] => switch("Timing", &mut self.is_timing, setting)?,
            _ => self.refuse(line, &format!(r"there is no command {}; \? lists them", line.trim()))?,
        }
        writeln!(io::stdout())?;
        Ok(ControlFlow::Continue(()))
    }

    /// A refused command counts as a failed statement. Its line may hold SQL, or stand for some, as psql's `\i` does.
    fn refuse(&mut self, line: &str, reason: &str) -> io::Result<()> {
        let report = self.runner.refuse(line, reason);
        self.runner.print(report, self.style)
    }
}

fn switch(name: &str, is_on: &mut bool, setting: &[&str]) -> io::Result<()> {
    *is_on = setting.first().map_or(!*is_on, |word| *word == "on");
    writeln!(io::stdout(), "{name} is {}.", if *is_on { "on" } else { "off" })
}
