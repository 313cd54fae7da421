//! Ids that are made from a line's contents, so that the same line gets the same id in every file.
//!
//! An id is a hash of the mapping's label, the owner, the line's values, and how many equal lines came before it in the
//! file. Tables hold these ids, and a later version must make the same ones, or it would import every line again.

use super::{Mapping, keys, layout::Layout, place, record::Record};
use anyhow::{Context, Result, ensure};
use std::{
    fs::File,
    io::{self, BufReader, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};
use troth_model::{Hash, RuleKind, Table, Type, Uuid, Value, wire};

const OWNER_DIGITS_MAX: u8 = 4;

pub struct Ids<'a> {
    pub place: usize,
    kind: &'a Type,
    label: &'a str,
    /// The place of the column that the table is `OWNED BY`.
    owner: Option<usize>,
    /// A BIGINT leaves the owner's number when it is divided by this.
    modulus: i64,
    /// The fields that identify a line.
    sources: Vec<usize>,
    /// If there are no such fields, the places of the values that do.
    places: Vec<usize>,
    occurrences: Counters,
}

impl<'a> Ids<'a> {
    /// `None` if the mapping makes no ids.
    pub fn new(layout: &Layout, table: &'a Table, mapping: &'a Mapping, dir: &Path) -> Result<Option<Self>> {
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
        let owner = table.rules.iter().find_map(|rule| match rule.kind {
            RuleKind::OwnedBy(column) if column != id => Some(place(column)),
            _ => None,
        });
        let digits = rule.owner_digits.unwrap_or(2);
        ensure!(digits <= OWNER_DIGITS_MAX, "owner-digits may be at most {OWNER_DIGITS_MAX}");
        let modulus = if owner.is_some() { 10i64.pow(digits.into()) } else { 1 };
        let sources = layout.id_sources.clone();
        let places = layout.fields.iter().map(|field| field.place).filter(|_| sources.is_empty()).collect();
        let occurrences = Counters::new(dir, 1 << 16).context("cannot make a scratch file")?;
        Ok(Some(Self { place: place(id), kind, label, owner, modulus, sources, places, occurrences }))
    }

    /// Refuses a record that has nothing to identify it. Its id would be that of any such line in another file.
    pub fn check(&self, record: &Record) -> Result<()> {
        let texts = self.sources.iter().map(|&source| record.str(source)).collect::<Result<Vec<_>>>()?;
        ensure!(texts.is_empty() || texts.iter().any(|text| !text.is_empty()), "there is nothing to make its id from");
        Ok(())
    }

    pub fn make(&mut self, record: &Record, row: &[Value]) -> io::Result<Value> {
        let owner = self.owner.and_then(|place| row[place].cell().int()).unwrap_or(0);
        let fields = Vec::from_iter(self.sources.iter().map(|&source| record.bytes(source).trim_ascii()));
        // A program that saves the file again may turn empty text into NULL.
        let values = self.places.iter().map(|&place| (place as u8, &row[place]));
        let values = Vec::from_iter(values.filter(|(_, value)| **value != Value::Null && **value != "".into()));
        let contents = blake3::derive_key("troth made id 1", &wire::encode(&(self.label, owner, fields, values)));
        let earlier = self.occurrences.increment(*contents.first_chunk().expect("a hash is longer"))?;
        let hash = *blake3::keyed_hash(&contents, &earlier.to_le_bytes()).as_bytes();
        Ok(match self.kind {
            Type::Integer => {
                let random = u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer"));
                let leading = (random % (i64::MAX / self.modulus) as u64) as i64;
                Value::Int(leading * self.modulus + owner.rem_euclid(self.modulus))
            }
            Type::Uuid => Value::Bytes(Uuid::from_random(Hash(hash)).0.into()),
            _ => hex::encode(&hash[..16]).as_str().into(),
        })
    }
}

/// A hash table of counts in a nameless file, with linear probing. A slot is a key and a count, which is 0 if it is free.
struct Counters {
    file: File,
    dir: PathBuf,
    slots: u64,
    used: u64,
}

type Key = [u8; 16];
type Slot = (Key, u64);
const SLOT_BYTES: usize = size_of::<Slot>();

impl Counters {
    fn new(dir: &Path, slots: u64) -> io::Result<Self> {
        let file = tempfile::tempfile_in(dir)?;
        file.set_len(slots * SLOT_BYTES as u64)?;
        Ok(Self { file, dir: dir.into(), slots, used: 0 })
    }

    /// Returns the count from before.
    fn increment(&mut self, key: Key) -> io::Result<u64> {
        if self.used > self.slots / 2 {
            self.grow()?;
        }
        self.add(key, 1)
    }

    fn add(&mut self, key: Key, more: u64) -> io::Result<u64> {
        let mut slot = u128::from_le_bytes(key) as u64 % self.slots;
        loop {
            let mut bytes = [0; SLOT_BYTES];
            self.file.read_exact_at(&mut bytes, slot * SLOT_BYTES as u64)?;
            let (found, count): Slot = borsh::from_slice(&bytes)?;
            if count == 0 || found == key {
                borsh::to_writer(&mut bytes[..], &(key, count + more))?;
                self.file.write_all_at(&bytes, slot * SLOT_BYTES as u64)?;
                self.used += u64::from(count == 0);
                return Ok(count);
            }
            slot = (slot + 1) % self.slots;
        }
    }

    fn grow(&mut self) -> io::Result<()> {
        let mut larger = Self::new(&self.dir, self.slots * 4)?;
        let mut reader = BufReader::new(&self.file);
        for _ in 0..self.slots {
            let mut bytes = [0; SLOT_BYTES];
            reader.read_exact(&mut bytes)?;
            if let (key, count @ 1..) = borsh::from_slice::<Slot>(&bytes)? {
                larger.add(key, count)?;
            }
        }
        *self = larger;
        Ok(())
    }
}

#[test]
fn counts_survive_the_growth_of_their_table() {
    let mut counters = Counters::new(&std::env::temp_dir(), 4).unwrap();
    for earlier in 0..3 {
        for n in 0..1000u128 {
            assert_eq!(counters.increment((n * n).to_le_bytes()).unwrap(), earlier);
        }
    }
}
