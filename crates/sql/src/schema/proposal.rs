//! A proposal's statements about the schema, as one typed change of a running network's catalogue.
//!
//! Each stage is applied as soon as it has been read, by the code that validators run. So every statement finds the tables as
//! those before it have left them, as in a script of PostgreSQL's.

use troth_model::{Catalogue, Proposal, Reason, SchemaChange, SchemaEdit, Table, Type};

use super::{Schema, change::add_stage};
use crate::error::{Checked, ErrorKind, Span};
use crate::syntax::SchemaScript;
use crate::{SqlError, Zone, grammar};

/// A change in the making.
pub(super) struct Draft<'a> {
    base: &'a Catalogue,
    change: SchemaChange,
    /// The catalogue after the edits so far.
    pub catalogue: Catalogue,
    /// They include those that no column has yet.
    pub enumerations: Vec<Type>,
    pub text: &'a str,
    zone: Zone,
    /// That of the whole proposal.
    pub span: Span,
    /// Whether the last stage can take a materialized view.
    is_stage_open: bool,
}

/// `span` is that of the whole proposal.
pub fn schema_change(script: &SchemaScript, base: &Catalogue, zone: Zone, span: Span) -> Checked<SchemaChange> {
    let kinds = base.tables().iter().flat_map(Table::declared).map(|column| column.kind.clone());
    let mut draft = Draft {
        base,
        change: SchemaChange { base: base.schema_hash(), edits: Vec::new() },
        catalogue: base.clone(),
        enumerations: kinds.filter(|kind| matches!(kind, Type::Enum { .. })).collect(),
        text: &script.text,
        zone,
        span,
        is_stage_open: false,
    };
    add_stage(&mut draft, &script.first)?;
    for (alteration, statements) in &script.later {
        draft.alter(alteration)?;
        add_stage(&mut draft, statements)?;
    }
    Ok(draft.change)
}

impl Draft<'_> {
    pub fn schema(&self) -> Schema {
        let mut tables = self.catalogue.tables().to_vec();
        // SQL makes no difference between the rules that are checked and those that are not yet.
        tables.iter_mut().for_each(|table| table.rules.append(&mut table.unchecked_rules));
        Schema {
            rules: self.catalogue.rules(),
            tables,
            enumerations: self.enumerations.clone(),
            annotations: self.catalogue.annotations().clone(),
            index_names: Default::default(),
            is_proposal: true,
            zone: self.zone,
        }
    }

    /// Adds a stage, unless it is empty.
    pub fn add(&mut self, edits: Vec<SchemaEdit>) -> Checked<()> {
        self.is_stage_open = !edits.is_empty();
        let Some(first) = edits.first() else { return Ok(()) };
        let is_alteration = |edit: &SchemaEdit| matches!(edit, SchemaEdit::Alter(_));
        if !is_alteration(first) && self.change.edits.last().is_some_and(|last| !is_alteration(last)) {
            self.change.edits.push(SchemaEdit::NextStage);
        }
        self.change.edits.extend(edits);
        self.apply()
    }

    /// Adds an edit to the stage of the last [`Self::add`].
    pub fn extend_stage(&mut self, edit: SchemaEdit) -> Checked<()> {
        if !self.is_stage_open {
            return self.add(vec![edit]);
        }
        self.change.edits.push(edit);
        self.apply()
    }

    fn apply(&mut self) -> Checked<()> {
        let applied = match self.change.edits.len() {
            ..=Proposal::CHANGES_MAX => self.change.apply(self.base),
            _ => Err(Reason::WrongChangeCount { limit: Proposal::CHANGES_MAX as u32 }),
        };
        let refusal = |reason: Reason| self.span.mistake(reason.to_string(), "nothing was proposed");
        self.catalogue = applied.map_err(|reason| refusal(reason).of(ErrorKind::InvalidArgument))?;
        Ok(())
    }
}

/// What the statements in `text` would do to the schema as a proposal. It has no edits if they change nothing.
pub fn change_of_schema(text: &str, catalogue: &Catalogue, zone: Zone) -> Result<SchemaChange, SqlError> {
    let script = grammar::schema_script(text).map_err(|mistake| mistake.within(text))?;
    schema_change(&script, catalogue, zone, Span::default()).map_err(|mistake| mistake.within(text))
}
