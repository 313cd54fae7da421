//! Values, and tables of them.

use super::check::{self, OBJECT};
use crate::{
    problem::{Checked, Problem},
    types::{self, Field, Oid, VECTOR, array},
};
use std::cmp::Ordering;
use troth_model::Type;
use troth_sql::{Kind, host::Relation};

/// The order of the kinds puts NULL last, as ORDER BY does.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Value {
    Bool(bool),
    Int(i64),
    /// Also a value of any type that is only passed through.
    Text(String),
    /// An OID that shows as its object's name, as a `regclass` does.
    Object(i64, String),
    /// With the subscript of its first item. That is 1, unless it was cast from a vector.
    Array(Vec<Value>, i64),
    /// The numbers of an index's columns. They are counted from 0, and shown with spaces between.
    Vector(Vec<i64>),
    Null,
}

#[derive(Clone)]
pub struct Table {
    pub fields: Vec<Field>,
    /// It is empty in a sketch.
    pub relation: Relation,
    /// The columns that this catalogue has in PostgreSQL, and not here.
    pub lacking: Vec<Field>,
}

impl Table {
    pub fn new(fields: Vec<Field>, relation: Relation) -> Self {
        Self { fields, relation, lacking: Vec::new() }
    }

    pub fn empty(fields: Vec<Field>) -> Self {
        Self::new(fields, Relation::Values(Vec::new()))
    }
}

impl Value {
    pub fn text(&self) -> Option<String> {
        Some(match self {
            Self::Null => return None,
            Self::Bool(truth) => if *truth { "t" } else { "f" }.into(),
            Self::Int(n) => n.to_string(),
            Self::Text(text) | Self::Object(_, text) => text.clone(),
            Self::Array(items, 1) => array::write(items.iter().map(Self::text)),
            Self::Array(items, first) => {
                format!("[{first}:{}]={}", first + items.len() as i64 - 1, array::write(items.iter().map(Self::text)))
            }
            Self::Vector(items) => items.iter().map(i64::to_string).collect::<Vec<_>>().join(" "),
        })
    }

    pub fn int(&self) -> Checked<Option<i64>> {
        Ok(if let Self::Int(n) = self.clone().cast(types::INT8)? { Some(n) } else { None })
    }

    pub fn truth(self) -> Checked<Option<bool>> {
        Ok(if let Self::Bool(truth) = self.cast(types::BOOL)? { Some(truth) } else { None })
    }

    pub fn items(self) -> Checked<Option<Vec<Self>>> {
        match self {
            Self::Null => Ok(None),
            Self::Array(items, _) => Ok(Some(items)),
            Self::Vector(items) => Self::from(items).items(),
            other => {
                let items = other.text().as_deref().and_then(array::read);
                Ok(Some(
                    items
                        .ok_or_else(|| Problem::new("22P02", "this is not an array"))?
                        .into_iter()
                        .map(Self::from)
                        .collect(),
                ))
            }
        }
    }

    pub fn first_subscript(&self) -> i64 {
        match self {
            Self::Array(_, first) => *first,
            Self::Vector(_) => 0,
            _ => 1,
        }
    }

    pub fn cast(self, oid: Oid) -> Checked<Self> {
        let value = match (self, types::kind_of(oid)) {
            (Self::Null, _) => Self::Null,
            (object @ Self::Object(..), _) if check::kin(oid) == OBJECT => object,
            (_, _)
                if [OBJECT, VECTOR].contains(&check::kin(check::item_of(oid).unwrap_or(oid)))
                    || oid == types::OID_VECTOR
                    || check::is_foreign(oid) =>
            {
                return Err(Problem::unsupported("this conversion").hint("cast the value"));
            }
            (Self::Object(n, _), Some(Kind::Of(kind))) if kind.is_integer() => Self::Int(n).cast(oid)?,
            (Self::Int(n), Some(Kind::Of(Type::Boolean))) => Self::Bool(n != 0),
            (Self::Int(n), Some(Kind::Of(Type::Integer))) => Self::Int(n),
            (Self::Bool(truth), Some(Kind::Of(Type::Integer32))) => Self::Int(truth.into()),
            (Self::Bool(truth), Some(Kind::Of(Type::Boolean))) => Self::Bool(truth),
            // PostgreSQL has no cast of its own to `name`, so that takes the `t` or `f` that is shown.
            (Self::Bool(truth), Some(Kind::TEXT) | None) if oid != check::NAME => Self::Text(truth.to_string()),
            (value, _) if let Some(element) = array::element(oid) => {
                let first = value.first_subscript();
                let items = value.items()?.into_iter().flatten().map(|item| item.cast(element));
                Self::Array(items.collect::<Checked<_>>()?, first)
            }
            (value, _) => match types::datum(oid, value.text())? {
                troth_model::Datum::Boolean(truth) => Self::Bool(truth),
                troth_model::Datum::Integer(n) if let Ok(n) = n.try_into() => Self::Int(n),
                other => types::text(other).map(|text| types::without_zone(oid, text)).into(),
            },
        };
        // PostgreSQL would wrap or cut these.
        match (&value, types::find(oid).map(|known| known.name)) {
            (Self::Int(n), Some("oid")) if u32::try_from(*n).is_err() => {}
            (Self::Text(text), Some("name")) if text.len() > super::NAME_BYTES_MAX => {}
            (Self::Text(text), Some("char")) if text.len() > 1 => {}
            _ => return Ok(value),
        }
        Err(Problem::new("22003", "a value is out of the range of its type"))
    }

    /// Text takes the type of what it meets. `None` is SQL's unknown.
    pub fn compare(&self, other: &Self) -> Checked<Option<Ordering>> {
        Ok(Some(match (self, other) {
            (Self::Null, _) | (_, Self::Null) => return Ok(None),
            (Self::Int(_) | Self::Object(..), _) | (_, Self::Int(_) | Self::Object(..)) => {
                self.int()?.cmp(&other.int()?)
            }
            (Self::Bool(_), _) | (_, Self::Bool(_)) => self.clone().truth()?.cmp(&other.clone().truth()?),
            (Self::Vector(_), _) | (_, Self::Vector(_)) => self.clone().items()?.cmp(&other.clone().items()?),
            _ => self.cmp(other),
        }))
    }

    /// Roughly, in steps.
    pub fn size(&self) -> usize {
        match self {
            Self::Text(text) | Self::Object(_, text) => 1 + text.len() / size_of::<Self>(),
            // As text, each array around another doubles its backslashes.
            Self::Array(items, _) => {
                1 + items.iter().map(|item| item.size() << u8::from(matches!(item, Self::Array(..)))).sum::<usize>()
            }
            _ => 1,
        }
    }
}

impl From<bool> for Value {
    fn from(truth: bool) -> Self {
        Self::Bool(truth)
    }
}

impl From<i64> for Value {
    fn from(n: i64) -> Self {
        Self::Int(n)
    }
}

impl From<usize> for Value {
    fn from(n: usize) -> Self {
        Self::Int(n as i64)
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl From<String> for Value {
    fn from(text: String) -> Self {
        Self::Text(text)
    }
}

impl<T: Into<Value>> From<Vec<T>> for Value {
    fn from(items: Vec<T>) -> Self {
        Self::Array(items.into_iter().map(T::into).collect(), 1)
    }
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, T::into)
    }
}
