//! The part of a schema that only clients read. The state root commits to it, so no server can say what a view means.

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Annotations {
    pub views: Vec<View>,
    pub comments: Vec<Comment>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct View {
    pub name: String,
    /// Those that the query gave when the view was made. A `*` in it may give more since.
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
