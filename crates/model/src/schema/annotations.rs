//! The part of a schema that only clients read. The state root commits to it, so no server can say what a view means.

use crate::{
    Malformed, Role, Rules, Table, View,
    wire::{self, Reader},
};
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Annotations {
    pub views: Vec<View>,
    pub comments: Vec<Comment>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Comment {
    /// The name of a table or a view.
    pub relation: String,
    /// `None` if the comment is on the whole of it.
    pub column: Option<String>,
    pub text: String,
}

impl Annotations {
    pub fn is_empty(&self) -> bool {
        self.views.is_empty() && self.comments.is_empty()
    }

    pub fn view(&self, name: &str) -> Option<&View> {
        self.listed_views().find(|view| view.name == name)
    }

    /// The views that have not been dropped.
    pub fn listed_views(&self) -> impl Iterator<Item = &View> {
        self.views.iter().filter(|view| !view.name.is_empty())
    }

    /// Takes its name and its comments from a view. It keeps its id and its query, which later views may use, and the
    /// hash of its name, by which whatever takes that name is dated.
    pub fn drop_view(&mut self, name: &str) {
        self.views.iter_mut().filter(|view| view.name == name).for_each(|view| view.give_role(Role::former_name(name)));
        self.forget_view(name);
    }

    /// The same, but it keeps no record of the name, and so never lengthens the catalogue.
    pub(super) fn forget_view(&mut self, name: &str) {
        self.views.iter_mut().filter(|view| view.name == name).for_each(|view| view.name.clear());
        self.comments.retain(|comment| comment.relation != name);
    }

    pub fn comment(&self, relation: &str, column: Option<&str>) -> Option<&str> {
        let found = self.comments.iter().find(|one| one.relation == relation && one.column.as_deref() == column);
        found.map(|comment| comment.text.as_str())
    }

    /// Keeps each view and comment with its columns and its table, when the `old` tables are renamed to the `new` ones.
    pub(super) fn follow_names(&mut self, old: &[Table], new: &[Table]) {
        for view in &mut self.views {
            let Some(mut binding) = view.binding() else { continue };
            binding.keep_names(old, new);
            view.binding = Some(wire::encode(&binding));
        }
        for Comment { relation, column, .. } in &mut self.comments {
            let Some((old, new)) = old.iter().zip(new).find(|(old, _)| old.name == *relation) else { continue };
            relation.clone_from(&new.name);
            if let Some(id) = column.as_deref().and_then(|name| old.column(name)) {
                *column = Some(new.columns[id.index()].name.clone());
            }
        }
    }

    /// Appends nothing if there are neither views nor comments.
    pub(super) fn write(&self, bytes: &mut Vec<u8>) {
        if !self.is_empty() {
            wire::put(bytes, self);
            self.views.iter().filter_map(|view| view.binding.as_ref()).for_each(|binding| wire::put(bytes, binding));
        }
    }

    /// Reads the end of a catalogue.
    pub(super) fn read(reader: &mut Reader, rules: &Rules) -> Result<Self, Malformed> {
        if !rules.has_annotations || reader.0.is_empty() {
            return Ok(Self::default());
        }
        let mut annotations: Self = reader.get("catalogue")?;
        for view in annotations.views.iter_mut().filter(|_| rules.has_permanent_ids) {
            view.binding = Some(reader.get("catalogue")?);
        }
        if annotations.is_empty() { Err(Malformed("catalogue")) } else { Ok(annotations) }
    }
}
