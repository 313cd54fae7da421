//! How one statement ended.

use super::{Format, Saved, Sheet, Style, complain, count, inert, note, number};
use console::{Color, measure_text_width, style};
use std::{
    fmt::Display,
    io::{self, Write},
};
use troth_client::{Error, LastKnown, Stall, Warrant};
use troth_model::{Ending, Hash, Reason, Receipt, TransactionId};
use troth_sql::SqlError;
use troth_verify::{AnswerError, Fork};

pub enum Report {
    Verified {
        sheet: Sheet,
        warrant: Warrant,
        /// Present if the answer came from a file.
        saved: Option<Box<Saved>>,
    },
    /// Only a run that has asked for that is told so.
    LastKnown {
        sheet: Sheet,
        last_known: LastKnown,
    },
    Ok,
    Included {
        receipt: Receipt,
        warrant: Warrant,
        /// The hash of the header at the receipt's height, which may be older than the one that proved it.
        block: Option<Hash>,
    },
    /// A write of a transaction breaks the schema. Its status is `rejected`, since a commit would have ended in that.
    Violation(Reason),
    Expired {
        id: TransactionId,
    },
    Unknown {
        id: TransactionId,
        reason: String,
    },
    Invalid {
        reason: String,
        /// The SQL at fault, underlined.
        excerpt: Option<String>,
    },
    Refused {
        reason: String,
    },
    Timeout {
        reason: String,
    },
    /// Its status is `timeout`, since waiting would have ended in that.
    Stalled {
        reason: String,
        stall: Box<Stall>,
    },
    /// A `BATCH` has stopped after some of its transactions have committed. The one that stopped it has changed nothing.
    Partial {
        reason: String,
        /// How many have committed.
        transactions: u64,
        /// What to put before the same write to go on, such as `BATCH 500 AFTER ('12000')`.
        resume: String,
    },
    /// Evidence that `troth verify` found to be sound.
    Fork(Fork),
    /// By Ctrl-C in the shell.
    Cancelled,
}

impl Report {
    /// For `--help`.
    pub const EXIT_CODES: &str = "\
Exit codes, of which the highest counts:
  0  every statement was verified, ok or committed
  1  a statement was invalid, the input ended inside a transaction, or a file could not be used
  2  the command line is wrong
  3  a write was aborted, rejected or expired: it is proven to have changed nothing
  4  time ran out, or a write's outcome is unknown
  5  an answer was refused
  6  a BATCH stopped after a part of it had committed, so go on from there and do not redo it";

    pub fn invalid(reason: impl Display) -> Self {
        Self::Invalid { reason: reason.to_string(), excerpt: None }
    }

    pub fn bad_sql(sql: &str, error: &SqlError) -> Self {
        Self::Invalid { reason: error.to_string(), excerpt: underline(sql, error) }
    }

