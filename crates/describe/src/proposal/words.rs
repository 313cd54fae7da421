//! A proposal in plain words. They are made from its typed changes, so a proposer cannot make them say something else.

use super::fetch::{Entry, Status};
use super::{alterations, erasures};
use crate::schema as describe;
use troth_client::words::{inert, number};
use troth_model::{
    Alteration, Catalogue, Change, Column, ColumnId, EpochChange, Era, Erasability, Hash, Index, Proposal, Quota,
    RuleKind, SchemaChange, SchemaEdit, Stage, Table, TableId, Type, WitnessList, time,
};
use troth_sql::{quoted_name, spell};

/// `catalogue` is the one that the proposal was written for, with the `later` edits made to it.
pub fn proposal(id: Hash, proposal: &Proposal, catalogue: &Catalogue, later: &[SchemaEdit]) -> String {
    let Proposal { member, title, .. } = proposal;
    let mut text =
        format!("Proposal {id}\nMember {member} proposed it, and calls it: {}\nIts changes are:", inert(title));
    for (n, one) in (1..).zip(changes(&proposal.changes, catalogue, later)) {
        text += &format!("\n  {n}. {}", one.replace('\n', "\n       "));
    }
    text
}

/// They are in the order in which they take effect.
pub fn changes(changes: &[Change], catalogue: &Catalogue, later: &[SchemaEdit]) -> Vec<String> {
    let before = tables_before(later, catalogue);
    let (mut tables, mut lines) = (before.clone(), Vec::new());
    for one in changes {
        lines.extend(change(one, &mut tables, catalogue));
    }
    // Erasures are made last, wherever they stand, and so go by the names that the other changes leave.
    let erased = changes.iter().filter_map(Change::erasure);
    lines.extend(erased.map(|erasure| inert(&erasures::in_words(erasure, &before, &tables)).into()));
    lines.iter().map(|text| spelt_out(text)).collect()
}

/// A letter outside ASCII can look like another, be invisible, or turn the words round it, so that `א - 100 > 5` is shown
/// as `5 < 100 - א`. Each line that has one is therefore given again with their codes.
pub(super) fn spelt_out(text: &str) -> String {
    let code = |letter: char| if letter.is_ascii() { letter.into() } else { letter.escape_unicode().to_string() };
    let with_codes = |line: &str| match line.is_ascii() {
        true => line.to_owned(),
        false => {
            format!("{line}\nWith the codes of its special letters: {}", String::from_iter(line.chars().map(code)))
        }
    };
    Vec::from_iter(text.split('\n').map(with_codes)).join("\n")
}

/// It leaves `tables` with the names by which the next change goes.
fn change(change: &Change, tables: &mut Vec<Table>, catalogue: &Catalogue) -> Vec<String> {
    vec![match change {
        Change::Schema(change) => return schema(change, tables, catalogue),
        Change::Epoch(change) => return epoch(change),
        Change::Erase(_) => return Vec::new(),
        Change::AddMember { member, key, quota: size } => {
            format!("Admit member {member}, which gets a vote. Its own key is {key}. Its quota is {}.", quota(size))
        }
        Change::DropMember { member } => format!(
            "Drop member {member} for good. It loses its vote, and its own key and all its staff's keys are revoked. Its rows stay."
        ),
        Change::Notice { seconds } => format!(
            "Have each later change of the validators, of the rules or of this period wait for {seconds} s after it is enacted."
        ),
        Change::SetQuota { member, quota: size } => format!("Set the quota of member {member} to {}.", quota(size)),
        Change::SetSite(site) => {
            format!("State that the server with the key {} is in the site {:?}.", site.server, inert(&site.name))
        }
        Change::SetWitnesses(list) => witnesses(list),
        Change::SetCapacity(capacity) => {
            format!(
                "State that every server keeps {capacity} free for the members' writes. Their quotas must fit in that."
            )
        }
    }]
}

fn witnesses(WitnessList { keys, tolerated }: &WitnessList) -> String {
    if keys.is_empty() {
        return "Rely on no witness. After a power cut, the validators wait for each absent one or for their operators.".into();
    }
    format!(
        "Let rebooted validators go on without absent ones once over half of these witnesses show no later block. If those fail \
         too, the chain is then only sure to bear {tolerated} rolled-back disks and lying validators together, and no longer all \
         that are fewer than a quorum.{}",
        String::from_iter(keys.iter().map(|key| format!("\nWitness {key}")))
    )
}

fn epoch(EpochChange { added, dropped, rules }: &EpochChange) -> Vec<String> {
    let add = |key| {
        format!(
            "Add the server with the key {key} as a validator. It votes on every block, and signs what clients believe."
        )
    };
    let drop = |key| format!("Drop the validator with the key {key}. That key can never be a server's again.");
    let set = |version| {
        format!(
            "Run version {version} of the rules, for good. Servers and clients that lack it stop until they are updated."
        )
    };
    added.iter().map(add).chain(dropped.iter().map(drop)).chain(rules.map(set)).collect()
}

