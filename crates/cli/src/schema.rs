//! `troth schema diff`: the proposal that leads from a network's schema to a wanted one.

mod difference;
mod statements;

use crate::{cluster, connect, dump, show};
use anyhow::{Context, Result, bail, ensure};
use std::{
    io::{self, Write},
    path::PathBuf,
    process::ExitCode,
};
use troth_client::Limits;
use troth_model::{Catalogue, Change, Proposal};
use troth_sql::{Zone, change_of_schema, quoted_name};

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
        let wanted = cluster::catalogue(catalogue.rules(), &args.files)?;
        let (statements, obstacle) = plan(&catalogue, &wanted, &args.renamings)?;
        if statements.is_empty() {
            show::note("The network has this schema already.");
            return Ok(());
        }
        let body = String::from_iter(statements.iter().map(|statement| format!("\n{statement};"))) + "\n";
        let (title, body) = (dump::postgres::literal(&args.title), dump::postgres::dollar_quoted(&body));
        writeln!(io::stdout(), "PROPOSE {title} AS {body};")?;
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

/// The statements of one proposal, and why it can take no more if it does not reach the `wanted` schema.
///
/// Each statement is tried as it is found, and the next is sought in what it leaves. So none can be wrong unnoticed.
fn plan(catalogue: &Catalogue, wanted: &Catalogue, renamings: &[String]) -> Result<(Vec<String>, Option<String>)> {
    let after = |statements: &[String]| -> Result<Catalogue> {
        let change = change_of_schema(&statements.join(";\n"), catalogue, Zone::Utc)?;
        let after = change.apply(catalogue)?;
        if !change.edits.is_empty() {
            Proposal::check("A title", &[Change::Schema(change)])?;
        }
        Ok(after)
    };
    let mut statements = renamings.to_vec();
    let mut now = after(&statements).context("cannot rename")?;
    while let Some(next) = difference::first(&now, wanted)? {
        let longer = [&statements[..], &next].concat();
        let last = next.last().expect("a difference takes a statement");
        match after(&longer) {
            Ok(changed) => {
                ensure!(
                    difference::first(&changed, wanted).ok().flatten().as_ref() != Some(&next),
                    "cannot express: {last}"
                );
                (statements, now) = (longer, changed);
            }
            Err(error) if statements.is_empty() => bail!("cannot propose `{last}`: {error}"),
            Err(error) => return Ok((statements, Some(format!("`{last}` would fail now, since {error}")))),
        }
    }
    Ok((statements, None))
}

