//! Building an index or a materialized view over a table's rows, and checking a new constraint against them, one step in each transaction.
//!
//! The steps are members' transactions, so fair shares and back-pressure pace them as they pace any write.
//!
//! A step reads rows in the order of their primary key. Its cost is then mostly that of the new index's segments which those rows
//! reach: a few units for each row if they land together, and about a hundred if each lands in a segment of its own.

use super::{
    Failure,
    partial_build::{PartialBuild, StoredJob, cursor_at, oldest_first},
    rules,
    tables::Tables,
    views,
    work::Work,
};
use crate::{price::Price, state::row_count};
use std::{mem, sync::Arc};
use troth_model::{
    Catalogue, Cell, Condition, Era, Job, JobKind, JobStatus, Malformed, Reason, SchemaEdit, TableId, row,
};

/// How many bytes of rows a step reads at a time, unless the rules have it read whole segments.
const BATCH_BYTES: usize = 32 << 10;
/// What a view's job pays for decoding a row and moving its cursor, even if the view leaves the row out.
const VIEW_ROW_WORK: u64 = 1;

/// Records the jobs that the `edits` of an enacted stage begin, and cancels those whose index, constraint or table they drop.
pub fn follow(tables: &mut Tables, edits: &[SchemaEdit], after: &Catalogue) -> Result<(), Failure> {
    let id = tables.schema().jobs.ok_or(Failure::Rejected(Reason::NoGovernance))?;
    let table = |id: &TableId| &after.tables()[usize::from(id.0)];
    let (mut begun, mut dropped) = (Vec::new(), Vec::new());
    for edit in edits {
        let (list, kind, id, name) = match edit {
            SchemaEdit::CreateIndex { table, index } => (&mut begun, JobKind::Index, table, &index.name),
            SchemaEdit::AddRule { table, rule } if !rule.kind.limits_only_writers() => {
                (&mut begun, JobKind::Constraint, table, &rule.name)
            }
            SchemaEdit::DropIndex { table: id, index } => {
                (&mut dropped, JobKind::Index, id, &table(id).indexes[usize::from(*index)].name)
            }
            SchemaEdit::CreateMaterializedView { table, view } => (&mut begun, JobKind::View, table, &view.name),
            SchemaEdit::DropMaterializedView { table: id, index } => {
                (&mut dropped, JobKind::View, id, &table(id).indexes[usize::from(*index)].name)
            }
            SchemaEdit::DropRules { table, name } => (&mut dropped, JobKind::Constraint, table, name),
            _ => continue,
        };
        let subject = (kind, *id, name);
        if !list.contains(&subject) {
            list.push(subject);
        }
    }
    for (job, bytes) in pending(tables, id)? {
        let (table, now) = job.table_in(after)?;
        if now.is_dropped() || dropped.contains(&(job.kind, table, &job.name)) {
            tables.remove(id, &bytes)?;
            store(tables, id, &Job { status: JobStatus::Cancelled, ..job })?;
        }
    }
    begun.retain(|(_, id, _)| !table(id).is_dropped());
    // A constraint may need one of the indexes.
    begun.sort_by_key(|(kind, ..)| *kind == JobKind::Constraint);
    let first = tables.count(id, Era::Live, Condition::TRUE)? as i64 + 1;
    (first..)
        .zip(begun)
        .try_for_each(|(number, (kind, table, name))| store(tables, id, &Job::new(number, kind, after, table, name)))
}

/// Gives each pending job the id of its table, if the job began under rules that recorded only the table's name.
pub fn record_table_ids(tables: &mut Tables) -> Result<(), Failure> {
    let schema = tables.schema();
    let Some(id) = schema.jobs.filter(|_| schema.catalogue.rules().has_permanent_ids) else { return Ok(()) };
    for (job, bytes) in pending(tables, id)?.into_iter().filter(|(job, _)| job.table_id.is_none()) {
        tables.remove(id, &bytes)?;
        store(tables, id, &Job { table_id: Some(job.table_in(&schema.catalogue)?.0), ..job })?;
    }
    Ok(())
}

pub fn advance(tables: &mut Tables) -> Result<(), Failure> {
    let schema = tables.schema();
    let id = schema.jobs.ok_or(Failure::Rejected(Reason::NoGovernance))?;
    // This block still runs under a catalogue that may lack the job's index, or not enforce its constraint.
    if tables.next_catalogue.is_some() {
        return Ok(());
    }
    let Some((mut job, bytes)) = pending(tables, id)?.into_iter().next() else { return Ok(()) };

    // A step bounds its own work. If it could be rejected, one costly row would hold up every job for ever.
    tables.work.lift_limit();
    tables.meter.note_work(tables.parent.rules().job_step_work);
    let stepped = match job.kind {
        JobKind::Index => fill_index(tables, &mut job),
        JobKind::View => fill_view(tables, &mut job),
        JobKind::Constraint => check_constraint(tables, &mut job),
    };
    (job.status, job.failure) = match stepped {
        Ok(status) => (status, None),
        Err(Failure::Rejected(mut reason)) => {
            if tables.parent.rules().withholds_text_from_jobs {
                reason.withhold_erasable_text(&schema.catalogue);
            }
            (JobStatus::Failed, Some(reason))
        }
        Err(other) => return Err(other),
    };
    // The members have agreed to the index, so its rows count against nobody's quota.
    tables.stored_bytes = 0;
    tables.remove(id, &bytes)?;
    store(tables, id, &job)?;

    // Nothing can reject the transaction from here on, so this needs no undoing.
    if job.kind.fills_tries() {
        tables.build = Some(PartialBuild::of(&job, schema)?);
    }
    if job.status != JobStatus::Pending {
        tables.next_catalogue = Some(job.conclude(&schema.catalogue)?);
    }
    Ok(())
}

