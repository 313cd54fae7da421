//! A CSV file or a workbook as the rows of one table, for `troth import` and `--load`. Its manual is docs/importing.md.
//!
//! `input` turns the bytes into records and finds the header. A `Layout` binds the header to the table, by name or
//! by a [`Mapping`], and then makes a row of each record.

#[cfg(test)]
mod against_postgres;
pub mod balances;
mod chain;
mod compact_times;
mod counters;
mod csv;
mod currency_columns;
mod dates;
mod directions;
mod doubts;
mod field;
mod filter;
pub mod fuzzing;
mod half_converted;
mod header_signs;
mod id_formula;
mod ids;
mod input;
mod joined;
mod layout;
mod line_list;
mod mapping;
pub mod meaning;
mod mojibake;
mod number;
mod options;
mod record;
mod spellings;
#[cfg(test)]
mod tests;
mod time;
mod totals;
mod truncation;
mod workbook;

pub use id_formula::{IdFormula, SPARE_OCCURRENCES};
pub use ids::Origin;
pub use mapping::Mapping;
pub use options::Options;
pub use spellings::Style;
pub use time::{day_of, local_seconds, start_of_day};

use anyhow::{Context, Result, anyhow, ensure};
use balances::{Balances, Figures, Skipped};
use currency_columns::CurrencyColumns;
use dates::Dates;
use field::Field;
use header_signs::Zones;
use ids::Ids;
use input::Input;
use layout::Layout;
use line_list::LineList;
use options::Action;
use record::Record;
use std::{io::Read, mem, ops::RangeInclusive, path::Path};
use totals::Tally;
use troth_model::{Catalogue, ColumnId, RuleKind, Table, TableId, Value, system};
use truncation::Endings;

const OUTLYING_ROWS_MAX: usize = 1024;

pub struct Rows<'a> {
    input: Input<'a>,
    layout: Layout<'a>,
    /// Reads the lines that are not imported, so that they leave no trace in the other's checks.
    spare_layout: Layout<'a>,
    ids: Option<Ids>,
    table: &'a Table,
    mapping: &'a Mapping,
    record: Record,
    /// The record after it, and whether there is one.
    next: (Record, Result<bool>),
    row: Vec<Value>,
    /// The places of the columns that the file or its mapping fills, but for a made id, in rising order.
    pub read_places: Vec<usize>,
    /// The fields of text by which a line is known in the table.
    identifying_texts: Vec<usize>,
    /// Why the current record is no row.
    flaw: Option<anyhow::Error>,
    tally: Tally<'a>,
    endings: Endings,
    currency_columns: CurrencyColumns,
    zones: Zones,
    balances: Balances,
    pub dates: Dates<'a>,
    /// Whether lines may have no keys, and so be found in the table by their values and days.
    needs_dates: bool,
    /// The rows that a statement's filters have left out, while they lie outside the days of the others.
    pub outlying_rows: Vec<(i64, Vec<Value>)>,
    days: Option<RangeInclusive<i64>>,
    /// The file has the table's own columns, and its writer does not quote everything, so quotes around a blank are meant.
    may_have_blank_rows: bool,
    quoted_empty_lines: LineList,
    /// How many the mapping's filters have left out.
    lines_left_out: u64,
    lines_of_totals: LineList,
    repeated_lines: LineList,
}

/// One of the schema's own tables.
pub fn table<'a>(catalogue: &'a Catalogue, name: &str) -> Result<(TableId, &'a Table)> {
    let is_declared = |table: &Table| !table.name.starts_with(system::PREFIX);
    catalogue.find(name).filter(|(_, table)| is_declared(table)).with_context(|| {
        let names: Vec<_> = catalogue.tables().iter().filter(|t| is_declared(t)).map(|t| t.name.as_str()).collect();
        format!("the table {name:?} is not in the schema; use one of: {}", names.join(", "))
    })
}

/// A column's place in a row of the declared columns.
pub fn place(column: ColumnId) -> usize {
    column.index() - ColumnId::HIDDEN
}

