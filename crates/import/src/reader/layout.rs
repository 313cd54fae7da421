//! Which fields of a file fill which columns of the table.

use super::{
    column_at,
    field::{self, Field},
    filter::Filter,
    header_signs,
    input::Input,
    is_identifier, keys,
    mapping::{Choices, Mapping, Rule, column_names},
    record::{Form, NOT_UTF_8, Record, find_name, is_alike},
};
use anyhow::{Context, Result, bail, ensure};
use std::{collections::BTreeMap, sync::LazyLock};
use troth_model::{Column, Table, Value};

static AS_IT_IS: LazyLock<Rule> = LazyLock::new(Rule::default);

pub struct Layout<'a> {
    pub fields: Vec<Field<'a>>,
    /// The fields from which an id is made, if the mapping names any.
    pub id_sources: Vec<usize>,
    /// The field that `--balance` names.
    pub balance_source: Option<usize>,
    /// The places among the `fields` of those that hold money.
    pub money_fields: Vec<usize>,
    pub unused_names: Vec<String>,
    only: Vec<Filter<'a>>,
    except: Vec<Filter<'a>>,
    require: Vec<Filter<'a>>,
    /// For each field of the header, whether a record may have a value there.
    may_be_filled: Vec<bool>,
    /// The fields with no name that are not stored, until one has had a value and is among the unused names.
    unnamed: Vec<usize>,
}

/// The names in the header.
struct Names(Vec<String>);

impl<'a> Layout<'a> {
    pub fn bind(input: &Input, table: &'a Table, mapping: &'a Mapping) -> Result<Self> {
        let header = &input.header;
        ensure!(!header.text.contains(&0), "this is not UTF-8; if it is UTF-16, give --encoding utf-16le");
        header.check()?;
        let names = Names(names_in(header));
        let is_skipped = |name: &str| mapping.options.skip_column.iter().any(|skipped| is_alike(skipped, name));
        let mut layout = Self {
            fields: Vec::new(),
            id_sources: Vec::new(),
            balance_source: mapping.options.balance.as_ref().map(|name| names.find(name)).transpose()?,
            money_fields: Vec::new(),
            unused_names: Vec::new(),
            only: names.filters(&mapping.only)?,
            except: names.filters(&mapping.except)?,
            require: names.filters(&mapping.require)?,
            may_be_filled: Vec::new(),
            unnamed: Vec::new(),
        };
        layout.bind_rules(&names, table, mapping)?;
        // A separator within a field pushes a value beyond the last name, so not even a mapping passes over one there.
        let is_passed_over = |n| !mapping.columns.is_empty() && (header.is_blank() || n < header.filled_len());
        let is_explained = |n: usize| {
            is_passed_over(n)
                || is_skipped("")
                || is_skipped(&format!("#{}", n + 1))
                || layout.stores(n)
                || layout.consults(n)
        };
        layout.may_be_filled = (0..header.len()).map(|n| !names.0[n].is_empty() || is_explained(n)).collect();
        layout.unnamed = (0..header.len()).filter(|&n| names.0[n].is_empty() && !layout.stores(n)).collect();
        for (source, name) in names.0.iter().enumerate().filter(|(_, name)| !name.is_empty()) {
            if !is_skipped(name) && !layout.stores(source) {
                layout.bind_by_name(source, name, table, mapping)?;
            }
        }
        let is_filled = |column: &Column| {
            mapping.columns.contains_key(&column.name) || layout.fields.iter().any(|field| field.column == column)
        };
        let unfilled = Vec::from_iter(table.visible_columns().map(|(_, it)| it).filter(|column| !is_filled(column)));
        for (source, name) in names.0.iter().enumerate().filter(|(_, name)| !name.is_empty()) {
            if layout.stores(source) {
                continue;
            }
            let is_unexplained = mapping.columns.is_empty() && !is_skipped(name) && !layout.consults(source);
            if is_unexplained && unfilled.iter().any(|column| may_be_meant_for(column, source, &input.first_rows)) {
                ensure!(!name.contains(char::REPLACEMENT_CHARACTER), NOT_UTF_8);
                bail!(
                    "{} has no column {name:?}, but only {}; give a --mapping that says which column it fills, or \
                     --skip-column {name:?} to pass over it",
                    table.name,
                    column_names(table)
                );
            }
            layout.unused_names.push(name.clone());
        }
        for filter in layout.only.iter_mut().chain(&mut layout.except).chain(&mut layout.require) {
            filter.bind(&layout.fields, &mapping.options, input.has_decimal_points());
        }
        let quotes_say_nothing = !mapping.options.verbatim && (header.has_quotes || !mapping.columns.is_empty());
        for field in &mut layout.fields {
            field.takes_blank_for_null = quotes_say_nothing && is_optional_key(field, table);
            let heading = |&n: &usize| if names.0[n].is_empty() { format!("#{}", n + 1) } else { names.0[n].clone() };
            field.heading = Vec::from_iter(field.sources.iter().map(heading)).join(" and ");
        }
        // Beside an amount with decimals or a factor, a plain whole number is a count or a code.
        let is_amount = |field: &Field| field.holds_amounts() && !is_identifier(table, field.place);
        let has_decimals = layout.fields.iter().any(|field| is_amount(field) && field.has_decimals());
        let is_money = |&n: &usize| is_amount(&layout.fields[n]) && layout.fields[n].has_decimals() == has_decimals;
        layout.money_fields = (0..layout.fields.len()).filter(is_money).collect();
        header_signs::check_units(&layout, table, mapping)?;
        match unfilled.iter().find(|column| !column.nullable && column.default == Value::Null) {
            None => Ok(layout),
            Some(Column { name, .. }) => {
                bail!("the column {name} is NOT NULL and has no default; add it to the file, or fill it by a --mapping")
            }
        }
    }

