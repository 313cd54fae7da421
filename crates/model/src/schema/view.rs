//! Views, and what the names in their queries refer to.
//!
//! A view keeps its query as it was written, and a [`Binding`] from each name in that text to an id. A client resolves the
//! text through the binding alone. So the view means the same after a table gains a column, or after any name has changed or
//! has passed to another object. Validators make and maintain bindings without parsing SQL.
//!
//! Rules 2 and 3 have no bindings. There a view finds tables by their names, which cannot change, and
//! `Catalogue::width_seen_by` says which of their columns it sees.

use crate::{Catalogue, ColumnId, Role, Table, TableId, wire};
use borsh::{BorshDeserialize, BorshSerialize};

/// Under rules 2 and 3, this begins a comment at the end of a view's query, such as `/* sees only 7:4 8:5 */`. Each pair is a
/// table's id and how many columns it had.
const WIDTHS_START: &str = " /* sees only";
const WIDTHS_END: &str = " */";

/// A view's place in the catalogue. Views are only appended, so it never changes and is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ViewId(pub u32);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct View {
    pub name: String,
    /// The names of the columns that the query gave when the view was declared.
    pub columns: Vec<String>,
    /// A SELECT.
    pub query: String,
    /// The encoded [`Binding`], which every view has under [`crate::Rules::has_permanent_ids`], after the catalogue's comments.
    /// It is decoded only when the view is used, which keeps that code out of a browser's first download.
    #[borsh(skip)]
    pub(super) binding: Option<Vec<u8>>,
}

/// All that decides a view's meaning, besides its text.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Binding {
    /// The version of the planner in whose dialect the query is written.
    pub dialect: u8,
    /// The view's own roles, in ascending order.
    pub roles: Vec<Role>,
    /// Each table and earlier view whose name occurs in the query, under that name.
    pub sources: Vec<(String, Referent)>,
}

/// What a name in a view's query refers to.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Referent {
    Table {
        id: TableId,
        /// The view sees only so many columns, which are those that the table had when the view was declared.
        width: u8,
        /// The names by which the view knows the columns that have been renamed since.
        former_names: Vec<(ColumnId, String)>,
    } = 0,
    View(ViewId) = 1,
}

impl Binding {
    /// Binds `query` to `tables`, each given with its id and the number of columns that the view sees, and to the `earlier` views.
    pub fn new<'a>(
        dialect: u8,
        query: &str,
        tables: impl Iterator<Item = (TableId, &'a Table, usize)>,
        earlier: &[View],
    ) -> Self {
        let text = query.to_ascii_lowercase();
        let mut sources = Vec::new();
        for (id, table, width) in tables.filter(|(_, table, _)| may_name(&text, &table.name)) {
            sources.push((table.name.clone(), Referent::Table { id, width: width as u8, former_names: Vec::new() }));
        }
        for (id, view) in (0..).map(ViewId).zip(earlier).filter(|(_, view)| may_name(&text, &view.name)) {
            sources.push((view.name.clone(), Referent::View(id)));
        }
        Self { dialect, roles: Vec::new(), sources }
    }

    pub fn referent(&self, name: &str) -> Option<&Referent> {
        self.sources.iter().find(|(known_as, _)| known_as == name).map(|(_, referent)| referent)
    }

    /// Remembers the names of the columns that have others in the `new` tables than in the `old` ones.
    pub(super) fn keep_names(&mut self, old: &[Table], new: &[Table]) {
        for (_, referent) in &mut self.sources {
            let Referent::Table { id, width, former_names } = referent else { continue };
            let Some((old, new)) = old.get(usize::from(id.0)).zip(new.get(usize::from(id.0))) else { continue };
            for (column, (old, new)) in (0..*width).map(ColumnId).zip(old.columns.iter().zip(&new.columns)) {
                if old.name != new.name && former_names.iter().all(|(known, _)| *known != column) {
                    former_names.push((column, old.name.clone()));
                }
            }
        }
    }
}

/// Whether SQL `text`, with its ASCII letters in lower case, may hold `name` as an identifier.
///
/// It never misses one. It also finds the word in a literal or as a column's name, which adds a source that is never used.
fn may_name(text: &str, name: &str) -> bool {
    let is_separator = |c: char| !c.is_ascii_alphanumeric() && c != '_';
    let name = name.to_ascii_lowercase().replace('"', "\"\"");
    text.contains(&name) && (name.contains(is_separator) || text.split(is_separator).any(|word| word == name))
}