/// The history is copied too, so the index serves every past height.
fn fill_index(tables: &mut Tables, job: &mut Job) -> Result<JobStatus, Failure> {
    let schema = tables.schema();
    let PartialBuild { table, index, .. } = PartialBuild::of(job, schema)?;
    step(tables, job, &[Era::Live, Era::History], |tables, era, row, bytes| {
        let trie = schema.trie_number(table, index, era);
        if tables.parent.rules().has_bulk_jobs {
            return tables.copy_into(trie, row, bytes);
        }
        tables.count_changed_row(table, bytes)?;
        tables.change_in(trie, row, bytes, false)
    })
}

fn fill_view(tables: &mut Tables, job: &mut Job) -> Result<JobStatus, Failure> {
    let schema = tables.schema();
    let PartialBuild { table, index, .. } = PartialBuild::of(job, schema)?;
    let trie = schema.trie_number(table, index, Era::Live);
    let view = schema.view_in(trie).ok_or(Malformed("job: it builds no view"))?;
    step(tables, job, &[Era::Live], |tables, _, row, bytes| {
        tables.work.charge(VIEW_ROW_WORK + schema.constraints(table).of_index_conditions.per_row(bytes.len()))?;
        tables.groups.forget_undo();
        views::count_in(tables, trie, view, row, 1)
    })
}

/// Writes have been held to the constraint since before the first step, so rows behind the cursor go on keeping it.
fn check_constraint(tables: &mut Tables, job: &mut Job) -> Result<JobStatus, Failure> {
    let (id, declared) = job.table_in(&tables.schema().catalogue)?;
    let table = tables.table(id)?;
    if declared.unchecked_rules.iter().any(|rule| rule.name == job.name && !declared.can_enforce(&rule.kind)) {
        return Ok(JobStatus::Failed);
    }
    let checked = Vec::from_iter(table.rules.iter().enumerate().filter(|(_, rule)| rule.name == job.name));
    let check = |tables: &mut Tables, row: &[Cell]| {
        tables.pay_for_rules(id, row)?;
        checked.iter().try_for_each(|&(number, rule)| {
            // A comparison with `now()` is about the moment of writing, so it is unknown here as it is in a load.
            rules::meets(table, rule, row, None).map_err(Failure::Rejected)?;
            rules::fits_under(rule, tables, id, row)?;
            tables.balances.check_group(tables.parent, &mut tables.work, id, number, row)
        })
    };
    step(tables, job, &[Era::Live], |tables, _, row, _| {
        let of_step = mem::replace(&mut tables.work, Work::up_to(tables.parent.rules().job_step_work));
        let checked = check(tables, row);
        let of_row = mem::replace(&mut tables.work, of_step);
        tables.work.charge(of_row.done()).and(checked)
    })
}

/// Visits the rows after the job's cursor, until there are no more or the step has done its work.
fn step(
    tables: &mut Tables,
    job: &mut Job,
    eras: &[Era],
    visit: impl Fn(&mut Tables, Era, &[Cell], &Arc<[u8]>) -> Result<(), Failure>,
) -> Result<JobStatus, Failure> {
    let (parent, schema) = (tables.parent, tables.schema());
    let (id, table) = job.table_in(&schema.catalogue)?;
    let counts = eras.iter().map(|&era| row_count(&parent.0.roots[schema.trie_number(id, 0, era)]));
    job.rows_total = Some(counts.sum::<Result<u64, _>>()? as i64);
    for &era in &eras[job.cursor.first().map_or(0, |&era| era.into())..] {
        let trie = schema.trie_number(id, 0, era);
        loop {
            let after = job.cursor.strip_prefix(&[era as u8]).unwrap_or_default();
            let search = tables.search_in(trie, Price::default())?;
            let batch = match parent.rules().has_bulk_jobs {
                true => search.segments_after(after)?,
                false => search.rows_after(after, BATCH_BYTES)?,
            };
            if batch.is_empty() {
                break;
            }
            for bytes in &batch {
                let row = row::decode(table, bytes)?;
                if let Err(failure) = visit(tables, era, &row, bytes) {
                    if parent.rules().withholds_text_from_jobs && job.kind == JobKind::Constraint {
                        job.note_failed_row(table, &row);
                    }
                    return Err(failure);
                }
                job.cursor = cursor_at(&schema.shapes[trie].key, era, &row);
                job.rows_done += 1;
                if tables.work.done() >= parent.rules().job_step_work {
                    return Ok(JobStatus::Pending);
                }
            }
        }
    }
    Ok(JobStatus::Done)
}

/// The pending jobs, oldest first.
fn pending(tables: &mut Tables, id: TableId) -> Result<Vec<StoredJob>, Failure> {
    let rows = tables.select(id, &JobStatus::Pending.condition(), usize::MAX)?;
    Ok(oldest_first(tables.table(id)?, rows)?)
}

fn store(tables: &mut Tables, id: TableId, job: &Job) -> Result<(), Failure> {
    tables.add(id, &job.to_row(Cell::Int(tables.version().0), &mut None))
}