fn schema(change: &SchemaChange, tables: &mut Vec<Table>, catalogue: &Catalogue) -> Vec<String> {
    let is_current = change.base == catalogue.schema_hash();
    change.stages().flat_map(|one| stage(one, tables, is_current)).collect()
}

/// It leaves `tables` with the names and places by which the next stage goes.
fn stage(stage: Stage, tables: &mut Vec<Table>, is_current: bool) -> Vec<String> {
    if let [SchemaEdit::Alter(alteration)] = stage.edits {
        let words = inert(&alterations::in_words(alteration, tables)).into();
        alterations::redo(alteration, tables);
        return vec![words];
    }
    if let Ok(labelled) = stage.tables_with_labels(tables) {
        *tables = labelled;
    }
    for edit in stage.edits {
        match edit {
            SchemaEdit::CreateIndex { table, index } => tables[usize::from(table.0)].indexes.push(index.clone()),
            SchemaEdit::CreateMaterializedView { table, view } => {
                tables[usize::from(table.0)].add_materialized_view(&view.name, &view.totals, view.condition.clone());
            }
            SchemaEdit::CreateTable { id, table } => drop(tables.splice(usize::from(id.0).., [table.clone()])),
            SchemaEdit::AddColumn { table, column } => tables[usize::from(table.0)].columns.push(column.clone()),
            SchemaEdit::AllowErasure { table, column, erasability } => {
                let _ = tables[usize::from(table.0)].allow_erasure(*column, *erasability);
            }
            _ => {}
        }
    }
    let tables = &**tables;
    let table = |id: &TableId| &tables[usize::from(id.0)];
    let lines = |edit: &SchemaEdit| match edit {
        SchemaEdit::CreateTable { table, .. } => new_table(table, tables),
        SchemaEdit::AddColumn { table: id, column: added } => {
            vec![format!(
                "Add to {} the column {}. It is NULL in every row so far.",
                quoted_name(&table(id).name),
                column(added)
            )]
        }
        SchemaEdit::AddLabel { enumeration, label } => {
            vec![format!("Add the label {label:?} to the enumeration {}, for good.", quoted_name(enumeration))]
        }
        SchemaEdit::AllowErasure { table: id, column, erasability } => vec![format!(
            "{} {} of {}, for good. No constraint can then rely on it, except a CHECK of it alone.",
            match erasability {
                Erasability::ByProposal => "Record erasures beside",
                Erasability::ByOwner { is_salted: true } =>
                    "Salt new values, and let each row's owner erase, the column",
                Erasability::ByOwner { is_salted: false } => "Let each row's owner erase",
            },
            quoted_name(&table(id).columns[column.index()].name),
            quoted_name(&table(id).name),
        )],
        SchemaEdit::DropIndex { table: id, index } => {
            let index = &table(id).indexes[usize::from(*index)];
            vec![format!(
                "Drop the index {} on {} ({}). Queries that use it may become far slower, or fail.",
                quoted_name(&index.name),
                quoted_name(&table(id).name),
                describe::key(table(id), index)
            )]
        }
        SchemaEdit::CreateIndex { table: id, index } => vec![format!(
            "Build the index {} on {} {}. Every server stores its rows once more, and later writes use more of their quota.",
            quoted_name(&index.name),
            quoted_name(&table(id).name),
            index_definition(table(id), index)
        )],
        SchemaEdit::CreateMaterializedView { table: id, view } => vec![
            format!(
                "Build the materialized view {}. Every server keeps these totals, and later writes take more work: {}",
                quoted_name(&view.name),
                spell::totals(table(id), &view.totals, view.condition.as_ref())
            ),
            format!(
                "A query that names it means: {}",
                troth_sql::without_comments(&view.query).unwrap_or_else(|_| view.query.clone())
            ),
        ],
        SchemaEdit::DropMaterializedView { table: id, index } => vec![format!(
            "Drop the materialized view {} of {}. Queries that use it may become far slower, or fail.",
            quoted_name(&table(id).indexes[usize::from(*index)].name),
            quoted_name(&table(id).name)
        )],
        SchemaEdit::AddRule { table: id, rule } => vec![format!(
            "Add to {} the constraint {}: {}.{}",
            quoted_name(&table(id).name),
            quoted_name(&rule.name),
            describe::rule(rule, table(id), tables),
            if rule.kind.limits_only_writers() { "" } else { " It is removed again if an existing row breaks it." }
        )],
        SchemaEdit::DropRules { table: id, name } => {
            let rules = table(id).all_rules().filter(|rule| rule.name == *name);
            let dropped = format!("Drop the constraint {} of {}.", quoted_name(name), quoted_name(&table(id).name));
            let lifted = |rule| format!("Writes are no longer held to {}", describe::rule(rule, table(id), tables));
            [dropped].into_iter().chain(rules.filter(|_| is_current).map(lifted)).collect()
        }
        SchemaEdit::Alter(_) | SchemaEdit::NextStage => unreachable!("each is a stage by itself"),
    };
    stage.edits.iter().map(|edit| Vec::from_iter(lines(edit).iter().map(|line| inert(line))).join("\n")).collect()
}

