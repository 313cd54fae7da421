//! `troth disk read`.

use crate::{
    files,
    show::{self, Format, Sheet, Style},
};
use anyhow::{Result, bail};
use serde_json::json;
use std::{
    io::{self, Write},
    path::PathBuf,
};
use troth_model::Datum;
use troth_server::Salvage;
use troth_sql::Command;
use troth_verify::{Answer, AnswerBudget};

/// No liar can make the proofs grow, so only this machine's memory limits an answer.
const BUDGET: AnswerBudget = AnswerBudget { memory_bytes: usize::MAX / 8, proof_bytes: u64::MAX / 8 };

#[derive(clap::Args)]
pub struct Args {
    /// A stopped validator's or mirror's folder, its `data`, a `data/kept-N`, or a backup. It is copied to $TMPDIR, and left as it is
    #[arg(value_name = "FOLDER")]
    from: PathBuf,
    /// The network's network.json
    #[arg(long, env = "TROTH_NETWORK", value_name = "FILE")]
    network: PathBuf,
    /// One SELECT
    #[arg(short, long, value_name = "SQL")]
    command: String,
    #[arg(long, value_enum, default_value_t)]
    format: Format,
}

pub fn run(args: Args) -> Result<()> {
    let data = Salvage::open(&args.from, &files::network(&args.network)?)?;
    let Command::Select(plan) = troth_sql::parse(&args.command, &[], &data.catalogue)? else {
        bail!("give one SELECT, since this command only reads")
    };
    let mut answer = Answer::new(plan, BUDGET);
    let columns = Vec::from_iter(answer.columns().iter().map(|column| column.name.clone()));
    let mut sheet = Sheet::new(args.format, &columns);
    while let Some(query) = answer.next_query() {
        let results = data.answer(query)?;
        answer.follow_labels(&data.catalogue)?;
        answer.check_names(results.as_of, &data.catalogue)?;
        answer.accept(results)?;
        answer.take_rows().iter().try_for_each(|row| sheet.push(row))?;
    }
    answer.take_rows().iter().try_for_each(|row| sheet.push(row))?;

    let (height, time, hash) = (data.header.height, Datum::Time(data.header.time.int() / 1000), data.header.hash());
    let erasures = answer.erasures();
    if args.format == Format::Json {
        let (hash, proven, columns) = (json!(hash), data.is_proven, json!(columns));
        let whole = data.failure.is_none() && !data.has_unread_blocks;
        let fields = format!(r#""height":{height},"header":{hash},"proven":{proven},"whole_log":{whole}"#);
        let fields = if erasures > 0 { format!(r#"{fields},"erasures":{erasures}"#) } else { fields };
        write!(io::stdout(), r#"{{"status":"read",{fields},"columns":{columns},"rows":["#)?;
        sheet.print(Style::default())?;
        writeln!(io::stdout(), "]}}")?;
    } else {
        sheet.print(Style::default())?;
    }
    let proof = if data.is_proven { "A quorum vouches for it" } else { "NO CERTIFICATE proves it" };
    show::note(&format!("Read at height {height}, dated {time}, header {hash}. {proof}, and later writes may exist."));
    if erasures > 0 {
        let erased = show::count(erasures, "value");
        show::note(&format!(
            "The columns that decide this answer have had {erased} erased, so it may once have differed."
        ));
    }
    if data.may_be_stale {
        show::complain("warning", "this backup was taken while no new block came, so it may lack confirmed writes");
    }
    if let Some(failure) = &data.failure {
        show::complain("warning", &format!("the log may have LATER BLOCKS, since its replay failed: {failure}"));
    } else if data.has_unread_blocks {
        show::complain(
            "warning",
            "the log has LATER BLOCKS that this state cannot reach, so try it with a later state",
        );
    }
    Ok(())
}
