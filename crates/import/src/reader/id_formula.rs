//! Ids that are made from a line's contents, so that the same line gets the same id in every file.
//!
//! An id is a hash of the mapping's label, the owner, the line's reference or values, and how many equal lines came before
//! it in the file. Tables and first states hold these ids, and earlier versions still make them, so the formula must not
//! change. An id that is made from values can be made again from its row, which proves what account the row belongs to.

use super::{Mapping, is_identifier, keys, layout::Layout, owners, place, spellings::Speller};
use anyhow::{Result, ensure};
use itertools::Itertools;
use std::collections::HashSet;
use troth_model::{Column, Hash, Table, Type, Uuid, Value, wire};

const OWNER_DIGITS_MAX: u8 = 4;
/// This covers every choice among four columns with generated defaults.
const BLANKINGS_MAX: usize = 15;
/// Some of a series of equal lines may have been rejected, so ids are tried this far beyond those that can be counted.
pub const SPARE_OCCURRENCES: usize = 8;

#[derive(Clone)]
pub struct IdFormula {
    pub place: usize,
    pub label: String,
    pub speller: Speller,
    /// Whether an id is made from the stored values, or from a reference with a stored time or amount.
    pub depends_on_values: bool,
    kind: Type,
    /// The place of the column that the table is `OWNED BY`.
    owner: Option<usize>,
    /// Those of the columns that it could once have been owned by.
    possible_owners: Vec<usize>,
    /// In an owned table, a BIGINT leaves the owner's number when it is divided by this.
    modulus: i64,
    /// The places of the values that identify a line, or `None` if a reference does.
    places: Option<Vec<usize>>,
    /// Those of them whose values validators generate if a line leaves them blank.
    generated_places: Vec<usize>,
}

/// The ids of some equal lines.
pub struct Series {
    pub contents: [u8; 32],
    owner: Option<i64>,
}

impl IdFormula {
    /// `None` if the mapping makes no ids.
    pub fn new(layout: &Layout, table: &Table, mapping: &Mapping) -> Result<Option<Self>> {
        let made = mapping.columns.iter().find_map(|(name, rule)| Some((name, rule, rule.make_id.as_ref()?)));
        let Some((name, rule, label)) = made else { return Ok(None) };
        let id = table.column(name).expect("the mapping was read for this table");
        let kind = &table.columns[id.index()].kind;
        ensure!(
            matches!(kind, Type::Integer | Type::Uuid)
                || kind.is_text() && kind.admits(Value::from(&*"0".repeat(32)).cell()),
            "made ids would collide in the {kind} column {name}; they need a BIGINT, a UUID or 32 characters of text"
        );
        ensure!(
            keys(table).any(|key| key.contains(&id)),
            "the column {name} is in no primary key or UNIQUE, so made ids would not keep a line from being stored twice"
        );
        let owner = owners(table).find(|&column| column != id).map(place);
        let digits = rule.owner_digits.unwrap_or(2);
        ensure!(digits <= OWNER_DIGITS_MAX, "owner-digits may be at most {OWNER_DIGITS_MAX}");
        let columns = table.declared();
        let is_typed = |source| {
            let mut fields = layout.fields.iter().filter(|field| field.sources.contains(source));
            fields
                .any(|field| field.column.kind.is_time() || field.reads_amounts() && !is_identifier(table, field.place))
        };
        let are_typed = Vec::from_iter(layout.id_sources.iter().map(is_typed));
        let generated = layout.fields.iter().filter(|field| field.column.has_generated_default());
        Ok(Some(Self {
            depends_on_values: are_typed.is_empty() || are_typed.contains(&true),
            speller: Speller { options: mapping.options.clone(), are_typed },
            place: place(id),
            generated_places: generated.map(|field| field.place).collect(),
            label: label.clone(),
            kind: kind.clone(),
            owner,
            possible_owners: (0..columns.len()).filter(|&n| n != place(id) && columns[n].kind.is_integer()).collect(),
            modulus: 10i64.pow(digits.into()),
            places: layout.id_sources.is_empty().then(|| layout.fields.iter().map(|field| field.place).collect()),
        }))
    }

    pub fn has_reference(&self) -> bool {
        self.places.is_none()
    }