    pub fn status(&self) -> &'static str {
        match self {
            Self::Verified { .. } => "verified",
            Self::LastKnown { .. } => "last-known",
            Self::Ok => "ok",
            Self::Included { receipt, .. } => match receipt.ending {
                Ending::Committed => "committed",
                Ending::Aborted(_) => "aborted",
                Ending::Rejected(_) => "rejected",
            },
            Self::Violation(_) => "rejected",
            Self::Expired { .. } => "expired",
            Self::Unknown { .. } => "unknown",
            Self::Invalid { .. } => "invalid",
            Self::Refused { .. } => "refused",
            Self::Timeout { .. } | Self::Stalled { .. } => "timeout",
            Self::Partial { .. } => "partial",
            Self::Fork(_) => "fork",
            Self::Cancelled => "cancelled",
        }
    }

    pub fn exit_code(&self) -> u8 {
        match self {
            Self::Verified { .. } | Self::LastKnown { .. } | Self::Ok | Self::Fork(_) => 0,
            Self::Included { receipt, .. } if receipt.ending == Ending::Committed => 0,
            Self::Invalid { .. } => 1,
            Self::Included { .. } | Self::Violation(_) | Self::Expired { .. } => 3,
            Self::Unknown { .. } | Self::Timeout { .. } | Self::Stalled { .. } | Self::Cancelled => 4,
            Self::Refused { .. } => 5,
            Self::Partial { .. } => 6,
        }
    }

    /// The transaction whose ending it proves.
    pub fn settled(&self) -> Option<TransactionId> {
        match self {
            Self::Included { receipt, .. } => Some(receipt.id),
            Self::Expired { id } => Some(*id),
            _ => None,
        }
    }

    /// Turns the report of the transaction that has stopped a `BATCH` into that of the whole, of which so many have committed.
    #[must_use]
    pub fn after_committed(self, transactions: u64, resume: String) -> Self {
        let status = self.status();
        let why = match self {
            _ if transactions == 0 => return self,
            Self::Unknown { .. } => return self,
            Self::Included { receipt, .. } => receipt.ending.reason().map(Reason::to_string),
            Self::Violation(reason) => Some(reason.to_string()),
            Self::Invalid { reason, .. }
            | Self::Refused { reason }
            | Self::Timeout { reason }
            | Self::Stalled { reason, .. } => Some(reason),
            _ => None,
        };
        let reason = why.map_or(status.into(), |why| format!("{status}: {why}"));
        Self::Partial { reason, transactions, resume }
    }

    pub fn print(self, format: Format, layout: Style) -> io::Result<()> {
        if let Self::Verified { warrant, saved: Some(saved), .. } = &self {
            saved.introduce(warrant, format)?;
        }
        if let Self::Verified { warrant: Warrant { failures, server, .. }, .. }
        | Self::Included { warrant: Warrant { failures, server, .. }, .. }
        | Self::LastKnown { last_known: LastKnown { failures, server, .. }, .. } = &self
        {
            let lies = failures.iter().filter(|failure| failure.fault.is_lie());
            lies.for_each(|lie| note(&format!("Caught: {lie}. Server {server} answered instead.")));
        }
        let colour = if matches!(self, Self::LastKnown { .. }) { Color::Yellow } else { Color::Green };
        match format {
            Format::Json => super::json::print(self),
            // Only rows belong in a CSV file.
            Format::Csv => self.print_words(layout)?.map_or(Ok(()), |line| writeln!(io::stderr(), "{line}")),
            Format::Table => {
                self.print_words(layout)?.map_or(Ok(()), |line| writeln!(io::stdout(), "{}", style(line).fg(colour)))
            }
        }
    }

    /// Prints the rows or the complaint. Returns the line that ends a statement that went well.
    fn print_words(self, layout: Style) -> io::Result<Option<String>> {
        let status = self.status();
        let complaint = match self {
            Self::Verified { sheet, warrant, .. } => {
                let footer = super::warrant(sheet.rows, &warrant);
                return sheet.print(layout).map(|()| Some(footer));
            }
            Self::LastKnown { sheet, last_known } => {
                let footer = super::last_known(sheet.rows, &last_known);
                return sheet.print(layout).map(|()| Some(footer));
            }
            Self::Fork(fork) => {
                return Ok(Some(format!("Proven: {fork}. Servers {:?} signed both.", fork.signers_of_both())));
            }
            Self::Ok => return Ok(Some(status.into())),
            Self::Included { receipt, warrant, .. } => {
                let signers = count(warrant.header.signers().len() as u64, "signer");
                let proof = format!("height {} · {signers}", number(receipt.version.height().0));
                match receipt.ending {
                    Ending::Committed => {
                        let proposal = receipt.proposal.map(|id| format!(" · proposal {id}")).unwrap_or_default();
                        return Ok(Some(format!("{status} · {proof}{proposal}")));
                    }
                    Ending::Aborted(reason) | Ending::Rejected(reason) => {
                        format!("{}\nNothing was changed · {proof}", inert(&reason.to_string()))
                    }
                }
            }
            Self::Violation(reason) => format!("{}\nNothing was sent", inert(&reason.to_string())),
            Self::Expired { id } => {
                format!("no block includes transaction {id}, and none ever can; it is safe to redo")
            }
            Self::Unknown { id, reason } => {
                format!("{reason}\nIts ending is not proven. Before you redo it, ask again:\n  troth outcome {id}")
            }
            Self::Stalled { reason, .. } => format!("{reason} with --max-age"),
            Self::Partial { reason, transactions, .. } => {
                format!("{}\nBefore that, {} of it committed", inert(&reason), count(transactions, "transaction"))
            }
            Self::Cancelled => "no rows are shown, since they might not be all".into(),
            Self::Invalid { reason, excerpt: Some(excerpt) } => format!("{reason}\n{excerpt}"),
            Self::Invalid { reason, .. } | Self::Refused { reason } | Self::Timeout { reason } => reason,
        };
        complain(status, &complaint);
        Ok(None)
    }
}

impl From<Error> for Report {
    fn from(error: Error) -> Self {
        let reason = error.to_string();
        match error {
            Error::Timeout(_) | Error::Late(_) => Self::Timeout { reason },
            Error::Stalled(stall) => Self::Stalled { reason, stall },
            Error::Answer(AnswerError::Violation(reason)) => Self::Violation((*reason).clone()),
            Error::Answer(AnswerError::Unforeseen(_) | AnswerError::Sql(_)) => Self::invalid(reason),
            _ => Self::Refused { reason },
        }
    }
}

/// The line at fault, cut down to what lies near the fault, with carets under that.
fn underline(sql: &str, SqlError { span, .. }: &SqlError) -> Option<String> {
    const NEAR: usize = 40;
    let plain = |text: &str| -> Vec<char> { inert(&text.trim_end_matches('\r').replace('\t', " ")).chars().collect() };
    let before = plain(sql.get(..span.start)?.rsplit('\n').next()?);
    let onward = plain(sql.get(span.start..)?.split('\n').next()?);
    let fault = plain(sql.get(span.clone())?.split('\n').next()?);

    let dots = |is_cut| if is_cut { "…" } else { "" };
    let start = before.len().saturating_sub(NEAR);
    let before = format!("{}{}", dots(start > 0), String::from_iter(&before[start..]));
    let onward = format!("{}{}", String::from_iter(onward.iter().take(NEAR)), dots(onward.len() > NEAR));
    let carets = measure_text_width(&String::from_iter(fault.iter().take(NEAR))).max(1);
    Some(format!("  {before}{onward}\n  {}{}", " ".repeat(measure_text_width(&before)), "^".repeat(carets)))
}