pub fn column_at(place: usize) -> ColumnId {
    ColumnId((place + ColumnId::HIDDEN) as u8)
}

/// The primary key, and then the columns of each `UNIQUE`.
pub fn keys(table: &Table) -> impl Iterator<Item = &[ColumnId]> {
    let unique = table.rules.iter().filter_map(|rule| match &rule.kind {
        RuleKind::Unique(columns) => Some(&columns[..]),
        _ => None,
    });
    [&table.primary_key[..]].into_iter().chain(unique)
}

/// The columns that the table is `OWNED BY`.
pub fn owners(table: &Table) -> impl Iterator<Item = ColumnId> {
    table.rules.iter().filter_map(|rule| if let RuleKind::OwnedBy(column) = rule.kind { Some(column) } else { None })
}

/// Whether the column at this place names a row or a member, so that its sum means nothing.
pub fn is_identifier(table: &Table, sought: usize) -> bool {
    let in_rules = table.rules.iter().flat_map(|rule| match &rule.kind {
        RuleKind::OwnedBy(column) => std::slice::from_ref(column),
        RuleKind::References { columns, .. } => columns,
        _ => &[],
    });
    table.primary_key.iter().chain(in_rules).any(|&column| place(column) == sought)
}

impl<'a> Rows<'a> {
    /// Reads up to the header. Scratch files are made in `dir`.
    pub fn open(bytes: impl Read + 'a, table: &'a Table, mapping: &'a Mapping, dir: &Path) -> Result<Self> {
        let options = &mapping.options;
        let input = Input::open(bytes, &mapping.expected_names(table), options, dir)?;
        let in_header = || format!("line {}", input.header.line);
        let layout = Layout::bind(&input, table, mapping).with_context(in_header)?;
        let formula = IdFormula::new(&layout, table, mapping)?;
        let ids = formula.map(|formula| Ids::new(formula, &layout, &input.header, dir)).transpose()?;
        let dates = Dates::new(&layout, options)?;
        let has_optional_key = (0..input.header.len()).any(|source| layout.is_optional_key(source, table));
        let is_statement = dates.place.is_some() && ids.as_ref().is_some_and(|ids| !ids.formula.has_reference());
        let mut read_places = Vec::from_iter(layout.fields.iter().map(|field| field.place));
        read_places.sort_unstable();
        let row = Vec::from_iter(table.declared().iter().map(|column| column.default.clone()));
        let mut rows = Self {
            identifying_texts: layout.identifying_texts(table, ids.is_some()),
            tally: Tally::new(table, &layout),
            endings: Endings::new(&layout.fields, input.width),
            currency_columns: CurrencyColumns::new(&input.header),
            zones: Zones::new(layout::names_in(&input.header), &layout, mapping),
            balances: Balances::new(&layout::names_in(&input.header), &layout, options, is_statement)?,
            spare_layout: Layout::bind(&input, table, mapping)?,
            dates,
            needs_dates: is_statement || ids.is_none() && has_optional_key && !mapping.columns.is_empty(),
            outlying_rows: Vec::new(),
            days: None,
            may_have_blank_rows: mapping.columns.is_empty() && !input.header.has_quotes,
            quoted_empty_lines: LineList::default(),
            input,
            layout,
            ids,
            table,
            mapping,
            record: Record::default(),
            next: (Record::default(), Ok(false)),
            row,
            read_places,
            flaw: None,
            lines_left_out: 0,
            lines_of_totals: LineList::default(),
            repeated_lines: LineList::default(),
        };
        rows.read_ahead();
        Ok(rows)
    }

