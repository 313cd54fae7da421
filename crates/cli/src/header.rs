//! `troth header`.

use crate::{
    connect,
    show::{Format, Report, Sheet, Style},
};
use anyhow::Result;
use std::process::ExitCode;
use troth_client::{Accepted, Limits};
use troth_model::{Datum, Hash, Header, Height};

#[derive(clap::Args)]
#[command(after_help = "Two people who compare the hash at one height know whether they were shown one history.")]
pub struct Args {
    /// The number of a block. The founding is 0
    height: u64,
    #[command(flatten)]
    connect: connect::Args,
    #[arg(long, value_enum, default_value_t)]
    format: Format,
}

const COLUMNS: [&str; 9] = ["height", "hash", "time", "time_ms", "epoch", "leader", "parent", "block", "state"];

pub fn run(args: Args) -> Result<ExitCode> {
    let (runtime, light_client) = (
        tokio::runtime::Builder::new_current_thread().enable_all().build()?,
        args.connect.light_client(Limits::default())?,
    );
    let report = match runtime.block_on(light_client.header(Height(args.height))) {
        Err(error) => error.into(),
        Ok(Accepted { value, warrant, .. }) => match &*value {
            None => Report::invalid(format!("there is no block {} yet; the newest is {}", args.height, warrant.as_of)),
            Some(header) => {
                let mut sheet = Sheet::new(args.format, COLUMNS);
                sheet.push(&row(header))?;
                Report::Verified { sheet, warrant, saved: None }
            }
        },
    };
    let exit_code = report.exit_code();
    report.print(args.format, Style { expanded: true, ..Style::default() })?;
    Ok(exit_code.into())
}

fn row(header: &Header) -> [Datum; COLUMNS.len()] {
    let (number, hash) = (|n: u64| Datum::Integer(n.into()), |hash: Hash| Datum::Text(hash.to_string()));
    [
        number(header.height.0),
        hash(header.hash()),
        Datum::Time(header.time.int() / 1000),
        number(header.time.0),
        number(header.epoch),
        number(header.leader.into()),
        hash(header.parent),
        hash(header.block),
        hash(header.state),
    ]
}