    /// The fields that a key of text or a made id is taken from as they are written.
    pub fn identifying_texts(&self, table: &Table, makes_ids: bool) -> Vec<usize> {
        let is_identifying = |field: &&Field| {
            makes_ids && self.id_sources.is_empty() || keys(table).any(|key| key.contains(&column_at(field.place)))
        };
        let texts = self.fields.iter().filter(|field| field.column.kind.is_text()).filter(is_identifying);
        texts.flat_map(|field| &field.sources).chain(&self.id_sources).copied().collect()
    }

    /// Whether a record of blanks is a row of the table, with quotes around nothing but the texts that it stores.
    pub fn fits_blank(&self, record: &Record) -> bool {
        let is_quoted = |source: usize| record.form(source) != Form::Nothing;
        let fits = |Field { column, sources, .. }: &Field| match sources.iter().copied().any(is_quoted) {
            true => column.kind.parse_literal("").is_some(),
            false => column.nullable,
        };
        self.fields.iter().all(fits) && (0..record.len()).all(|source| self.stores(source) || !is_quoted(source))
    }

    pub fn show_filters(&mut self, record: &Record) {
        let filters = self.only.iter_mut().chain(&mut self.except);
        filters.filter(|filter| filter.field < record.len()).for_each(|filter| filter.see(record));
    }

    /// Call it after the last record.
    pub fn check_filters(&self) -> Result<()> {
        self.only.iter().chain(&self.except).try_for_each(Filter::check_column)
    }

    /// It fails if that depends on a field that cannot be read.
    pub fn is_excepted(&self, record: &Record) -> Result<bool> {
        let mut verdict = Ok(false);
        for filter in self.except.iter().filter(|filter| filter.field < record.len()) {
            // In whatever encoding it is, a field with an accent equals no text without one.
            let may_match = || {
                str::from_utf8(record.bytes(filter.field)).is_ok()
                    || !filter.choices.texts.iter().all(|text| text.is_ascii())
            };
            match filter.matches(record) {
                Ok(true) => return Ok(true),
                Err(error) if may_match() => verdict = Err(error),
                _ => {}
            }
        }
        verdict
    }

    /// Whether `[only]` admits the record. It fails if the record has a stray value, or lacks what is required.
    pub fn admits(&mut self, record: &Record) -> Result<bool> {
        let is_stray = |&n: &usize| self.may_be_filled.get(n) != Some(&true) && record.is_filled(n);
        if let Some(field) = (0..record.len()).find(is_stray) {
            bail!(
                "field {} has no name in the header; quote a field that holds the separator, or give \
                 --skip-column '' to pass over columns with no name",
                field + 1
            );
        }
        let newly_filled = self.unnamed.extract_if(.., |&mut n| record.is_filled(n));
        self.unused_names.extend(newly_filled.map(|n| format!("#{} (no name)", n + 1)));
        for filter in &self.only {
            if !filter.matches(record)? {
                return Ok(false);
            }
        }
        for filter @ Filter { name, field, choices, .. } in &self.require {
            ensure!(
                filter.matches(record)?,
                "{name} is {:?}, but the mapping requires {}",
                record.str(*field)?,
                choices.texts.join(" or ")
            );
        }
        Ok(true)
    }

    /// Fills `row` as far as it can, and returns the first error. The amounts of a row of totals count even if its date is missing.
    pub fn read(&mut self, record: &Record, row: &mut [Value]) -> Result<()> {
        let mut outcome = Ok(());
        for field in &mut self.fields {
            let read = field.read(record).with_context(|| field.name());
            outcome = outcome.and(read.map(|value| row[field.place] = value));
        }
        outcome
    }

    /// Whether the field alone fills a `UNIQUE` column that may be NULL, so that its value can hold for one row only.
    pub fn is_optional_key(&self, source: usize, table: &Table) -> bool {
        self.fields.iter().any(|field| field.sources == [source] && is_optional_key(field, table))
    }

