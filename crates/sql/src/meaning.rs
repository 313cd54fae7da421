//! What a statement was made under. A plan holds only ids and heights, and those outlive what gave them their meaning: a name
//! passes to another object, a column is erased for the first time, or the network restarts in another history.
//!
//! The binder notes each name as it resolves it, so no rewrite of the plan can lose one. All later work is held to that record:
//! - A read at an earlier height goes by today's names, so [`Meaning::check_at`] refuses a name that has passed on since then.
//! - Whatever goes on by its first plan, such as a subscription, ends once [`Meaning::check_under`] fails.
//! - A later query of a transaction is held to the catalogue of its first, by [`earlier`].
//! - Validators hold a transaction to it, by what [`at_commit`] adds.

mod at_commit;
mod earlier;

use troth_model::{Catalogue, ColumnId, Condition, Dependency, Hash, Height, Role, TableId};

use crate::error::{ErrorKind, Span};
use crate::{Plan, Source, SqlError};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Meaning {
    /// The name of the history that its ids and heights are of, once that is known.
    pub history: Option<Hash>,
    /// The least [`Catalogue::altered_at`] of the catalogues that planned its writes. It is `None` if they were made by hand.
    pub planned_at: Option<Height>,
    names: Vec<Resolved>,
    unerased: Vec<Unerased>,
}

/// A name of the statement's own text. A view's text finds its objects by their ids, which no name can change.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Resolved {
    name: String,
    object: Dependency,
    /// False if only a `*` stands for it. A query around that `*` may leave the column unused.
    is_written: bool,
}

/// Where the statement relies on there being no erasure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Unerased {
    /// The column had no marks, so `erased_at` or `erased_by` has become a NULL.
    Column(TableId, ColumnId),
    /// The table's past was read under a header of this height.
    TableAfter(TableId, Height),
}

impl Meaning {
    pub const EMPTY: Self = Self { history: None, planned_at: None, names: Vec::new(), unerased: Vec::new() };

    /// For writes that were made by hand, for a catalogue that had been altered at this height.
    pub fn of_plan_at(height: Height) -> Self {
        Self { planned_at: Some(height), ..Self::default() }
    }

    pub(crate) fn note_name(&mut self, name: &str, object: Dependency, is_written: bool) {
        match self.names.iter_mut().find(|known| known.object == object && known.name == name) {
            Some(known) => known.is_written |= is_written,
            None => self.names.push(Resolved { name: name.into(), object, is_written }),
        }
    }

    /// For rows that a plain write has told of, by its count or its error. A rollback leaves no write to hold to its plan.
    pub fn note_rows(&mut self, id: TableId, condition: &Condition, catalogue: &Catalogue) {
        let Some(table) = catalogue.table(id).filter(|table| !table.is_system()) else { return };
        self.note_name(&table.name, Dependency::Table(id), true);
        for (place, column) in table.visible_columns().filter(|&(place, _)| condition.mentions(place)) {
            self.note_name(&column.name, Dependency::Column(id, place), true);
        }
    }

    /// For a name that means a column of a subquery, which that may have from a `*`.
    pub(crate) fn note_derived_column(&mut self, name: &str) {
        self.names.iter_mut().for_each(|known| known.is_written |= known.name == name);
    }

    pub(crate) fn note_unmarked(&mut self, table: TableId, column: ColumnId) {
        self.note_unerased(Unerased::Column(table, column));
    }

    /// For a query of the past in a transaction. It reports no range, but an erasure above `height` would change what it showed.
    pub fn note_past_of(&mut self, table: TableId, height: Height) {
        self.note_unerased(Unerased::TableAfter(table, height));
    }

    fn note_unerased(&mut self, new: Unerased) {
        let covers = |&known: &Unerased| match (known, new) {
            (Unerased::TableAfter(table, earlier), Unerased::TableAfter(other, later)) => {
                table == other && earlier <= later
            }
            _ => known == new,
        };
        if !self.unerased.iter().any(covers) {
            self.unerased.push(new);
        }
    }

    /// Adds what a later statement of the same transaction was made under.
    #[inline(never)]
    pub fn extend(&mut self, later: &Self) {
        self.history = self.history.or(later.history);
        self.planned_at = self.planned_at.into_iter().chain(later.planned_at).min();
        later.names.iter().for_each(|it| self.note_name(&it.name, it.object, it.is_written));
        later.unerased.iter().for_each(|&it| self.note_unerased(it));
    }

    /// For a write that reads nothing. Validators hold its tables to [`Self::planned_at`], which covers all its names.
    #[must_use]
    pub fn without_names(self) -> Self {
        Self { names: Vec::new(), ..self }
    }