    /// Moves to the next row, and says whether there is one. After an error, nothing more can be read.
    pub fn advance(&mut self) -> Result<bool> {
        while self.next_record()? {
            let read = self.read_row();
            if read.is_err() {
                self.pass_over(Skipped::Bad);
            }
            match read {
                Ok(false) => continue,
                Ok(true) => self.accept_row()?,
                Err(error) if error.is::<std::io::Error>() => return Err(error),
                // Two stray quotes can make one record of many lines, and none of those lines may go unnamed.
                Err(why) if self.record.last_line > self.record.line => {
                    self.flaw = Some(why.context(format!("the record that ends on line {}", self.record.last_line)));
                }
                Err(why) => self.flaw = Some(why),
            }
            return Ok(true);
        }
        Ok(false)
    }

    /// A value for each declared column. An error is this row's alone.
    pub fn row(&self) -> Result<&[Value]> {
        self.flaw.as_ref().map_or(Ok(&self.row), |why| Err(anyhow!("{why:#}")))
    }

    /// If the row is sound, and differs as earlier releases read it: with merged cells left empty, and with no zone.
    pub fn take_misread_row(&mut self) -> Option<Vec<Value>> {
        let has_zone = self.mapping.options.time_zone.is_some() && self.formula().is_some_and(|it| !it.has_reference());
        if self.flaw.is_some() || self.record.merged.is_empty() && !has_zone {
            return None;
        }
        let merged = Vec::from_iter(self.record.merged.iter().map(|cell| cell.field));
        self.record.unmerge(|_| true);
        let mut row = self.row.clone();
        for field in &mut self.layout.fields {
            if field.sources.iter().any(|n| merged.contains(n)) {
                row[field.place] = field.read(&self.record).ok()?;
            } else if let Some(time) = field.time_without_zone(&self.record).filter(|_| merged.is_empty()) {
                row[field.place] = time;
            }
        }
        (row != self.row).then_some(row)
    }

    /// For a row that cannot be read whole: the value of each declared column, where that is certain.
    pub fn readable_values(&mut self) -> Vec<Option<Value>> {
        let mut values = Vec::from_iter(self.table.declared().iter().map(|column| Some(column.default.clone())));
        // If fields are missing or extra, none can be matched with its column.
        let has_shape = self.check_shape().is_ok();
        for field in &mut self.layout.fields {
            values[field.place] = field.read(&self.record).ok().filter(|_| has_shape || field.is_constant());
        }
        if let Some(ids) = &self.ids {
            values[ids.formula.place] = None;
        }
        values
    }

    pub fn formula(&self) -> Option<&IdFormula> {
        self.ids.as_ref().map(|ids| &ids.formula)
    }

    /// If the row is sound and its id is made.
    pub fn origin(&self) -> Option<&Origin> {
        self.ids.as_ref().filter(|_| self.flaw.is_none()).map(|ids| &ids.origin)
    }

    /// The names of a workbook's sheets, starting with the one that is read.
    pub fn sheets(&self) -> &[String] {
        self.input.sheets()
    }

    /// Where the row starts, counted from 1.
    pub fn line(&self) -> u64 {
        self.record.line
    }

    /// The places of the columns that the file or its mapping fills.
    pub fn filled_places(&self) -> Vec<usize> {
        self.layout.fields.iter().map(|field| field.place).chain(self.ids.iter().map(|ids| ids.formula.place)).collect()
    }

    /// The places of the columns that have the mapping's own value in every row.
    pub fn constant_places(&self) -> Vec<usize> {
        self.layout.fields.iter().filter(|field| field.is_constant()).map(|field| field.place).collect()
    }

    /// The place of the amount that moves the balance.
    pub fn amount_place(&self) -> Option<usize> {
        self.layout.money_fields.first().map(|&n| self.layout.fields[n].place)
    }

    /// The places of the numbers that the file gives, but for those that name rows.
    pub fn number_places(&self) -> Vec<usize> {
        let fields = self.layout.fields.iter().filter(|field| field.holds_amounts());
        fields.map(|field| field.place).filter(|&place| !is_identifier(self.table, place)).collect()
    }

    pub fn is_statement(&self) -> bool {
        self.dates.place.is_some() && self.formula().is_some_and(|formula| !formula.has_reference())
    }

