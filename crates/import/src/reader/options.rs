//! How a file is written. Each option is a flag of every command that reads rows, and a key of a mapping.

use encoding_rs::Encoding;
use jiff::tz::{TimeZone, TimeZoneDatabase};

#[derive(clap::Args, Clone, Default)]
#[group(id = "reading")]
pub struct Options {
    /// The order of day, month and year in dates that do not start with a full year
    #[arg(long, value_enum, ignore_case = true, value_name = "ORDER", help_heading = HEADING)]
    pub dates: Option<Dates>,
    /// The zone of times that have no offset, such as Europe/London [default: UTC]
    #[arg(long, value_name = "ZONE", value_parser = time_zone, help_heading = HEADING)]
    pub time_zone: Option<TimeZone>,
    /// Which of its two instants a local time is, if the clocks of --time-zone repeat it [default: refuse it]
    #[arg(long, value_enum, ignore_case = true, value_name = "WHICH", help_heading = HEADING)]
    pub repeated_hour: Option<RepeatedHour>,
    /// The first of the hundred years in which a year of two digits lies
    /// [default: 1969, but refuse one that is over five years ahead]
    #[arg(long, value_name = "YEAR", value_parser = clap::value_parser!(u16).range(1..=9899), help_heading = HEADING)]
    pub years_from: Option<u16>,
    /// Take a year such as 1447 or 2569 as it is written, and not for one of another calendar
    #[arg(long, help_heading = HEADING)]
    pub gregorian: bool,
    // With this, a file can hold any time as a number. It is off because a spreadsheet's date, such as 46085, would become
    // a time in 1970. Turn it on if a program wrote the file. See journal/2027-01-08-an-import-checks-and-gathers-first.md.
    /// Take every whole number in a column of times as seconds since 1970
    ///
    /// Otherwise a number is refused unless it has ten digits, no leading zero, and no reading as YYYYMMDDHH.
    #[arg(long, help_heading = HEADING)]
    pub unix_seconds: bool,
    /// What stands before the decimals of a number
    #[arg(long, value_enum, ignore_case = true, value_name = "MARK", help_heading = HEADING)]
    pub decimal: Option<DecimalMark>,
    /// The sign of an amount that is marked CR. One that is marked DR has the other
    /// [default: positive, but refuse it among amounts with no sign]
    #[arg(long, value_enum, ignore_case = true, value_name = "SIGN", help_heading = HEADING)]
    pub cr: Option<CreditSign>,
    /// The currency of all the amounts, as the file writes it, if only some of them name it
    #[arg(long, value_name = "SIGN", help_heading = HEADING)]
    pub currency: Option<String>,
    /// The encoding of a CSV file with no byte order mark, such as windows-1252 [default: UTF-8]
    #[arg(long, value_name = "NAME", value_parser = encoding, help_heading = HEADING)]
    pub encoding: Option<&'static Encoding>,
    /// What separates the fields of a CSV file [default: whichever of , ; | and tab the header has]
    #[arg(long, value_name = "CHARACTER", value_parser = separator, help_heading = HEADING)]
    pub separator: Option<u8>,
    /// The sheet to read, if a workbook has several
    #[arg(long, value_name = "NAME", help_heading = HEADING)]
    pub sheet: Option<String>,
    /// The line that names the columns, or 0 if none does [default: the one that names the most]
    #[arg(long, value_name = "NUMBER", help_heading = HEADING)]
    pub header_line: Option<u64>,
    /// A column of the file that is not to be stored. May be repeated
    #[arg(long, value_name = "NAME", help_heading = HEADING)]
    pub skip_column: Vec<String>,
    /// What to do with a line that looks like a row of totals [default: refuse it]
    #[arg(long, value_enum, ignore_case = true, value_name = "ACTION", help_heading = HEADING)]
    pub totals: Option<Action>,
    /// What to do with a line that repeats an earlier one, with its reference or below a repeated header
    /// [default: refuse it, but skip an exact copy with a reference below a repeated header]
    #[arg(long, value_enum, ignore_case = true, value_name = "ACTION", help_heading = HEADING)]
    pub repeats: Option<Action>,
    /// The column that holds a running balance [default: in a statement, the only one with a name such as Balance]
    #[arg(long, value_name = "NAME", help_heading = HEADING)]
    pub balance: Option<String>,
    /// The column of the table by whose dates a statement runs [default: the one that is in order and never blank]
    #[arg(long, value_name = "COLUMN", help_heading = HEADING)]
    pub dated_by: Option<String>,
    /// A column of the table that a reversal negates. May be repeated [default: the only number that the file fills]
    #[arg(long, value_name = "COLUMN", help_heading = HEADING)]
    pub negate: Vec<String>,
    // With this, a statement needs neither balances nor a total. It is off because nothing else shows a cut file or a
    // misread amount. Turn it on for a source that has no such figure. See journal/2027-01-10-imports-reconcile.md.
    /// Hold a statement to no balances and no total
    #[arg(long, help_heading = HEADING)]
    pub unchecked: bool,
    // With this, a file is read as PostgreSQL's COPY reads it. It is off because banks' and spreadsheets' files have titles,
    // totals and padding. Turn it on for a database's export. See journal/2027-01-08-importing-the-files-that-people-have.md.
    /// Take the first line as the header and every other as a row, keep the spaces around text, and read only plain numbers
    #[arg(long, help_heading = HEADING)]
    pub verbatim: bool,
}