    /// The columns whose marks it reads as NULL, since they had none.
    pub(crate) fn unmarked_columns(&self) -> impl Iterator<Item = (TableId, ColumnId)> {
        self.unerased
            .iter()
            .filter_map(|&it| if let Unerased::Column(id, column) = it { Some((id, column)) } else { None })
    }

    /// Whether it must be planned again, since a column whose marks it reads has gained them in `catalogue`.
    pub(crate) fn lacks_marks_of(&self, catalogue: &Catalogue) -> bool {
        self.unmarked_columns().any(|(id, column)| catalogue.table(id).is_some_and(|it| it.erasable(column).is_some()))
    }

    /// Fails unless each name that it writes out means the same object in `catalogue`.
    pub(crate) fn check_under(&self, catalogue: &Catalogue) -> Result<(), SqlError> {
        let is_lost = |it: &&Resolved| it.is_written && name_of(it.object, catalogue) != Some(&it.name);
        let Some(Resolved { name, .. }) = self.names.iter().find(is_lost) else { return Ok(()) };
        let problem = format!("`{name}` has been renamed, dropped or replaced since this began");
        Err(Span::default()
            .mistake(problem, "check that it still means what it should")
            .of(ErrorKind::Outdated)
            .within(""))
    }

    /// Fails if a name has passed to its object since `height`, since the newcomer's past would pass for that of the old one.
    /// `catalogue` is the one that resolved the names. Of the columns that a `*` stands for, only those count that `plan` reads.
    #[inline(never)]
    pub fn check_at(&self, height: Height, plan: &Plan, catalogue: &Catalogue) -> Result<(), SqlError> {
        let written = self.names.iter().filter(|it| it.is_written).map(|it| it.object);
        for object in written.chain(plan.objects_read(catalogue)) {
            if let Some(since) = named_since(object, catalogue).filter(|&since| since > height) {
                let kind = if let Dependency::Column(..) = object { "column" } else { "table or view" };
                let name = name_of(object, catalogue).map_or("", String::as_str);
                let problem = format!("another {kind} was called `{name}` before height {}", since.0);
                let hint =
                    "ask for the past of tables and columns by the names that they have now, which \\dt and \\d show";
                return Err(Span::default().mistake(problem, hint).of(ErrorKind::InvalidArgument).within(""));
            }
        }
        Ok(())
    }

    /// If not, [`Self::check_at`] passes, and a browser need not download it.
    pub fn may_have_passed_since(&self, height: Height, catalogue: &Catalogue) -> bool {
        let mut roles = catalogue.tables().iter().flat_map(|table| &table.roles);
        roles.any(|(_, role)| matches!(role, Role::NamedSince(since) if *since > height))
            || self.names.iter().any(|it| matches!(it.object, Dependency::View(_)))
    }
}

impl Plan {
    /// The tables that it reads, and those of their columns whose values it uses.
    pub(crate) fn objects_read<'a>(&'a self, catalogue: &'a Catalogue) -> impl Iterator<Item = Dependency> {
        self.sources.iter().flat_map(move |source| {
            let id = source.scan.table;
            let width = catalogue.table(id).map_or(0, |table| table.columns.len() as u8);
            let columns = (0..width).map(ColumnId).filter(move |&column| self.reads(source, column));
            [Dependency::Table(id)].into_iter().chain(columns.map(move |column| Dependency::Column(id, column)))
        })
    }

    fn reads(&self, source: &Source, column: ColumnId) -> bool {
        let slot = source.slots.start + column.index();
        source.scan.depends_on(column)
            || self.is_decided_by(source, column)
            || self.aggregation.is_none()
                && source.slots.contains(&slot)
                && self.outputs.iter().any(|output| !output.reads_only(&|own| own != slot))
    }
}

pub(crate) fn name_of(object: Dependency, catalogue: &Catalogue) -> Option<&String> {
    Some(match object {
        Dependency::Table(id) => &catalogue.table(id)?.name,
        Dependency::Column(id, column) => &catalogue.table(id)?.columns.get(column.index())?.name,
        Dependency::View(id) => &catalogue.annotations().views.get(id.0 as usize)?.name,
    })
}

/// The height before which another object had this one's name, if one had.
fn named_since(object: Dependency, catalogue: &Catalogue) -> Option<Height> {
    let height = |role| if let Role::NamedSince(height) = role { Some(height) } else { None };
    let (id, column) = match object {
        Dependency::Table(id) => (id, None),
        Dependency::Column(id, column) => (id, Some(column)),
        Dependency::View(id) => {
            return catalogue.annotations().views.get(id.0 as usize)?.roles().into_iter().find_map(height);
        }
    };
    catalogue.table(id)?.roles.iter().filter(|(own, _)| *own == column).find_map(|&(_, role)| height(role))
}