/// A change names tables, columns and labels by numbers, which `later` edits may have given to others.
fn tables_before(later: &[SchemaEdit], catalogue: &Catalogue) -> Vec<Table> {
    let (mut tables, mut count) = (catalogue.tables().to_vec(), usize::MAX);
    for edit in later.iter().rev() {
        match edit {
            SchemaEdit::CreateTable { id, .. } => count = count.min(id.0.into()),
            SchemaEdit::Alter(Alteration::Rename(it) | Alteration::Drop(it)) => {
                alterations::set_name(it, &it.from, &mut tables)
            }
            SchemaEdit::AddColumn { table, column } | SchemaEdit::Alter(Alteration::AddColumn { table, column }) => {
                // Any marks and salts after it are later still.
                let table = &mut tables[usize::from(table.0)];
                let Some(added) = table.column(&column.name) else { continue };
                table.columns.truncate(added.index());
                table.roles.retain(|(column, _)| *column < Some(added));
            }
            SchemaEdit::AddLabel { enumeration, label } => {
                for column in tables.iter_mut().flat_map(|table| &mut table.columns) {
                    if let Type::Enum { name, labels } = &mut column.kind
                        && name == enumeration
                    {
                        *labels = labels.iter().filter(|other| *other != label).cloned().collect();
                    }
                }
            }
            _ => {}
        }
    }
    tables.truncate(count);
    tables
}

fn new_table(table: &Table, tables: &[Table]) -> Vec<String> {
    let mut lines = vec![format!("Create the table {}.", quoted_name(&table.name))];
    lines.extend(table.declared().iter().map(|one| format!("Column {}", column(one))));
    for (place, index) in table.ready_indexes() {
        let kind = if place == 0 { "Primary key".into() } else { format!("Index {}", quoted_name(&index.name)) };
        lines.push(format!("{kind} {}", index_definition(table, index)));
    }
    for rule in &table.rules {
        lines.push(format!("Constraint {}: {}", quoted_name(&rule.name), describe::rule(rule, table, tables)));
    }
    let has = |is_kind: fn(&RuleKind) -> bool| table.rules.iter().any(|rule| is_kind(&rule.kind));
    if !has(|kind| matches!(kind, RuleKind::OwnedBy(_))) {
        let acts = match (has(|kind| *kind == RuleKind::NoUpdate), has(|kind| *kind == RuleKind::NoDelete)) {
            (false, false) => "change or delete any of its rows",
            (false, true) => "change any of its rows",
            (true, false) => "delete any of its rows",
            (true, true) => "add any row to it",
        };
        lines.push(format!("Any member can {acts}."));
    }
    lines
}

fn index_definition(table: &Table, index: &Index) -> String {
    let summarised = index.layout(Era::Live).slots.iter().map(|slot| slot.column).filter(|&id| id != ColumnId::SINCE);
    let summarised = spell::names(table, &Vec::from_iter(summarised));
    format!("({}){}, which summarises {summarised}", describe::key(table, index), describe::condition(table, index))
}

pub fn column(column @ Column { name, kind, nullable, .. }: &Column) -> String {
    let mut text = match kind {
        Type::Enum { name: kind, labels } => format!("{} {} {labels:?}", quoted_name(name), quoted_name(kind)),
        _ => format!("{} {kind}", quoted_name(name)),
    };
    if !nullable {
        text += " NOT NULL";
    }
    if let Some(default) = spell::default(column) {
        text += &format!(" {}{default}", if column.is_identity() { "" } else { "DEFAULT " });
    }
    text
}

pub fn warning(consequence: &str) -> String {
    format!("Warning: once this is enacted, {consequence}\n")
}

pub fn status(entry: &Entry, needed: u64) -> String {
    let approvals = entry.counted_approvals().count();
    let expiry = time::format(entry.proposal.expires_at);
    match entry.status {
        Status::Open => format!(
            "It has {approvals} of the {needed} approvals that it needs, and expires at {expiry}.{}",
            entry.shortfall.map_or_else(String::new, |shortfall| format!(" It cannot be enacted while {shortfall}."))
        ),
        Status::Enacted { at } => format!("It was enacted at {}.", time::format(at)),
        Status::Outdated(why) => format!("It can no longer be enacted, since {why}."),
        Status::Expired => format!("It expired at {expiry}, and was never enacted."),
    }
}

fn quota(Quota { bytes, bytes_per_day }: &Quota) -> String {
    format!("{}, of which it gets back {} each day", exact_size(*bytes), exact_size(*bytes_per_day))
}

fn exact_size(bytes: u64) -> String {
    const MB: u64 = 1_000_000;
    if bytes.is_multiple_of(MB) { format!("{} MB", number(bytes / MB)) } else { format!("{} bytes", number(bytes)) }
}