const HEADING: &str = "How the file is written";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Dates {
    /// 31/03/2026
    Dmy,
    /// 03/31/2026
    Mdy,
    /// 26/03/31 or 20260331
    Ymd,
    /// 46112, as a spreadsheet counts days
    Serial,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum DecimalMark {
    /// 1,250.00
    #[value(alias = ".")]
    Point,
    /// 1.250,00
    #[value(alias = ",")]
    Comma,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum RepeatedHour {
    /// Before the clocks go back
    Earlier,
    /// After they have gone back
    Later,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum CreditSign {
    /// As an amount with no sign
    Positive,
    /// As a refund among a card's charges
    Negative,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Action {
    /// Leave it out
    Skip,
    /// Read it as any other line
    Keep,
}

impl Options {
    /// These options, with those of `saved` where these say nothing.
    pub fn or(self, saved: Self) -> Self {
        Self {
            dates: self.dates.or(saved.dates),
            time_zone: self.time_zone.or(saved.time_zone),
            repeated_hour: self.repeated_hour.or(saved.repeated_hour),
            years_from: self.years_from.or(saved.years_from),
            gregorian: self.gregorian || saved.gregorian,
            unix_seconds: self.unix_seconds || saved.unix_seconds,
            decimal: self.decimal.or(saved.decimal),
            cr: self.cr.or(saved.cr),
            currency: self.currency.or(saved.currency),
            encoding: self.encoding.or(saved.encoding),
            separator: self.separator.or(saved.separator),
            sheet: self.sheet.or(saved.sheet),
            header_line: self.header_line.or(saved.header_line),
            skip_column: [self.skip_column, saved.skip_column].concat(),
            totals: self.totals.or(saved.totals),
            repeats: self.repeats.or(saved.repeats),
            balance: self.balance.or(saved.balance),
            dated_by: self.dated_by.or(saved.dated_by),
            negate: if self.negate.is_empty() { saved.negate } else { self.negate },
            unchecked: self.unchecked || saved.unchecked,
            verbatim: self.verbatim || saved.verbatim,
        }
    }
}

fn time_zone(name: &str) -> Result<TimeZone, &'static str> {
    TimeZoneDatabase::bundled().get(name).map_err(|_| "write the name of a zone, such as Europe/London")
}

fn encoding(label: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(label.as_bytes()).ok_or("write a name such as windows-1252 or utf-16le")
}

fn separator(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"tab" | b"\\t" | b"\t" => Ok(b'\t'),
        &[byte] if byte.is_ascii_punctuation() && byte != b'"' => Ok(byte),
        _ => Err("write one punctuation mark, or tab"),
    }
}
