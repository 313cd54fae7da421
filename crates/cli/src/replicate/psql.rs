//! One connection to PostgreSQL, through `psql`. So passwords, TLS and service files work as they do for its other clients.

use super::password::Database;
use anyhow::{Context, Result, bail};
use std::{
    io::{self, BufRead, BufReader, BufWriter, Write},
    process::{Child, ChildStdin, ChildStdout, Command, Stdio},
};

/// No query prints such a line, since text is asked for in hex, or after a tab.
const DONE: &str = "done";
const STOPPED: &str = "psql has stopped, for the reason above";

/// A transaction that is open when this is dropped, or when the process dies, is rolled back.
pub struct Psql {
    process: Child,
    input: BufWriter<ChildStdin>,
    output: BufReader<ChildStdout>,
}

impl Psql {
    pub fn connect(database: &Database) -> Result<Self> {
        let mut command = Command::new("psql");
        command.args(["-XAtq", "-v", "ON_ERROR_STOP=1", "--dbname", &database.address]);
        database.give_password_to(&mut command);
        let spawned = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut process = spawned.context("cannot run psql; install PostgreSQL's client")?;
        let (input, output) = process.stdin.take().zip(process.stdout.take()).expect("both are piped");
        Ok(Self { process, input: BufWriter::new(input), output: BufReader::new(output) })
    }

    /// Waits until all that was written has run, and then `sql`. Returns the rows that those have given.
    pub fn run(&mut self, sql: &str) -> Result<Vec<Vec<String>>> {
        let mut printed = Vec::new();
        self.run_into(sql, &mut printed)?;
        Ok(String::from_utf8(printed)?.lines().map(|line| line.split('|').map(String::from).collect()).collect())
    }

    /// The same, but it passes on all that psql prints.
    pub fn run_into(&mut self, sql: &str, out: &mut impl Write) -> Result<()> {
        writeln!(self, "{sql}\n\\echo {DONE}")?;
        self.flush()?;
        for line in (&mut self.output).lines() {
            match line? {
                line if line == DONE => return Ok(()),
                line => writeln!(out, "{line}")?,
            }
        }
        self.process.wait()?;
        bail!(STOPPED)
    }
}

/// A broken pipe here must not pass for a closed stdout, at which a command ends in silence.
impl Write for Psql {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.input.write(bytes).map_err(|_| io::Error::other(STOPPED))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.input.flush().map_err(|_| io::Error::other(STOPPED))
    }
}