impl View {
    pub fn new(name: &str, columns: Vec<String>, query: &str, binding: Option<&Binding>) -> Self {
        Self { name: name.into(), columns, query: query.into(), binding: binding.map(wire::encode) }
    }

    /// A binding that this build cannot decode resolves no name.
    pub fn binding(&self) -> Option<Binding> {
        self.binding.as_ref().map(|bytes| wire::decode(bytes, bytes.len(), "binding").unwrap_or_default())
    }

    pub fn roles(&self) -> Vec<Role> {
        self.binding().unwrap_or_default().roles
    }

    pub(super) fn give_role(&mut self, role: Role) {
        self.change_roles(|roles| roles.insert(roles.partition_point(|own| *own < role), role));
    }

    pub(super) fn change_roles(&mut self, change: impl FnOnce(&mut Vec<Role>)) {
        let Some(mut binding) = self.binding() else { return };
        change(&mut binding.roles);
        self.binding = Some(wire::encode(&binding));
    }

    /// Under rules 2 and 3, call this before the view's schema file adds a column to `table`, which has `width` so far.
    pub fn note_width(&mut self, table: TableId, width: usize) {
        if self.noted_width(table).is_none() {
            let start =
                self.query.strip_suffix(WIDTHS_END).map_or_else(|| self.query.clone() + WIDTHS_START, String::from);
            self.query = format!("{start} {}:{width}{WIDTHS_END}", table.0);
        }
    }

    pub(super) fn noted_width(&self, table: TableId) -> Option<usize> {
        let mut pairs = self.split_at_widths()?.1.split(' ').filter_map(|pair| pair.split_once(':'));
        pairs.find(|(number, _)| number.parse() == Ok(table.0))?.1.parse().ok()
    }

    /// Returns the query as it was written, and the noted widths.
    pub(super) fn split_at_widths(&self) -> Option<(&str, &str)> {
        // The query as it was written ends in a token, and never in a comment.
        self.query.strip_suffix(WIDTHS_END)?.rsplit_once(WIDTHS_START)
    }
}

impl Catalogue {
    /// Returns the version of the planner in whose dialect `view` is written.
    pub fn dialect_of(&self, view: &View) -> u8 {
        view.binding().map_or(self.rules().dialect_of_views, |binding| binding.dialect)
    }

    /// Returns the view that `name` refers to in the query of the `outer` view, or else in a user's query.
    pub fn view_named_in(&self, outer: Option<&View>, name: &str) -> Option<&View> {
        let Some(binding) = outer.and_then(View::binding) else { return self.annotations().view(name) };
        let Referent::View(id) = binding.referent(name)? else { return None };
        self.annotations().views.get(id.0 as usize)
    }

    /// Returns the table that `name` refers to in the query of `view`, and the names of the columns that the view sees.
    pub fn table_named_in(&self, view: &View, name: &str) -> Option<(TableId, &Table, Vec<String>)> {
        let binding = view.binding();
        let (id, width, former_names) = match &binding {
            Some(binding) => {
                let Referent::Table { id, width, former_names } = binding.referent(name)? else { return None };
                (*id, usize::from(*width), former_names.as_slice())
            }
            None => self.find(name).map(|(id, _)| (id, self.width_seen_by(view, id), &[][..]))?,
        };
        let table = self.table(id)?;
        let mut names = Vec::from_iter(table.columns.iter().take(width).map(|column| column.name.clone()));
        for (column, former) in former_names {
            names.get_mut(column.index())?.clone_from(former);
        }
        Some((id, table, names))
    }
}

/// Something that a view may read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dependency {
    Table(TableId),
    Column(TableId, ColumnId),
    View(ViewId),
}

impl Catalogue {
    /// This catalogue with views that have lost their way to something, which must have been dropped if it is a column. A view
    /// depends on it just if its query then fails, or has another plan.
    #[must_use]
    pub fn with_views_unbound_from(&self, dependency: Dependency) -> Self {
        let mut annotations = self.annotations().clone();
        for view in &mut annotations.views {
            let Some(mut binding) = view.binding() else { continue };
            binding.sources.retain_mut(|(_, referent)| match referent {
                Referent::Table { id, former_names, .. } => {
                    former_names.retain(|&(column, _)| dependency != Dependency::Column(*id, column));
                    dependency != Dependency::Table(*id)
                }
                Referent::View(id) => dependency != Dependency::View(*id),
            });
            view.binding = Some(wire::encode(&binding));
        }
        self.clone().with_annotations(annotations)
    }
}