    /// Of the ids of these equal rows, those that were made from their values under this label. The series may have had
    /// so many `more` lines.
    pub fn own_ids(&self, rows: &[&[Value]], more: usize) -> HashSet<Value> {
        let mut unproven = HashSet::<_>::from_iter(rows.iter().map(|row| row[self.place].clone()));
        let (count, occurrences) = (unproven.len(), 0..(rows.len() + more + SPARE_OCCURRENCES) as u64);
        let spellings = rows.iter().unique_by(|row| self.present_series(&[], row).contents);
        let with_blanks = |row: &[Value], places: Vec<&usize>| {
            let mut row = row.to_vec();
            places.into_iter().for_each(|&place| row[place] = Value::Null);
            self.present_series(&[], &row)
        };
        let blanks = self.generated_places.iter().powerset().skip(1).take(BLANKINGS_MAX);
        let made = spellings
            .flat_map(|row| self.series(&[], row).chain(blanks.clone().map(move |places| with_blanks(row, places))))
            .flat_map(|it| occurrences.clone().map(move |n| self.nth(&it, n)));
        made.filter(|id| unproven.remove(id)).take(count).collect()
    }

    /// Whether the row's id was made from its values under this label.
    pub fn has_made(&self, row: &[Value]) -> bool {
        !self.own_ids(&[row], 0).is_empty()
    }

    /// The same for a mapping that filled just the columns in which the row has no default.
    pub fn has_made_with_other_columns(&self, table: &Table, row: &[Value]) -> bool {
        let is_filled = |&(place, column): &(usize, &Column)| {
            place != self.place && !column.has_generated_default() && row[place] != column.default
        };
        let places = Vec::from_iter(table.declared().iter().enumerate().filter(is_filled).map(|(place, _)| place));
        let series = self.series_of(&places, self.owner, &[], row);
        (0..=SPARE_OCCURRENCES as u64).any(|n| self.nth(&series, n) == row[self.place])
    }

    /// The id of the row that reverses this one. It tells an import's own reversals from those that staff have made.
    pub fn reversal_id(&self, row: &[Value]) -> Value {
        let contents = blake3::derive_key("troth reversal id 1", &wire::encode(&row[self.place]));
        self.nth(&Series { contents, owner: self.owner.map(|place| row[place].cell().int().unwrap_or(0)) }, 0)
    }

    pub fn present_series(&self, reference: &[String], row: &[Value]) -> Series {
        self.series_under(self.owner, reference, row)
    }

    /// One for each rule of ownership that the table may have had, starting with its present one.
    pub fn series<'a>(&'a self, reference: &'a [String], row: &'a [Value]) -> impl Iterator<Item = Series> + 'a {
        let others = self.possible_owners.iter().copied().map(Some).chain([None]).filter(|&it| it != self.owner);
        [self.owner].into_iter().chain(others).map(|owner| self.series_under(owner, reference, row))
    }

    pub fn nth(&self, Series { contents, owner }: &Series, occurrence: u64) -> Value {
        let hash = *blake3::keyed_hash(contents, &occurrence.to_le_bytes()).as_bytes();
        match self.kind {
            Type::Integer => {
                let modulus = if owner.is_some() { self.modulus } else { 1 };
                let random = u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer"));
                let leading = (random % (i64::MAX / modulus) as u64) as i64;
                Value::Int(leading * modulus + owner.unwrap_or(0).rem_euclid(modulus))
            }
            Type::Uuid => Value::Bytes(Uuid::from_random(Hash(hash)).0.into()),
            _ => hex::encode(&hash[..16]).as_str().into(),
        }
    }

    fn series_under(&self, owner: Option<usize>, reference: &[String], row: &[Value]) -> Series {
        self.series_of(self.places.as_deref().unwrap_or_default(), owner, reference, row)
    }

    fn series_of(&self, places: &[usize], owner: Option<usize>, reference: &[String], row: &[Value]) -> Series {
        let owner = owner.map(|place| row[place].cell().int().unwrap_or(0));
        // A program that saves the file again may turn empty text into NULL.
        let values = places.iter().map(|&place| (place as u8, &row[place]));
        let values = Vec::from_iter(values.filter(|(_, value)| **value != Value::Null && **value != "".into()));
        let encoded = wire::encode(&(&self.label, owner.unwrap_or(0), reference, values));
        Series { contents: blake3::derive_key("troth made id 1", &encoded), owner }
    }
}