/// Returns the statement.
fn renaming(text: &str) -> Result<String, &'static str> {
    let (old, new) = text.split_once('=').ok_or("write TABLE=NEW or TABLE.COLUMN=NEW")?;
    let (table, column) = old
        .split_once('.')
        .map_or((old, String::new()), |(table, column)| (table, format!("COLUMN {} ", quoted_name(column))));
    Ok(format!("ALTER TABLE {} RENAME {column}TO {}", quoted_name(table), quoted_name(new)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use troth_model::{Job, JobKind, JobStatus, Rules, TableId};

    fn schema(text: &str) -> Catalogue {
        let mut schema = troth_sql::Schema::new();
        schema.read(text).unwrap();
        schema.finish().with_quotas_and_governance()
    }

    /// Enacts proposals until nothing differs, and returns all their statements.
    fn migrate(mut now: Catalogue, wanted: &Catalogue, mut renamings: &[String]) -> Vec<String> {
        let mut all = Vec::new();
        loop {
            let (statements, _) = plan(&now, wanted, std::mem::take(&mut renamings)).unwrap();
            if statements.is_empty() {
                return all;
            }
            now = change_of_schema(&statements.join(";"), &now, Zone::Utc).unwrap().apply(&now).unwrap();
            for (id, table) in (0..).map(TableId).zip(now.tables().to_vec()) {
                let indexes = table.indexes.iter().filter(|it| !it.is_ready() && !it.is_dropped());
                let rules = table.unchecked_rules.iter().map(|it| (JobKind::Constraint, &it.name));
                for (kind, name) in indexes.map(|it| (JobKind::Index, &it.name)).chain(rules) {
                    now = Job { status: JobStatus::Done, ..Job::new(1, kind, &now, id, name) }.conclude(&now).unwrap();
                }
            }
            all.extend(statements);
        }
    }

    #[test]
    fn it_leads_from_no_tables_to_the_sample_application_and_back() {
        let openhand = cluster::catalogue(Rules::NEWEST, &[]).unwrap().with_quotas_and_governance();
        assert_eq!(migrate(openhand.clone(), &openhand, &[]), [""; 0]);
        let statements = migrate(schema(""), &openhand, &[]);
        assert!(
            statements.iter().any(|it| it.contains("FOR EACH"))
                && statements.iter().any(|it| it.contains("MATERIALIZED"))
        );
        assert!(migrate(openhand, &schema(""), &[]).iter().all(|it| it.starts_with("DROP")));
    }

    #[test]
    fn it_changes_only_what_differs() {
        let old = schema(
            "CREATE TYPE mood AS ENUM ('sad');
             CREATE TABLE a (id INT PRIMARY KEY, nick VARCHAR(5) NOT NULL, m mood, gone INT UNIQUE, n INT CHECK (n > 0));
             CREATE INDEX ON a (n); CREATE VIEW v AS SELECT id FROM a; CREATE VIEW w AS SELECT n FROM a",
        );
        let new = schema(
            "CREATE TYPE mood AS ENUM ('sad', 'glad');
             CREATE TABLE b (id BIGINT PRIMARY KEY, name TEXT, m mood NOT NULL, n INT DEFAULT 1 CONSTRAINT other CHECK (n > 0),
                 added INT NOT NULL DEFAULT 3);
             CREATE INDEX by_n ON b (n); CREATE VIEW v AS SELECT id FROM b; COMMENT ON TABLE b IS 'it''s new'",
        );
        let renamings = ["a=b", "b.nick=name"].map(|it| renaming(it).unwrap());
        let expected = "ALTER TABLE a RENAME TO b
            ALTER TABLE b RENAME COLUMN nick TO name
            DROP VIEW v CASCADE
            DROP VIEW w CASCADE
            ALTER TABLE b DROP CONSTRAINT a_gone_key
            DROP INDEX a_gone_idx
            ALTER TABLE b DROP COLUMN gone CASCADE
            ALTER TYPE mood ADD VALUE 'glad'
            ALTER TABLE b ALTER COLUMN id TYPE BIGINT
            ALTER TABLE b ALTER COLUMN name TYPE TEXT
            ALTER TABLE b ALTER COLUMN name DROP NOT NULL
            ALTER TABLE b ALTER COLUMN m SET NOT NULL
            ALTER TABLE b ALTER COLUMN n SET DEFAULT 1
            ALTER TABLE b ADD COLUMN added INTEGER NOT NULL DEFAULT 3
            CREATE VIEW v AS SELECT id FROM b
            COMMENT ON TABLE b IS 'it''s new'";
        assert_eq!(migrate(old, &new, &renamings), Vec::from_iter(expected.lines().map(str::trim)));
    }

    #[test]
    fn it_says_what_cannot_change() {
        let old = schema("CREATE TABLE a (id INT PRIMARY KEY, n BIGINT NOT NULL)");
        for (table, words) in [
            ("id INT, n BIGINT PRIMARY KEY", "primary key"),
            ("id INT PRIMARY KEY, n INT NOT NULL", "BIGINT to INTEGER"),
        ] {
            let error = plan(&old, &schema(&format!("CREATE TABLE a ({table})")), &[]).unwrap_err().to_string();
            assert!(error.contains(words), "{error}");
        }
    }
}
