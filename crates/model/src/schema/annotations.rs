//! The part of a schema that only clients read. The state root commits to it, so no server can say what a view means.

use crate::{Alphabet, TableId};
use borsh::{BorshDeserialize, BorshSerialize};

/// Begins a comment at the end of a view's query, such as `/* sees only 7:4 8:5 */`. Each pair is a table's number and how many
/// columns it had. Being a comment, it needs no new format, and every client can read the view.
const WIDTHS_START: &str = " /* sees only";
const WIDTHS_END: &str = " */";
/// Begins the query of a view that goes by [`Alphabet::Unicode`]. A query as it was written begins with a token.
const UNICODE_NOTE: &str = "/* Unicode 14.0 */ ";

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Annotations {
    pub views: Vec<View>,
    pub comments: Vec<Comment>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct View {
    pub name: String,
    /// Those that the query gave when the view was made.
    pub columns: Vec<String>,
    /// A SELECT.
    pub query: String,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Comment {
    /// The name of a table or a view.
    pub relation: String,
    /// `None` if the comment is on the whole of it.
    pub column: Option<String>,
    pub text: String,
}

impl View {
    pub fn new(name: String, columns: Vec<String>, query: &str, alphabet: Alphabet) -> Self {
        let note = if alphabet == Alphabet::Unicode { UNICODE_NOTE } else { "" };
        Self { name, columns, query: [note, query].concat() }
    }

    /// The alphabet that it was declared with, which it keeps under later rules.
    pub fn alphabet(&self) -> Alphabet {
        if self.query.starts_with(UNICODE_NOTE) { Alphabet::Unicode } else { Alphabet::Ascii }
    }

    /// Call it before the schema file that has declared the view adds a column to `table`, which has `width` so far.
    pub fn note_width(&mut self, table: TableId, width: usize) {
        if self.noted_width(table).is_none() {
            let start =
                self.query.strip_suffix(WIDTHS_END).map_or_else(|| self.query.clone() + WIDTHS_START, String::from);
            self.query = format!("{start} {}:{width}{WIDTHS_END}", table.0);
        }
    }

    pub(super) fn noted_width(&self, table: TableId) -> Option<usize> {
        // The query as it was written ends in a token, and never in a comment.
        let (_, pairs) = self.query.strip_suffix(WIDTHS_END)?.rsplit_once(WIDTHS_START)?;
        let mut pairs = pairs.split(' ').filter_map(|pair| pair.split_once(':'));
        pairs.find(|(number, _)| number.parse() == Ok(table.0))?.1.parse().ok()
    }
}

impl Annotations {
    pub fn is_empty(&self) -> bool {
        self.views.is_empty() && self.comments.is_empty()
    }

    pub fn view(&self, name: &str) -> Option<&View> {
        self.views.iter().find(|view| view.name == name)
    }

    pub fn comment(&self, relation: &str, column: Option<&str>) -> Option<&str> {
        let found = self.comments.iter().find(|one| one.relation == relation && one.column.as_deref() == column);
        found.map(|comment| comment.text.as_str())
    }
}
