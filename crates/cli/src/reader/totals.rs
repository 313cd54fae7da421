//! Tells a file's rows of totals from its data.

use super::{Rows, field::Field, options::Totals, place};
use anyhow::{Result, ensure};
use troth_model::Value;

impl Rows<'_> {
    /// A row of totals has a label such as "Total", or else lacks what the other rows have and holds the sum of a column.
    pub(super) fn is_totals(&mut self, is_readable: bool) -> bool {
        if self.options.totals.map_or(self.options.verbatim, |totals| totals == Totals::Keep) {
            return false;
        }
        let label = self.record.totals_label();
        if is_readable && self.has_own_key(label) {
            return false;
        }
        let is_incomplete = if is_readable {
            self.are_all_dated && !self.is_dated()
        } else {
            self.record.bytes(0).is_empty() && self.record.worded_fields().next().is_none()
        };
        label.is_some() || is_incomplete && self.rows_read >= 2 && self.holds_a_sum()
    }

    /// Fails unless the record, which looks like a row of totals, may be left out.
    pub(super) fn skip_totals(&mut self, is_readable: bool) -> Result<()> {
        // Firms are named "Total Fitness" and the like.
        let may_name_a_firm = self.record.totals_label().is_some_and(|label| {
            self.record.bytes(label).get(..5).is_some_and(|start| start.eq_ignore_ascii_case(b"total"))
        });
        ensure!(
            !(may_name_a_firm && is_readable && self.is_dated()) || self.holds_a_sum(),
            "this may be data or a row of totals; give --totals keep, and leave out any rows of totals by [except] in \
             a --mapping"
        );
        ensure!(
            self.options.totals == Some(Totals::Skip),
            "this looks like a row of totals; give --totals skip to leave such rows out, or --totals keep if it is data"
        );
        Ok(())
    }

    /// Whether the record gives a key in other fields than its `label`.
    fn has_own_key(&self, label: Option<usize>) -> bool {
        let is_key = |field: &&Field| self.table.primary_key.iter().any(|&column| place(column) == field.place);
        let is_given = |&source: &usize| Some(source) != label && !self.record.bytes(source).is_empty();
        self.layout.fields.iter().filter(is_key).any(|field| !field.is_constant() && field.sources.iter().all(is_given))
    }

    pub(super) fn is_dated(&self) -> bool {
        let times = self.layout.fields.iter().filter(|field| field.column.kind.is_time());
        times.flat_map(|field| &field.sources).any(|&source| !self.record.bytes(source).is_empty())
    }

    fn holds_a_sum(&mut self) -> bool {
        let mut numbers = self.layout.fields.iter_mut().filter(|field| field.column.kind.is_number());
        numbers.any(|field| {
            matches!(field.read(&self.record), Ok(Value::Int(n)) if n != 0 && i128::from(n) == self.sums[field.place])
        })
    }
}
