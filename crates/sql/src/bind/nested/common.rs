//! WITH.

use std::mem;

use super::Bound;
use super::from::rename;
use super::mentions::Mention;
use crate::bind::Binder;
use crate::bind::select::duplicate_alias;
use crate::bind::value::mismatch;
use crate::error::{Checked, ErrorKind};
use crate::relation::{CommonTable, Input, Origin, Relation, SetKind};
use crate::syntax::{self, Name, Select};
use crate::{Heading, Kind};

const COMMON_TABLES_MAX: usize = 256;

pub struct Named {
    name: String,
    headings: Vec<Heading>,
    /// `None` while the table's own query is being bound.
    number: Option<usize>,
    /// How often that query has named it.
    recursions: usize,
    /// The tables that it reads without AS OF. Each use of it may date them.
    undated: Vec<Mention>,
}

impl Binder<'_> {
    pub(super) fn common_tables(&mut self, with: &[syntax::CommonTable]) -> Checked<()> {
        let first = self.nesting().common_names.len();
        let named = |table: &syntax::CommonTable| Named {
            name: table.name.text.clone(),
            headings: Vec::new(),
            number: None,
            recursions: 0,
            undated: Vec::new(),
        };
        // Under RECURSIVE, all the names hide tables from the start.
        self.nesting().common_names.extend(with.iter().filter(|table| table.may_recurse).map(named));
        for (n, table) in with.iter().enumerate() {
            if self.nesting().common.len() == COMMON_TABLES_MAX {
                let problem = format!("a statement has at most {COMMON_TABLES_MAX} queries in WITH");
                return Err(table.name.span.mistake(problem, "use fewer").of(ErrorKind::TooComplex));
            }
            if with[..n].iter().any(|earlier| earlier.name.text == table.name.text) {
                return Err(duplicate_alias(&table.name));
            }
            let start = self.nesting().mentions.position();
            let Bound { relation, mut headings, .. } = self.uncorrelated(&mut |this| match table.may_recurse {
                true => this.recursive(table, first + n),
                false => this.query(&table.query),
            })?;
            rename(headings.iter_mut(), &table.columns)?;
            let nesting = self.nesting();
            nesting.common_names.extend((!table.may_recurse).then(|| named(table)));
            let undated = nesting.mentions.take_from(start);
            nesting.common_names[first + n] =
                Named { headings, undated, number: Some(nesting.common.len()), ..named(table) };
            nesting.common.push(CommonTable { relation, uses: 0 });
        }
        Ok(())
    }

    /// Calls `bind` with no outer query in sight.
    pub(super) fn uncorrelated(&mut self, bind: &mut dyn FnMut(&mut Self) -> Checked<Bound>) -> Checked<Bound> {
        let scope = mem::take(&mut self.nesting().scope);
        let bound = bind(self)?;
        self.nesting().scope = scope;
        Ok(bound)
    }

    pub(super) fn common_table(&mut self, name: &Name) -> Checked<Option<Bound>> {
        let nesting = self.nesting();
        let Some(named) = nesting.common_names.iter_mut().rfind(|named| named.name == name.text) else {
            return Ok(None);
        };
        let relation = match named.number {
            Some(number) => {
                nesting.common[number].uses += 1;
                nesting.mentions.repeat(&named.undated);
                Relation::Common(number)
            }
            None if named.headings.is_empty() => {
                return Err(name.span.unsupported(
                    "this query of WITH cannot be used yet",
                    "use it in a later one, or after the UNION of its own",
                ));
            }
            None => {
                named.recursions += 1;
                Relation::Newest
            }
        };
        Ok(Some(Bound { relation, headings: named.headings.clone(), arguments: Vec::new() }))
    }

    /// A query that may name itself, and is at `place` among the names.
    fn recursive(&mut self, table: &syntax::CommonTable, place: usize) -> Checked<Bound> {
        let query @ Select { with, from, order_by, limit, offset, .. } = &table.query;
        let is_plain = with.is_empty() && order_by.is_empty() && limit.is_none() && offset.is_none();
        let Some(syntax::Origin::Set(first, others)) = from.as_ref().map(|from| &from.origin).filter(|_| is_plain)
        else {
            return self.query(query);
        };
        let [(operator, written)] = &others[..] else { return self.query(query) };
        let mut first = self.query(first)?;
        rename(first.headings.iter_mut(), &table.columns)?;
        first
            .headings
            .iter_mut()
            .filter(|heading| heading.kind == Kind::WholeNumeric)
            .for_each(|heading| heading.kind = Kind::Numeric);
        self.nesting().common_names[place].headings.clone_from(&first.headings);
        let mut step = self.query(written)?;
        let recursions = self.nesting().common_names[place].recursions;
        if recursions == 0 {
            return self.query(query);
        }
        let is_linear = matches!(&step.relation, Relation::Select(block) if block.plan.aggregation.is_none() && !block.picks_rows() && reads_newest(&block.from));
        if recursions > 1 || !is_linear || operator.kind != SetKind::Union {
            let hint =
                "name it once, in the FROM after UNION, without aggregates, and not on the optional side of a join";
            return Err(written.span.unsupported("this query cannot recurse like this", hint));
        }
        self.type_literals(written, &mut step, &first.headings)?;
        for (wanted, found) in first.headings.iter().zip(&step.headings) {
            if self.shared_kind(&wanted.kind, &found.kind, written.span)? != wanted.kind
                || (wanted.kind == Kind::Float) != (found.kind == Kind::Float)
            {
                return Err(mismatch(written.span, &found.kind, &wanted.kind));
            }
        }
        let relation = Relation::Recursive {
            first: first.relation.into(),
            step: step.relation.into(),
            keeps_copies: operator.keeps_copies,
        };
        Ok(Bound { relation, ..first })
    }
}

fn reads_newest(input: &Input) -> bool {
    match &input.origin {
        Origin::Derived { relation, .. } => **relation == Relation::Newest,
        Origin::Outer { sides, is_full, .. } => !is_full && reads_newest(&sides[0]),
        _ => input.parts().iter().any(reads_newest),
    }
}