    /// Call it after the last row. It refuses the file for a doubt that only a whole column raises.
    pub fn check_columns(&self) -> Result<Figures> {
        let check = |field: &Field| field.check_column(self.input.is_comma_separated()).with_context(|| field.name());
        self.layout.fields.iter().try_for_each(check)?;
        self.ids.iter().filter(|_| self.mapping.options.repeats.is_none()).try_for_each(|ids| ids.joined.check())?;
        if !self.mapping.options.verbatim {
            self.zones.check(&self.layout, self.mapping)?;
            self.layout.check_filters()?;
            self.input.check_encoding()?;
            self.currency_columns.check(&self.input.header, &self.layout, self.table, &self.mapping.options)?;
        }
        if self.totals_action() != Some(Action::Keep) {
            self.tally.check_ends()?;
        }
        Ok(Figures { has_other_lines: self.mapping.has_filters(), ..self.balances.check(&self.layout.fields)? })
    }

    /// Tells what has been passed over so far.
    pub fn notes(&self) -> Vec<String> {
        let mut notes = Vec::new();
        if !self.input.titles.is_empty() {
            notes.push(format!("The header is on line {}; the lines above it are not read.", self.input.header.line));
        }
        if !self.layout.unused_names.is_empty() {
            notes.push(format!("These columns of the file are not stored: {}.", self.layout.unused_names.join(", ")));
        }
        if self.lines_left_out > 0 {
            let lines = troth_terminal::show::count(self.lines_left_out, "line");
            notes.push(format!("Left out by the mapping: {lines}."));
        }
        notes.extend(self.quoted_empty_lines.note("Left out as empty rows, which --verbatim would store"));
        notes.extend(self.lines_of_totals.note("Left out as totals"));
        let same = if self.formula().is_some_and(IdFormula::has_reference) { "reference and values" } else { "values" };
        notes.extend(self.repeated_lines.note(&format!("Left out, since an earlier line has the same {same}")));
        notes
    }

    fn next_record(&mut self) -> Result<bool> {
        let has_next = mem::replace(&mut self.next.1, Ok(false));
        if !matches!(has_next, Ok(false)) {
            mem::swap(&mut self.record, &mut self.next.0);
        }
        if matches!(has_next, Ok(true)) {
            self.next.0.line = self.record.line;
            self.read_ahead();
        }
        has_next
    }

    fn read_ahead(&mut self) {
        let width = self.input.width;
        self.next.1 = self.input.read(&mut self.next.0, |blank| {
            let fits = blank.len() == width && self.layout.fits_blank(blank);
            if fits && !self.may_have_blank_rows {
                self.quoted_empty_lines.push(blank.line);
            }
            fits && self.may_have_blank_rows
        });
        self.next.0.unmerge(|source| self.layout.is_optional_key(source, self.table));
    }

    /// Returns false if the record is left out.
    fn read_row(&mut self) -> Result<bool> {
        self.tally.advance(&self.record, matches!(self.next.1, Ok(true)).then_some(&self.next.0));
        let filtered = self.filter();
        if let Ok(Some(why)) = filtered {
            let outlying =
                self.pass_over(why).filter(|(day, _)| !self.days.as_ref().is_some_and(|it| it.contains(day)));
            if self.is_statement() && self.outlying_rows.len() < OUTLYING_ROWS_MAX {
                self.outlying_rows.extend(outlying);
            }
            self.lines_left_out += 1;
            return Ok(false);
        }
        let read = filtered
            .and(self.layout.read(&self.record, &mut self.row))
            .and_then(|()| self.ids.iter().try_for_each(|ids| ids.check(&self.record)));
        let is_last = matches!(self.next.1, Ok(false));
        let verdict = self.tally.judge(&self.layout.fields, &self.record, read.is_ok(), is_last);
        if verdict.is_left_out(self.totals_action())? {
            self.tally.skip_totals(&self.layout.fields);
            self.balances.pass_over(&self.layout.fields, &self.record, Skipped::Totals, None);
            self.lines_of_totals.push(self.record.line);
            return Ok(false);
        }
        read?;
        self.dates.see(&self.row, &self.mapping.options);
        if let Some(place) = self.dates.place.filter(|_| self.needs_dates) {
            let column = &self.table.declared()[place];
            ensure!(
                !column.is_placeholder(self.row[place].cell()),
                "column {}: the date is blank, and a line that is dated by its import could not be found again; fill it in",
                column.name
            );
        }
        self.layout.check_merged(&self.record, self.table)?;
        if !self.mapping.options.verbatim {
            self.endings.check(&self.layout.fields, &self.record)?;
            self.identifying_texts.iter().try_for_each(|&source| number::check_unrounded(self.record.bytes(source)))?;
        }
        if let Some(ids) = &mut self.ids
            && ids.is_repeat(
                &self.record,
                meaning::of_row(self.table, &self.read_places, &self.row),
                self.mapping.options.repeats,
            )?
        {
            self.pass_over(Skipped::Unwanted);
            self.repeated_lines.push(self.record.line);
            return Ok(false);
        }
        Ok(true)
    }

