//! Constraints, whether they come in CREATE TABLE or in ALTER TABLE.

use troth_model::{Balance, ColumnId, KeyPart, ReferentialActions, RuleKind, Rules, Table, TableId, Term, Type};

use super::{Schema, fresh_name, is_named, refuse_system_name, taken};
use crate::bind::{Binder, find_column, find_columns, find_table};
use crate::error::{Checked, ErrorKind, Span};
use crate::syntax::{AlterTable, Constraint, Name, Rule};

const RULES_MAX: usize = Table::RULES_MAX;

impl Schema {
    pub(super) fn alter_table(&mut self, AlterTable { name, constraints }: &AlterTable) -> Checked<()> {
        refuse_system_name(name)?;
        let (id, table) = find_table(&self.tables, name)?;
        let mut table = table.clone();
        self.add_new_columns(&mut table, constraints)?;
        for constraint in constraints {
            if let Rule::PrimaryKey { .. } = constraint.rule {
                let hint = "declare it once, in the file that creates the table";
                return Err(constraint.span.mistake("a table has one primary key", hint));
            }
            self.constrain(id, &mut table, constraint)?;
        }
        self.tables[usize::from(id.0)] = table;
        Ok(())
    }

    pub(super) fn constrain(&self, id: TableId, table: &mut Table, constraint: &Constraint) -> Checked<()> {
        let Constraint { name, rule, span } = constraint;
        let (kinds, columns, suffix) = match rule {
            Rule::PrimaryKey { .. } | Rule::Nullable(_, false) | Rule::Identity(_) | Rule::NewColumn(_) => {
                return Ok(());
            }
            Rule::Nullable(column, true) if table.columns[find_column(table, column)?.index()].nullable => {
                return Ok(());
            }
            Rule::Erasable { column, is_salted } => {
                let erasability = troth_model::Erasability::ByOwner { is_salted: *is_salted };
                return super::erasure::allow(self.rules, table, column, erasability).map(drop);
            }
            Rule::Nullable(..) => return Err(span.mistake("this column may not be NULL", "drop NULL")),
            Rule::Default(column, default) => {
                let column = find_column(table, column)?.index();
                if table.columns[column].is_identity() {
                    return Err(span.mistake("an identity column cannot have another default", "drop DEFAULT"));
                }
                table.columns[column].default = self.binder(self.rules).stored(default, &table.columns[column])?;
                return Ok(());
            }
            Rule::Type(column, written) => {
                let (place, kind) = (find_column(table, column)?.index(), self.find_type(written)?);
                let column = &mut table.columns[place];
                // All text is stored and summarised alike, so the indexes and rules that exist stay valid.
                if !matches!((&column.kind, &kind), (Type::Text { .. }, Type::Text { .. })) {
                    let mistake = span.mistake("only the length of text can be altered", "change the CREATE TABLE");
                    return Err(mistake.of(ErrorKind::Unsupported));
                } else if !kind.admits(column.default.cell()) {
                    return Err(span.mistake("the column's default is longer than this", "allow more"));
                }
                column.kind = kind;
                return Ok(());
            }
            Rule::Check(condition) => {
                let mut binder = self.binder_of_check(self.rules);
                binder.see(&table.name, table);
                let check = binder.check(condition)?;
                let reads = |column: &ColumnId| match &check {
                    RuleKind::TextCheck { derived, .. } if derived.iter().any(|one| one.argument == *column) => true,
                    RuleKind::Check(condition) | RuleKind::TextCheck { condition, .. } => condition.mentions(*column),
                    _ => false,
                };
                let columns =
                    Vec::from_iter((ColumnId::HIDDEN as u8..table.columns.len() as u8).map(ColumnId).filter(reads));
                let only_column = if columns.len() == 1 { columns } else { Vec::new() };
                (vec![check], only_column, "check")
            }
            Rule::ForEach { columns, check } => {
                let columns = find_columns(table, columns)?;
                let balances = self.binder_of_check(Rules::NEWEST).balances(table, &columns, check)?;
                balances.iter().try_for_each(|balance| self.index_for(balance, table, *span))?;
                (balances.into_iter().map(RuleKind::Balance).collect(), columns, "balance")
            }
            Rule::Unique(names) => {
                let columns = find_columns(table, names)?;
                let is_taken = |name: &str| {
                    let is_own = table.indexes.iter().any(|index| is_named(index, name));
                    is_own || self.has_index(name) || self.index_names.contains(name)
                };
                let name = Name { text: fresh_name(table, &columns, "idx", is_taken), span: *span };
                self.add_index(table, Some(&name), &plain_key(&columns), &[], None, *span)?;
                (vec![RuleKind::Unique(columns.clone())], columns, "key")
            }
            Rule::ForeignKey { columns, table: parent, references, actions } => {
                let columns = find_columns(table, columns)?;
                let parent = if parent.text == table.name { (id, &*table) } else { find_table(&self.tables, parent)? };
                let key = foreign_key(table, &columns, parent, references.as_deref(), *span)?;
                ([key].into_iter().chain(self.actions(*actions, *span)?).collect(), columns, "fkey")
            }
            Rule::NoUpdate | Rule::NoUpdateOf(_) | Rule::NoDelete if !self.rules.has_revoked_writes => {
                let problem = format!("writes cannot be revoked under version {} of the rules", self.rules.version);
                return Err(span.mistake(problem, "leave this statement out").of(ErrorKind::Unsupported));
            }
            Rule::NoUpdate => (vec![RuleKind::NoUpdate], Vec::new(), "no_update"),
            Rule::NoUpdateOf(name) => {
                let column = find_column(table, name)?;
                (vec![RuleKind::NoUpdateOf(column)], vec![column], "no_update")
            }
            Rule::NoDelete => (vec![RuleKind::NoDelete], Vec::new(), "no_delete"),
            Rule::OwnedBy(name) => {
                let column = find_column(table, name)?;
                if !table.columns[column.index()].kind.is_integer() {
                    return Err(name.span.mistake("an owner is a member's number", "name a BIGINT column"));
                }
                (vec![RuleKind::OwnedBy(column)], vec![column], "owner")
            }
        };
        kinds.iter().try_for_each(|kind| self.check_enforceable(kind, table, *span))?;
        if table.rules.len() + kinds.len() > RULES_MAX {
            return Err(span.mistake(format!("a table has at most {RULES_MAX} constraints"), "declare fewer"));
        }
        let is_taken = |name: &str| table.rules.iter().any(|rule| rule.name == name);
        let name = match name {
            Some(name) if is_taken(&name.text) => return Err(taken("constraint", name)),
            Some(name) => name.text.clone(),
            None => fresh_name(table, &columns, suffix, is_taken),
        };
        table.rules.extend(kinds.into_iter().map(|kind| troth_model::Rule { name: name.clone(), kind }));
        Ok(())
    }

