//! A SELECT without FROM. Nothing about it needs proof, but it must mean what it would with a table.

use troth_model::{Catalogue, Datum};

use super::{Binder, parameter};
use crate::error::{Checked, ErrorKind, Span};
use crate::syntax::{Expr, Item};
use crate::{Formula, Heading, Kind, SqlError, Zone, grammar};

/// A SELECT of constants and parameters.
#[derive(Debug)]
pub struct Constants {
    pub parameters: Vec<Kind>,
    pub headings: Vec<Heading>,
    /// See [`crate::Description::prints_interval`].
    pub prints_interval: bool,
    text: String,
    items: Vec<Item>,
}

impl Constants {
    /// A parameter that is not `declared` takes the type of what it meets.
    pub fn describe(text: &str, declared: &[Option<Kind>], catalogue: &Catalogue) -> Result<Constants, SqlError> {
        let described = grammar::select_list(text).and_then(|items| {
            let ((columns, prints_interval), parameters) = parameter::describe(declared, |unbound| {
                Binder { all_tables: catalogue.tables(), unbound: Some(unbound), ..Binder::new(&[]) }
                    .constants(&items)
                    .map(|columns| (columns, unbound.1.get()))
            })?;
            let headings = columns.into_iter().map(|(heading, _)| heading).collect();
            Ok(Constants { parameters, headings, prints_interval, text: text.to_owned(), items })
        });
        described.map_err(|mistake| mistake.within(text))
    }

    pub fn row(&self, parameters: &[Datum], zone: Zone, catalogue: &Catalogue) -> Result<Vec<Datum>, SqlError> {
        let columns =
            Binder { all_tables: catalogue.tables(), kinds: &self.parameters, zone, ..Binder::new(parameters) }
                .constants(&self.items);
        Ok(columns.map_err(|mistake| mistake.within(&self.text))?.into_iter().map(|(_, value)| value).collect())
    }
}

/// Constants with commas between them, as `EXECUTE` takes them.
#[derive(Debug)]
pub struct Arguments<'a> {
    text: &'a str,
    exprs: Vec<Expr>,
}

impl<'a> Arguments<'a> {
    pub fn read(text: &'a str) -> Result<Self, SqlError> {
        let exprs = if text.is_empty() { Ok(Vec::new()) } else { grammar::expressions(text) };
        Ok(Self { text, exprs: exprs.map_err(|mistake| mistake.within(text))? })
    }

    /// Each is typed as it would be in an INSERT into a column of its parameter's type.
    pub fn values(&self, kinds: &[Kind], zone: Zone, catalogue: &Catalogue) -> Result<Vec<Datum>, SqlError> {
        if self.exprs.len() != kinds.len() {
            let problem = format!("there are {} arguments for {} parameters", self.exprs.len(), kinds.len());
            return Err(Span::default().mistake(problem, "give one for each").within(self.text));
        }
        let mut binder = Binder { all_tables: catalogue.tables(), zone, ..Binder::new(&[]) };
        let values = self.exprs.iter().zip(kinds).map(|(expr, kind)| {
            let constant = binder.constant(expr, kind)?;
            kind.show_checked(constant).map_err(|undefined| {
                expr.span.mistake(undefined.to_string(), "change the numbers").of(ErrorKind::Arithmetic(undefined))
            })
        });
        values.collect::<Checked<_>>().map_err(|mistake| mistake.within(self.text))
    }
}

impl Binder<'_> {
    fn constants(mut self, items: &[Item]) -> Checked<Vec<(Heading, Datum)>> {
        let column = |item: &Item| {
            let (value, alias) = match item {
                Item::Value { value, alias } => (value, alias),
                Item::Star { span, .. } => return Err(span.mistake("there is no table here", "add FROM")),
            };
            let (Formula::Constant(constant), kind) = self.value(value, &Kind::TEXT)? else {
                unreachable!("what reads no column is folded")
            };
            let datum = kind.show_checked(constant).map_err(|undefined| {
                value.span.mistake(undefined.to_string(), "change the numbers").of(ErrorKind::Arithmetic(undefined))
            })?;
            let name = alias.as_ref().map_or_else(|| self.heading(value, &kind), |alias| &alias.text).to_owned();
            Ok((Heading { name, kind }, datum))
        };
        items.iter().map(column).collect()
    }
}