    /// Takes note of a line that is no row, and no row of totals. Returns its day and its values, if they can be read.
    fn pass_over(&mut self, why: Skipped) -> Option<(i64, Vec<Value>)> {
        self.tally.pass_over(&self.layout.fields, &self.record);
        let mut row = Vec::from_iter(self.table.declared().iter().map(|column| column.default.clone()));
        let is_sound = self.is_statement() && self.spare_layout.read(&self.record, &mut row).is_ok();
        let day = self.day_of(&row);
        self.balances.pass_over(&self.layout.fields, &self.record, why, day);
        day.zip(is_sound.then_some(row))
    }

    fn day_of(&self, row: &[Value]) -> Option<i64> {
        self.dates
            .place
            .and_then(|place| day_of(&row[place], &self.table.declared()[place].kind, &self.mapping.options))
    }

    fn totals_action(&self) -> Option<Action> {
        self.mapping.options.totals.or(self.mapping.options.verbatim.then_some(Action::Keep))
    }

    /// Which of the mapping's filters leaves the record out, if any.
    fn filter(&mut self) -> Result<Option<Skipped>> {
        // A footer that the mapping leaves out may have fewer fields than the header.
        let can_be_matched = self.record.flaw.is_none() && self.record.len() <= self.input.width;
        if can_be_matched {
            self.layout.show_filters(&self.record);
            if self.layout.is_excepted(&self.record)? {
                return Ok(Some(Skipped::Excepted));
            }
        }
        self.check_shape()?;
        Ok((!self.layout.admits(&self.record)?).then_some(Skipped::Unwanted))
    }

    fn check_shape(&self) -> Result<()> {
        self.record.check()?;
        let (got, wanted) = (self.record.len(), self.input.width);
        let others = if wanted == self.input.header.len() { "the header has" } else { "the other lines have" };
        ensure!(got == wanted, "there are {got} fields, and {others} {wanted}; quote a field that holds the separator");
        Ok(())
    }

    fn accept_row(&mut self) -> Result<()> {
        if let Some(ids) = &mut self.ids {
            self.row[ids.formula.place] = ids.make(&self.record, &self.row)?;
        }
        self.layout.fields.iter_mut().for_each(|field| field.accept(&self.record, &self.row[field.place]));
        self.tally.add(&self.layout.fields, &self.record);
        self.endings.see(&self.layout.fields, &self.record);
        self.currency_columns.see(&self.record);
        self.zones.see(&self.record);
        let day = self.day_of(&self.row);
        self.balances.add(&self.layout.fields, &self.record, &self.row, day);
        if let Some(day) = day.filter(|day| !self.days.as_ref().is_some_and(|days| days.contains(day))) {
            let days = self.days.take().map_or(day..=day, |days| day.min(*days.start())..=day.max(*days.end()));
            self.outlying_rows.retain(|(day, _)| !days.contains(day));
            self.days = Some(days);
        }
        self.flaw = None;
        Ok(())
    }
}
