//! `troth outcome`.

use crate::{
    connect,
    show::{self, Format, Report, Style},
    sql::Runner,
};
use anyhow::Result;
use std::process::ExitCode;
use troth_client::Limits;
use troth_model::TransactionId;

#[derive(clap::Args)]
#[command(after_help = Report::EXIT_CODES)]
pub struct Args {
    /// A transaction's id. If it is outstanding in this home, it is sent again, which never applies it twice
    /// [default: all that are outstanding]
    id: Option<String>,
    #[command(flatten)]
    connect: connect::Args,
    #[arg(long, value_enum, default_value_t)]
    format: Format,
}

pub fn run(Args { id, connect, format }: Args) -> Result<ExitCode> {
    let light_client = connect.light_client(Limits::default())?;
    let id = id.map(|text| TransactionId::parse(light_client.network(), &text)).transpose()?;
    let ids = id.map_or_else(|| light_client.outstanding(), |id| Ok(vec![id]))?;
    if ids.is_empty() {
        show::note("No transaction is outstanding.");
    }
    let (runner, mut exit_code) = (Runner::new(light_client, format)?, 0);
    for id in ids {
        if format != Format::Json {
            show::note(&format!("Transaction {id}:"));
        }
        let report = runner.settle(id);
        exit_code = exit_code.max(report.exit_code());
        runner.print(report, Style::default())?;
    }
    Ok(exit_code.into())
}
