//! The proposals that lead to the wanted schema, with the proof that they do.
//!
//! Each statement is applied to a copy of the catalogue as it is found, by the code that validators run, and the next is sought
//! in what it leaves. That goes on through as many proposals as it takes, and what they end in is compared with the wanted
//! schema. So members are never asked for the first half of a migration that cannot be finished.

use super::{comparison::Schemas, difference, statements::is_required, wanted::Wanted};
use anyhow::{Context, Result, bail, ensure};
use troth_describe::schema as describe;
use troth_model::{Catalogue, Change, Job, JobKind, JobStatus, Proposal, RuleKind, TableId};
use troth_sql::{Zone, change_of_schema};

#[derive(Debug)]
pub struct Migration {
    /// Each can be made once the one before is enacted and its jobs have run.
    pub proposals: Vec<Step>,
    /// The network's catalogue after them all.
    pub result: Catalogue,
}

/// One proposal.
#[derive(Debug)]
pub struct Step {
    pub statements: Vec<String>,
    /// A sentence for each rule that it drops, and each view.
    pub losses: Vec<String>,
    /// Why it can take no more, unless it is the last.
    pub obstacle: Option<String>,
}

impl Migration {
    pub fn new(catalogue: &Catalogue, wanted: &Wanted, renamings: &[String]) -> Result<Self> {
        let (mut proposals, mut base) = (Vec::<Step>::new(), catalogue.clone());
        let mut statements = renamings.to_vec();
        let mut now = applied(&statements, &base).context("cannot rename")?;
        while let Some(next) = difference::first(wanted.beside(&now))? {
            let last = next.last().expect("a difference takes a statement");
            // A statement whose effect is not what was wanted is undone and made again without end.
            if proposals.iter().flat_map(|it| &it.statements).chain(&statements).filter(|it| *it == last).count() > 1 {
                ensure_same_tables(wanted.beside(&now))?;
                bail!("no proposal leads to this schema, since `{last}` does not give what the file declares");
            }
            let longer = [&statements[..], &next].concat();
            match applied(&longer, &base) {
                Ok(changed) => (statements, now) = (longer, changed),
                Err(error) if statements.is_empty() && has_jobs(&base) => {
                    bail!(
                        "cannot propose `{last}` yet: {error}. Run the network's jobs with `troth job run`, and try again"
                    )
                }
                Err(error) if statements.is_empty() => bail!("cannot propose `{last}`: {error}"),
                Err(error) => {
                    let obstacle = Some(format!("`{last}` would fail now, since {error}"));
                    let statements = std::mem::take(&mut statements);
                    proposals.push(Step { statements, losses: losses(&base, &now, wanted), obstacle });
                    now = with_jobs_done(now)?;
                    base = now.clone();
                }
            }
        }
        ensure_same_tables(wanted.beside(&now))?;
        if !statements.is_empty() {
            proposals.push(Step { statements, losses: losses(&base, &now, wanted), obstacle: None });
        }
        Ok(Self { proposals, result: with_jobs_done(now)? })
    }
}

fn applied(statements: &[String], catalogue: &Catalogue) -> Result<Catalogue> {
    let change = change_of_schema(&statements.join(";\n"), catalogue, Zone::Utc)?;
    let after = change.apply(catalogue)?;
    if !change.edits.is_empty() {
        Proposal::check("A title", &[Change::Schema(change)])?;
    }
    Ok(after)
}

fn ensure_same_tables(schemas: Schemas) -> Result<()> {
    let left = schemas.differences_of_tables();
    ensure!(left.is_empty(), "no proposal leads to this schema:\n  {}", left.join("\n  "));
    Ok(())
}

/// Whether an index or a rule is yet to be built or checked.
pub fn has_jobs(catalogue: &Catalogue) -> bool {
    catalogue.schema_hash() != catalogue.hash()
}

fn with_jobs_done(mut catalogue: Catalogue) -> Result<Catalogue> {
    for (id, table) in (0..).map(TableId).zip(catalogue.tables().to_vec()) {
        let indexes = table.indexes.iter().filter(|it| !it.is_ready() && !it.is_dropped());
        let rules = table.unchecked_rules.iter().map(|it| (JobKind::Constraint, &it.name));
        for (kind, name) in indexes.map(|it| (JobKind::Index, &it.name)).chain(rules) {
            catalogue =
                Job { status: JobStatus::Done, ..Job::new(1, kind, &catalogue, id, name) }.conclude(&catalogue)?;
        }
    }
    Ok(catalogue)
}

/// They are found by comparing the catalogues, so they include whatever a CASCADE takes.
fn losses(before: &Catalogue, after: &Catalogue, wanted: &Wanted) -> Vec<String> {
    let mut losses = Vec::new();
    for (old, new) in before.tables().iter().zip(after.tables()).filter(|(old, _)| old.is_alterable()) {
        for rule in old.all_rules().filter(|rule| !matches!(rule.kind, RuleKind::Actions(_))) {
            let stays = new.all_rules().any(|it| it.kind == rule.kind && new.actions_of(it) == old.actions_of(rule));
            if new.is_dropped() || !stays {
                let words = describe::rule(rule, old, before.tables());
                losses.push(format!("the rule {} of {}: {words}{}", rule.name, old.name, old.actions_of(rule)));
            }
        }
        for (id, column) in old.visible_columns().filter(|(id, it)| !it.nullable && !new.is_hidden(id.index())) {
            losses.extend((!is_required(new, id)).then(|| format!("NOT NULL from {}.{}", old.name, column.name)));
        }
    }
    let is_gone = |name: &str| [after, &wanted.catalogue].iter().all(|it| it.annotations().view(name).is_none());
    let views = before.annotations().listed_views().filter(|view| is_gone(&view.name));
    losses.extend(views.map(|view| format!("the view {}", view.name)));
    losses
}
