//! `troth schema diff`: the proposal that leads from a network's schema to a wanted one.

mod comparison;
mod difference;
mod migration;
mod statements;
#[cfg(test)]
mod tests;
mod wanted;

use crate::{connect, dump, show};
use anyhow::Result;
use migration::{Migration, Step};
use std::{
    io::{self, Write},
    path::PathBuf,
    process::ExitCode,
};
use troth_client::Limits;
use troth_sql::quoted_name;
use wanted::Wanted;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print the PROPOSE statement that gives the network the schema in these files. It sends nothing
    Diff(Diff),
}

#[derive(clap::Args)]
#[command(after_help = "Read the statement, and then send it with `troth sql --key FILE`.")]
struct Diff {
    #[command(flatten)]
    connect: connect::Args,
    /// CREATE statements, as for `troth cluster init --schema` or from `pg_dump --schema-only`
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// A table or a column that has a new name, and would otherwise be dropped and added. May be repeated
    #[arg(long = "rename", value_name = "TABLE[.COLUMN]=NEW", value_parser = renaming)]
    renamings: Vec<String>,
    /// What the members see beside the changes
    #[arg(long, default_value = "Change the schema")]
    title: String,
}

pub fn run(Args { command: Command::Diff(args) }: Args) -> Result<ExitCode> {
    let light_client = args.connect.light_client(Limits::default())?;
    dump::finish(async {
        light_client.refresh_catalogue().await?;
        let catalogue = light_client.catalogue();
        let wanted = Wanted::read(&args.files, &catalogue)?;
        let Migration { proposals, result } = Migration::new(&catalogue, &wanted, &args.renamings)?;
        let kept = wanted.beside(&result).kept();
        if !kept.is_empty() {
            show::note(&format!(
                "A pg_dump need not hold what only Troth has, so these stay until a proposal of your own drops them: {}.",
                kept.join(", ")
            ));
        }
        let Some(Step { statements, losses, obstacle }) = proposals.first() else {
            show::note(if migration::has_jobs(&catalogue) {
                "The network will have this schema once its jobs have run. Use `troth job run`."
            } else {
                "The network has this schema already."
            });
            return Ok(());
        };
        let body = String::from_iter(statements.iter().map(|statement| format!("\n{statement};"))) + "\n";
        let (title, body) = (dump::postgres::literal(&args.title), dump::postgres::dollar_quoted(&body));
        writeln!(io::stdout(), "PROPOSE {title} AS {body};")?;
        losses.iter().for_each(|loss| show::complain("warning", &format!("this drops {loss}")));
        if statements.iter().any(|it| it.starts_with("DROP TABLE") || it.contains(" DROP COLUMN ")) {
            show::note("This drops a table or a column. If it only has a new name, say so with --rename.");
        }
        if let Some(obstacle) = obstacle {
            show::note(&format!(
                "More is left for another proposal, once this one is enacted and its jobs have run: {obstacle}"
            ));
        }
        Ok(())
    })
}

/// Returns the statement.
fn renaming(text: &str) -> Result<String, &'static str> {
    let (old, new) = text.split_once('=').ok_or("write TABLE=NEW or TABLE.COLUMN=NEW")?;
    let (table, column) = old
        .split_once('.')
        .map_or((old, String::new()), |(table, column)| (table, format!("COLUMN {} ", quoted_name(column))));
    Ok(format!("ALTER TABLE {} RENAME {column}TO {}", quoted_name(table), quoted_name(new)))
}
