//! Notices a column of dates and times without separators, such as 2603041230, each of which would pass for unix seconds.
//!
//! One number cannot tell, since some ordinary unix times look the same. A whole column can.

use anyhow::{Result, bail};
use std::{collections::BTreeSet, ops::Range};
use troth_model::time::WrittenTime;

const FORMS: [&str; 5] = ["YYMMDDhhmm", "DDMMYYhhmm", "MMDDYYhhmm", "DDMMYYYYhh", "MMDDYYYYhh"];
/// About one unix time in a hundred fits a form, so a column with this many dates seldom fits by chance.
const TELLING_DATES: usize = 2;
/// The unix times from September 2020 to May 2033. Outside these, a number that fits a form is as likely to be a date.
const OUR_YEARS: Range<&str> = "1600000000".."2000000000";

pub struct CompactTimes {
    pub doubts_every_date: bool,
    /// Those that every number so far has fitted.
    forms: Vec<&'static str>,
    /// The first six digits of the numbers, until they are telling.
    dates: BTreeSet<String>,
    /// The number that made the column doubtful.
    example: Option<String>,
}

impl Default for CompactTimes {
    fn default() -> Self {
        Self { doubts_every_date: false, forms: FORMS.into(), dates: BTreeSet::new(), example: None }
    }
}

impl CompactTimes {
    /// Takes the next field of the column.
    pub fn see(&mut self, text: &str) {
        if self.forms.is_empty() || text.len() != 10 || !text.bytes().all(|byte| byte.is_ascii_digit()) {
            return;
        }
        self.forms.retain(|form| fits(text, form));
        if self.example.is_none() {
            self.dates.insert(text[..6].into());
            let is_telling = !OUR_YEARS.contains(&text) || self.dates.len() == TELLING_DATES;
            self.example = (is_telling || self.doubts_every_date).then(|| text.into());
        }
    }

    /// Call it after the last field.
    pub fn check(&self) -> Result<()> {
        let Some((example, form)) = self.example.as_ref().zip(self.forms.first()) else { return Ok(()) };
        bail!(
            "each of its numbers, such as {example}, may be a date and time in the form {form}: write them as \
             2026-03-04 12:30, or give --unix-seconds if they count seconds since 1970"
        )
    }
}

fn fits(digits: &str, form: &str) -> bool {
    let part = |letters: &str| form.find(letters).map(|start| &digits[start..start + letters.len()]);
    let [short_year, month, day, hour, minute] = ["YY", "MM", "DD", "hh", "mm"].map(|name| part(name).unwrap_or("00"));
    let year = part("YYYY").map_or_else(|| format!("20{short_year}"), str::to_owned);
    matches!(&year[..2], "19" | "20") && WrittenTime::parse(&format!("{year}-{month}-{day} {hour}:{minute}")).is_some()
}