    /// `ON DELETE RESTRICT` alone needs no rule of its own, since no row can take over a key within a DELETE.
    fn actions(&self, actions: ReferentialActions, span: Span) -> Checked<Option<RuleKind>> {
        if !actions.on_delete.writes()
            && actions == (ReferentialActions { on_delete: actions.on_delete, ..Default::default() })
        {
            return Ok(None);
        } else if !self.rules.has_referential_actions {
            let problem =
                format!("no foreign key is deferred or has actions under version {} of the rules", self.rules.version);
            return Err(span.mistake(problem, "write NO ACTION, or leave the clause out").of(ErrorKind::Unsupported));
        }
        Ok(Some(RuleKind::Actions(actions)))
    }

    /// A schema file for earlier rules must give the catalogue that it always has, so its CHECKs go by UTC unasked.
    fn binder_of_check<'a>(&self, rules: &'static Rules) -> Binder<'a> {
        let binder = self.binder_for_validators(rules);
        if self.is_proposal || self.rules.checks_name_their_zone { binder.needing_named_zones() } else { binder }
    }

    pub(super) fn check_enforceable(&self, rule: &RuleKind, table: &Table, span: Span) -> Checked<()> {
        // A table that is being created may refer to itself, and is not listed yet.
        if rule.is_enforceable(table, |id| self.tables.get(usize::from(id.0)).or(Some(table))) {
            return Ok(());
        }
        let problem = "validators cannot enforce a constraint on `_since`, `_until` or the network's own tables";
        Err(span.mistake(problem, "use only declared columns of declared tables").of(ErrorKind::Unsupported))
    }

    /// Sees to it that a group can be added up from a few summaries, however many rows it has. That takes an index
    /// that starts with the columns which choose the rows, and summarises those which are added up.
    fn index_for(&self, balance: &Balance, table: &mut Table, span: Span) -> Checked<()> {
        let (leading, summarised) = balance.index_columns(table);
        if !table.indexes.iter().any(|index| index.serves(table, &leading, &summarised)) {
            self.add_index(table, None, &plain_key(&leading), &summarised, None, span)?;
        }
        Ok(())
    }
}

fn foreign_key(
    table: &Table,
    columns: &[ColumnId],
    (id, parent): (TableId, &Table),
    references: Option<&[Name]>,
    span: Span,
) -> Checked<RuleKind> {
    let parent_columns = references.map_or(Ok(parent.primary_key.clone()), |names| find_columns(parent, names))?;
    if !parent.is_unique_by(&parent_columns) {
        let hint = format!("include the primary key of {}, or columns that are UNIQUE there", parent.name);
        return Err(span.mistake("these columns may name more than one row", hint));
    }
    let are_alike = |(own, theirs): (&ColumnId, &ColumnId)| {
        table.columns[own.index()].kind.can_refer_to(&parent.columns[theirs.index()].kind)
    };
    if columns.len() != parent_columns.len() || !columns.iter().zip(&parent_columns).all(are_alike) {
        let problem = format!("these columns do not match those of {}", parent.name);
        return Err(span.mistake(problem, "refer from as many columns, of the same types"));
    }
    Ok(RuleKind::References { columns: columns.to_vec(), parent: id, parent_columns })
}

fn plain_key(columns: &[ColumnId]) -> Vec<KeyPart> {
    columns.iter().map(|&column| KeyPart::One(Term::Column(column))).collect()
}