    /// An amount that spans several rows may be that of each, or their total.
    pub fn check_merged(&self, record: &Record, table: &Table) -> Result<()> {
        for cell in &record.merged {
            let mut fields = self.fields.iter().filter(|field| field.sources.contains(&cell.field));
            if let Some(field) = fields.find(|field| field.reads_amounts() && !is_identifier(table, field.place)) {
                bail!(
                    "column {}: the cell is merged with that of line {}, so its number may count once or for each \
                     line; unmerge it, and fill in each line",
                    field.column.name,
                    cell.line
                );
            }
        }
        Ok(())
    }

    fn bind_rules(&mut self, names: &Names, table: &'a Table, mapping: &'a Mapping) -> Result<()> {
        for (place, column) in table.declared().iter().enumerate() {
            let Some(rule) = mapping.columns.get(&column.name) else { continue };
            let sources = rule.from.0.iter().chain(&rule.minus).map(|name| names.find(name)).collect::<Result<_>>()?;
            if rule.make_id.is_some() {
                self.id_sources = sources;
            } else {
                let field = Field::new(place, column, sources, rule, &mapping.options).map(Field::of_mapping);
                self.fields.push(field.with_context(|| format!("the mapping's column {}", column.name))?);
            }
        }
        Ok(())
    }

    /// For a column of the file that no rule stores.
    fn bind_by_name(&mut self, source: usize, name: &str, table: &'a Table, mapping: &'a Mapping) -> Result<()> {
        let columns = table.declared();
        match find_name(columns.iter().map(|column| &column.name), name) {
            Some(place) if mapping.columns.is_empty() => {
                let is_new = self.fields.iter().all(|field| field.place != place);
                ensure!(is_new, "the column {name} is named twice; keep one");
                self.fields.push(Field::new(place, &columns[place], vec![source], &AS_IT_IS, &mapping.options)?);
            }
            // Storing it could publish what was not meant to be, and dropping it could lose what was.
            Some(place) => ensure!(
                self.consults(source) || mapping.columns.contains_key(&columns[place].name),
                "both the file and the table have a column {name}, which the mapping does not mention; add it under \
                 [columns], or give --skip-column {name:?}"
            ),
            None => {}
        }
        Ok(())
    }

    fn consults(&self, source: usize) -> bool {
        let mut filters = self.only.iter().chain(&self.except).chain(&self.require);
        self.id_sources.contains(&source)
            || self.balance_source == Some(source)
            || filters.any(|filter| filter.field == source)
    }

    pub fn stores(&self, source: usize) -> bool {
        self.fields.iter().any(|field| field.sources.contains(&source))
    }

    /// The record's fields by which `[except]` chooses.
    pub fn excepting_sources(&self) -> impl Iterator<Item = usize> {
        self.except.iter().map(|filter| filter.field)
    }
}

pub fn names_in(header: &Record) -> Vec<String> {
    (0..header.len()).map(|n| String::from_utf8_lossy(header.bytes(n)).trim().into()).collect()
}

fn is_optional_key(field: &Field, table: &Table) -> bool {
    field.column.nullable && keys(table).any(|key| key == [column_at(field.place)])
}

/// Whether a column of the file with an unknown name may be this `column`, to judge by its first values.
fn may_be_meant_for(column: &Column, source: usize, rows: &[Record]) -> bool {
    let fits = |text: &str| {
        text.contains(|character: char| character.is_ascii_digit())
            || field::parse(text, &column.kind, &Default::default()).is_ok()
    };
    let texts = rows.iter().map(|row| String::from_utf8_lossy(row.bytes(source)));
    let mut texts = texts.filter(|text| !text.is_empty()).peekable();
    column.kind.is_text() || texts.peek().is_none() || texts.any(|text| fits(&text))
}

impl Names {
    /// `#3` is the third column, whatever its name.
    fn find(&self, wanted: &str) -> Result<usize> {
        let numbered = || wanted.strip_prefix('#')?.parse::<usize>().ok()?.checked_sub(1).filter(|&n| n < self.0.len());
        let is_alone = |&place: &usize| self.0.iter().filter(|name| **name == self.0[place]).count() == 1;
        if let Some(place) = find_name(self.0.iter(), wanted).filter(is_alone).or_else(numbered) {
            return Ok(place);
        }
        if let Some(first) = self.0.iter().position(|name| is_alike(name, wanted)) {
            bail!("several columns are named {wanted:?}; in the mapping, give its number, as in \"#{}\"", first + 1);
        }
        let names = self.0.join(", ");
        ensure!(!names.contains(char::REPLACEMENT_CHARACTER), NOT_UTF_8);
        bail!("the mapping names a column {wanted:?}, but the file has only: {names}")
    }

    fn filters<'a>(&self, section: &'a BTreeMap<String, Choices>) -> Result<Vec<Filter<'a>>> {
        section.iter().map(|(name, choices)| Ok(Filter::new(name, self.find(name)?, choices))).collect()
    }
}
