//! Statements from a file or a pipe. Each is answered as soon as its `;` arrives, and a failure does not end the run.

use super::Runner;
use crate::show::{self, Report, Style};
use anyhow::{Context, Result};
use std::{
    io::{BufRead, Read},
    process::ExitCode,
};
use troth_sql::{Splitter, TEXT_BYTES_MAX};

pub fn run(mut runner: Runner, mut input: impl BufRead) -> Result<ExitCode> {
    let (mut splitter, mut chunk) = (Splitter::new(), Vec::new());
    let (mut exit_code, mut line, mut is_garbled) = (0, 1, false);
    loop {
        chunk.clear();
        let mut bounded = input.by_ref().take(TEXT_BYTES_MAX as u64 + 1);
        let is_over = bounded.read_until(b';', &mut chunk).context("cannot read the statements")? == 0;
        let text = String::from_utf8_lossy(&chunk);
        is_garbled |= text.as_bytes() != chunk;
        line += text.matches('\n').count();
        if is_over {
            splitter.finish()
        } else {
            splitter.push(&text)
        }

        while let Some(statement) = splitter.next_statement() {
            let mut report = if std::mem::take(&mut is_garbled) {
                runner.refuse(&statement, "the statement is not UTF-8; save it as UTF-8")
            } else {
                runner.run(&statement)?
            };
            if let (Report::Invalid { reason, .. }, first @ 2..) = (&mut report, line - statement.matches('\n').count())
            {
                *reason = format!("in the statement that starts on line {first}: {reason}");
            }
            exit_code = exit_code.max(report.exit_code());
            runner.print(report, Style::default())?;
        }
        if is_over {
            break;
        }
    }
    if runner.is_in_transaction() {
        show::note("The input ended before COMMIT, so the last transaction was not sent.");
    }
    Ok(exit_code.into())
}
