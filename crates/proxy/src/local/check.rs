//! The type of an expression, by PostgreSQL's rules. What the interpreter would answer otherwise than PostgreSQL is
//! refused here, before any row is made.
//!
//! Values do not carry their types. So where PostgreSQL would convert one, the conversion is [noted](Notes) for the
//! expression, and made each time that it is worked out.

use super::{
    Scope,
    expression::{is_arithmetic, sign},
    functions, name, signatures,
};
use crate::{
    problem::{Checked, Problem},
    types::{
        self, BOOL, BPCHAR, BYTEA, DATE, FLOAT4, INT2, INT4, INT8, NUMERIC, OID, OID_VECTOR, Oid, TEXT, TIMESTAMP,
        TIMESTAMPTZ, UNKNOWN, VARCHAR, VECTOR, array,
    },
};
use sqlparser::ast::{
    self, AccessExpr, BinaryOperator, CastKind, DataType, Expr, Ident, InTarget, Query, Subscript, UnaryOperator,
};
use std::{
    cell::{Cell, RefCell},
    collections::HashMap,
    ptr, slice,
};

/// Stands for each type that the interpreter lacks, such as JSON. So it fits only where every type does: it can be selected,
/// tested for NULL or cast to text, but not even compared with itself.
pub const FOREIGN: Oid = types::UNSPECIFIED;
pub const FOREIGN_ARRAY: Oid = 2277;
/// `pg_node_tree`. Clients are told that it is text.
pub const TREE: Oid = 194;
/// `regclass` and its kin, each with the type of its arrays. These too are reported as text.
const OBJECTS: [(&str, Oid, Oid); 6] = [
    ("regclass", OBJECT, 2210),
    ("regtype", 2206, 2211),
    ("regnamespace", 4089, 4090),
    ("regproc", 24, 1008),
    ("regprocedure", 2202, 2207),
    ("regrole", 4096, 4097),
];
/// `regclass`. In a list of types it stands for [all its kin](kin).
pub const OBJECT: Oid = 2205;
/// What `_pg_expandarray` gives for the columns of a key.
pub const PAIR: Oid = 2249;
/// The foreign types that text can be cast to.
const FOREIGN_TYPES: [&str; 7] = ["json", "jsonb", "xml", "uuid", "interval", "inet", "time"];
pub const CHAR: Oid = 18;
pub const NAME: Oid = 19;
const INTEGERS: [Oid; 3] = [INT2, INT4, INT8];
const TIMES: [Oid; 3] = [DATE, TIMESTAMP, TIMESTAMPTZ];

/// What the check of a query leaves for its lowering. Each expression is known by its address.
#[derive(Default)]
pub struct Notes {
    /// The types to convert it to, in turn, or why it cannot be worked out.
    fates: RefCell<HashMap<*const Expr, Checked<Vec<Oid>>>>,
    /// The first refusal that was put off. Only a query on the catalogues is let off with that.
    pub put_off: RefCell<Option<Problem>>,
    /// How many columns have been named so far.
    pub columns: Cell<usize>,
}

/// What the expressions of one SELECT have used so far.
#[derive(Default)]
pub struct Uses<'a> {
    /// Those of its own columns that stand outside all aggregates and keys, by their source and their place in it.
    pub columns: RefCell<Vec<(usize, usize)>>,
    pub aggregates: Cell<usize>,
    /// Calls of functions that give rows.
    pub sets: Cell<usize>,
    /// Those of GROUP BY.
    pub keys: &'a [&'a Expr],
}

impl Notes {
    pub fn fate(&self, expr: &Expr) -> Checked<Vec<Oid>> {
        self.fates.borrow().get(&ptr::from_ref(expr)).cloned().unwrap_or(Ok(Vec::new()))
    }

    pub fn put_off(&self, problem: Problem) {
        self.put_off.borrow_mut().get_or_insert(problem);
    }

    fn note(&self, expr: &Expr, fate: Checked<Vec<Oid>>) {
        self.fates.borrow_mut().insert(expr, fate);
    }
}

impl Scope<'_> {
    /// Quoted text and NULL are of the type `UNKNOWN`, until they are [converted](Self::convert).
    pub fn check(&self, expr: &Expr) -> Checked<Oid> {
        self.local.charge(1 + self.uses.keys.len() / 8)?;
        let (columns, sets) = (self.uses.columns.borrow().len(), self.uses.sets.get());
        let oid = check_precedence(expr).and_then(|()| self.check_form(expr))?;
        let passes_rows_on =
            matches!(expr, Expr::Function(_) | Expr::Nested(_) | Expr::Cast { .. } | Expr::CompoundFieldAccess { .. })
                || matches!(expr, Expr::BinaryOp { op, .. } if !matches!(op, BinaryOperator::And | BinaryOperator::Or));
        if self.uses.sets.get() > sets && !passes_rows_on {
            return Err(misplaced("a function that gives rows"));
        } else if self.uses.keys.contains(&expr) {
            self.uses.columns.borrow_mut().truncate(columns);
        }
        Ok(oid)
    }

    /// Most of the odd things that tools write are about tables that are empty here, and are never worked out. All of
    /// `expr` must have been checked, and `oid` must be the type that PostgreSQL gives it.
    fn refuse_later(&self, expr: &Expr, oid: Oid) -> Checked<Oid> {
        let text = expr.to_string();
        self.local.charge(text.len() / 16)?;
        let problem = Problem::unsupported(text);
        self.local.notes.note(expr, Err(problem.clone()));
        self.local.notes.put_off(problem);
        Ok(oid)
    }

    /// For a place that takes no aggregate and no function that gives rows, such as WHERE.
    pub fn check_plain(&self, expr: &Expr) -> Checked<Oid> {
        let counts = || (self.uses.aggregates.get(), self.uses.sets.get());
        let (before, oid) = (counts(), self.check(expr)?);
        if counts() == before { Ok(oid) } else { Err(misplaced("an aggregate, or a function that gives rows,")) }
    }

    fn check_form(&self, expr: &Expr) -> Checked<Oid> {
        let condition = |expr: &Expr| self.expect(expr, self.check(expr)?, BOOL).and(Ok(BOOL));
        let text = |expr: &Expr| self.expect(expr, self.check(expr)?, TEXT).and(Ok(TEXT));
        match expr {
            Expr::Identifier(ident) => self.check_name(slice::from_ref(ident)),
            Expr::CompoundIdentifier(parts) => self.check_name(parts),
            Expr::CompoundFieldAccess { root, access_chain } => self.check_part(root, access_chain),
            Expr::Value(literal) => match self.literal(&literal.value)?.0 {
                BPCHAR => Err(Problem::unsupported("a parameter of the type char here")),
                oid => Ok(oid),
            },
            Expr::TypedString(typed) => self
                .local
                .runtime
                .cast(self.literal(&typed.value.value)?.1, &typed.data_type.to_string())
                .and_then(|_| self.check_cast(UNKNOWN, &typed.data_type)),
            Expr::Nested(inner) => self.check(inner),
            Expr::Collate { expr, collation }
                if ["default", "C", "POSIX"].contains(&&*super::qualified(collation).1) =>
            {
                let oid = self.check(expr)?;
                self.expect(expr, oid, TEXT).and(Ok(oid))
            }
            Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, format: None } => {
                match (without_brackets(expr), types::named(&data_type.to_string()).and_then(array::element)) {
                    // Each item is cast by itself, and they need not share a type.
                    (Expr::Array(ast::Array { elem, named: true }), Some(to)) => {
                        for item in elem {
                            let from = self.check(item)?;
                            if !can_cast(from, to) || item_of(from).is_some() {
                                return Err(Problem::unsupported(format!("this item of {data_type}")));
                            }
                            self.convert(item, from, to)?;
                        }
                        self.check_cast(UNKNOWN, data_type)
                    }
                    _ => self.check_cast(self.check(expr)?, data_type),
                }
            }
            Expr::Array(ast::Array { elem, named: true }) if !elem.is_empty() => array_of(self.check_alike(elem)?),
            Expr::Function(call) => self.check_call(call),
            Expr::IsNull(inner) | Expr::IsNotNull(inner) => self.check(inner).and(Ok(BOOL)),
            Expr::IsTrue(inner) | Expr::IsNotTrue(inner) | Expr::IsFalse(inner) => condition(inner),
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => condition(expr),
            Expr::UnaryOp { op: UnaryOperator::Minus, expr: inner } => self.check_negation(expr, inner),
            Expr::BinaryOp { left, op: BinaryOperator::And | BinaryOperator::Or, right } => {
                condition(left).and_then(|_| condition(right))
            }
            Expr::BinaryOp { op: BinaryOperator::Xor, .. } => Err(Problem::new("42601", "XOR is not an operator")),
            Expr::BinaryOp { left, op, right } => self.check_operator(expr, left, op, right),
            Expr::Between { expr, low, high, .. } if !low.to_string().contains(" COLLATE ") => {
                self.check_compared(expr, [&**low, &**high])
            }
            Expr::In { expr, target: InTarget::List(list), global: false, .. } if !list.is_empty() => {
                self.check_compared(expr, list)
            }
            Expr::In { expr, target: InTarget::Subquery(query), global: false, .. } => {
                self.check_against(expr, "=", self.check_column(query)?)
            }
            Expr::AnyOp { left, compare_op, right, .. } | Expr::AllOp { left, compare_op, right } => {
                self.check_quantified(left, &sign(compare_op), right)
            }
            Expr::Like { any: false, expr, pattern, escape_char, .. }
            | Expr::ILike { any: false, expr, pattern, escape_char, .. } => {
                [expr, pattern].into_iter().chain(escape_char).try_for_each(|part| text(part).map(drop)).and(Ok(BOOL))
            }
            Expr::Case { operand, conditions, else_result, .. } => {
                let mut tests = conditions.iter().map(|branch| &branch.condition);
                match operand {
                    Some(operand) => {
                        let oid = Some(self.check(operand)?).filter(|&oid| oid != UNKNOWN).unwrap_or(TEXT);
                        tests.try_for_each(|test| self.compare((operand, oid), (test, self.check(test)?)))?
                    }
                    None => tests.try_for_each(|test| condition(test).map(drop))?,
                }
                self.check_alike(
                    else_result.as_deref().into_iter().chain(conditions.iter().map(|branch| &branch.result)),
                )
            }
            Expr::Exists { subquery, .. } => self.query(subquery).and(Ok(BOOL)),
            Expr::Subquery(query) => self.check_column(query),
            Expr::Trim {
                trim_where: None | Some(ast::TrimWhereField::Both),
                trim_what,
                expr,
                trim_characters: None,
            } => trim_what.iter().try_for_each(|letters| text(letters).map(drop)).and_then(|()| text(expr)),
            _ => self.check_lacking(expr).and_then(|oid| self.refuse_later(expr, oid)),
        }
    }

    /// The interpreter lacks these forms, but can check them. Any other is refused even if no row reaches it.
    fn check_lacking(&self, expr: &Expr) -> Checked<Oid> {
        let call = |name, first: &Expr, others: &[Option<&Expr>]| {
            self.check_signature(name, &Vec::from_iter([first].into_iter().chain(others.iter().flatten().copied())))
        };
        let expect = |part: &Expr, wanted| self.expect(part, self.check(part)?, wanted);
        match expr {
            Expr::IsNotFalse(inner) | Expr::IsUnknown(inner) | Expr::IsNotUnknown(inner) => {
                expect(inner, BOOL).and(Ok(BOOL))
            }
            Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right) => {
                self.check_compared(left, [&**right])
            }
            Expr::SimilarTo { expr, pattern, escape_char: None, .. } => {
                expect(expr, TEXT).and_then(|()| expect(pattern, TEXT)).and(Ok(BOOL))
            }
            Expr::UnaryOp { op, expr } => lacking_operator(&op.to_string(), &[self.check(expr)?]),
            Expr::AtTimeZone { timestamp, time_zone } => call("timezone", time_zone, &[Some(timestamp)]),
            Expr::Position { expr, r#in } => call("position", r#in, &[Some(expr)]),
            Expr::Substring { expr, substring_from: None, substring_for: Some(count), .. } => {
                expect(expr, TEXT).and_then(|()| expect(count, INT4)).and(Ok(TEXT))
            }
            Expr::Substring { expr, substring_from, substring_for, shorthand, .. } => call(
                if *shorthand { "substr" } else { "substring" },
                expr,
                &[substring_from.as_deref(), substring_for.as_deref()],
            ),
            Expr::Overlay { expr, overlay_what, overlay_from, overlay_for } => {
                call("overlay", expr, &[Some(overlay_what), Some(overlay_from), overlay_for.as_deref()])
            }
            Expr::Trim { expr, trim_what, trim_characters: None, .. } => call("btrim", expr, &[trim_what.as_deref()]),
            _ => Err(Problem::unsupported(expr)),
        }
    }

    fn check_name(&self, written: &[Ident]) -> Checked<Oid> {
        match self.column(written) {
            Ok(column) => {
                self.local.notes.columns.update(|count| count + 1);
                column.uses.columns.borrow_mut().push(column.place);
                Ok(column.oid)
            }
            Err(_) if functions::without_brackets(written).is_some() => Ok(NAME),
            Err(problem) => Err(problem),
        }
    }

    fn check_part(&self, root: &Expr, chain: &[AccessExpr]) -> Checked<Oid> {
        let (oid, chain) = match (root, chain) {
            (Expr::Identifier(table), [AccessExpr::Dot(Expr::Identifier(column)), rest @ ..]) => {
                (self.check_name(&[table.clone(), column.clone()])?, rest)
            }
            (Expr::Identifier(_) | Expr::Nested(_) | Expr::Subquery(_), _) => (self.check(root)?, chain),
            _ => return Err(Problem::unsupported("a subscript of this, without brackets around it")),
        };
        match chain {
            [] => Ok(oid),
            [AccessExpr::Subscript(Subscript::Index { index })] => {
                self.expect(index, self.check(index)?, INT4)?;
                element(oid)
            }
            [AccessExpr::Dot(Expr::Identifier(field))] if oid == PAIR && name(field) == "x" => Ok(INT2),
            [AccessExpr::Dot(Expr::Identifier(field))] if oid == PAIR && name(field) == "n" => Ok(INT4),
            _ => Err(Problem::unsupported("this subscript or field")),
        }
    }

    fn check_cast(&self, from: Oid, to: &DataType) -> Checked<Oid> {
        let spelled = to.to_string().to_lowercase();
        let name = spelled.trim_start_matches("pg_catalog.");
        let to = match super::expression::cast_type(&spelled) {
            Ok(oid) => oid,
            Err(_) if ["regclass", "regtype", "regnamespace", "regproc"].contains(&name) => named(name),
            // NULL can be cast to it all the same.
            Err(problem) => {
                let (oid, is_text) = (named(name), from == UNKNOWN || is_text(from));
                let is_known = match item_of(oid).unwrap_or(oid) {
                    FOREIGN => is_text && FOREIGN_TYPES.contains(&name),
                    // Without quotes, CHAR is another type.
                    TREE | VECTOR | CHAR => false,
                    _ if oid == OID_VECTOR => false,
                    item => item == VARCHAR || !name.contains('('),
                };
                if !is_known {
                    return Err(problem);
                }
                self.local.notes.put_off(problem);
                oid
            }
        };
        if can_cast(from, to) {
            self.local.check_zone(from, to).and(Ok(to))
        } else {
            Err(Problem::new("42846", format!("this cannot be cast to {spelled:.63}")))
        }
    }

    fn check_negation(&self, whole: &Expr, inner: &Expr) -> Checked<Oid> {
        // PostgreSQL takes the sign for a part of the number, so -2147483648 is an integer.
        let oid = match (self.check(inner)?, signed_number(whole)) {
            (INT4 | INT8, Some(n)) => {
                if i32::try_from(n).is_ok() {
                    INT4
                } else {
                    INT8
                }
            }
            (oid @ (INT2 | INT4 | INT8), _) => oid,
            (oid, _) => return Err(no_operator("-", &[oid])),
        };
        self.convert(whole, INT8, oid).and(Ok(oid))
    }

    fn check_operator(&self, whole: &Expr, left: &Expr, operator: &BinaryOperator, right: &Expr) -> Checked<Oid> {
        let sign = sign(operator);
        if let Some(checked) = self.check_letter(left, &sign, right).or_else(|| self.check_letter(right, &sign, left)) {
            return checked;
        }
        let oids = [self.check(left)?, self.check(right)?];
        self.local.charge(signatures::STEPS)?;
        let convert = |to| self.convert(left, oids[0], to).and_then(|()| self.convert(right, oids[1], to)).and(Ok(to));
        let typed = || oids.into_iter().filter(|&oid| oid != UNKNOWN);
        match &*sign {
            "=" | "<>" | "!=" | "<" | "<=" | ">" | ">=" => {
                self.compare((left, oids[0]), (right, oids[1])).and(Ok(BOOL))
            }
            "~" | "!~" | "~*" | "!~*" if typed().all(is_text) => Ok(BOOL),
            _ if signatures::of_operator(&sign, &oids).is_empty() => Err(no_operator(&sign, &oids)),
            _ if is_arithmetic(operator) && oids != [UNKNOWN; 2] && typed().all(|oid| INTEGERS.contains(&oid)) => {
                let oid = convert(shared(&oids)?)?;
                self.convert(whole, INT8, oid).and(Ok(oid))
            }
            "||" if typed().count() > 0 && typed().all(|oid| array::element(oid).is_some()) => convert(shared(&oids)?),
            "||" if oids.iter().any(|&oid| oid == UNKNOWN || is_text(oid))
                && !typed().any(|oid| [BYTEA, VECTOR, CHAR, TREE].contains(&oid) || item_of(oid).is_some()) =>
            {
                convert(TEXT)
            }
            _ => self.refuse_later(whole, lacking_operator(&sign, &oids)?),
        }
    }

    /// `None` unless `letter` is a constant or a parameter that is cast to CHAR, as in SQLAlchemy's `relkind = $1::CHAR`.
    ///
    /// PostgreSQL compares a CHAR with a `"char"` as text, without its padding. In other places the padding may count or be
    /// ignored, so this is the only one in which the cast is allowed.
    fn check_letter(&self, letter: &Expr, sign: &str, other: &Expr) -> Option<Checked<Oid>> {
        let Expr::Cast {
            kind: CastKind::Cast | CastKind::DoubleColon,
            expr,
            data_type: DataType::Char(None),
            format: None,
        } = without_brackets(letter)
        else {
            return None;
        };
        let Expr::Value(literal) = &**expr else { return None };
        let is_comparison = matches!(sign, "=" | "<>" | "!=" | "<" | "<=" | ">" | ">=");
        Some(self.literal(&literal.value).and_then(|(from, _)| match (from, self.check(other)?) {
            (UNKNOWN | TEXT | VARCHAR | BPCHAR, CHAR) if is_comparison => Ok(BOOL),
            _ => Err(Problem::unsupported("the type char here")),
        }))
    }

    fn check_quantified(&self, left: &Expr, sign: &str, right: &Expr) -> Checked<Oid> {
        let item = match right {
            Expr::Subquery(query) => self.check_column(query)?,
            // PostgreSQL still takes it for rows, and not for one array.
            Expr::Nested(_) if matches!(without_brackets(right), Expr::Subquery(_)) => {
                return Err(Problem::unsupported(right));
            }
            _ => match self.check(right)? {
                UNKNOWN => {
                    let oid = self.check(left)?;
                    self.convert(right, UNKNOWN, array_of(literal_type(oid))?)?;
                    return self.check_sign(sign, (left, oid), literal_type(oid));
                }
                oid => element(oid)?,
            },
        };
        self.check_against(left, sign, item)
    }

    fn check_against(&self, left: &Expr, sign: &str, item: Oid) -> Checked<Oid> {
        self.check_sign(sign, (left, self.check(left)?), item)
    }

    /// For a comparison with each of several values of the type `item`.
    fn check_sign(&self, sign: &str, (left, oid): (&Expr, Oid), item: Oid) -> Checked<Oid> {
        let is_fit = match sign {
            "=" | "<>" | "!=" | "<" | "<=" | ">" | ">=" => can_compare(oid, item),
            "~" | "!~" | "~*" | "!~*" => can_compare(oid, TEXT) && can_compare(item, TEXT),
            _ => false,
        };
        if is_fit { self.meet(left, oid, item).and(Ok(BOOL)) } else { Err(no_operator(sign, &[oid, item])) }
    }

    fn check_compared<'q>(&self, left: &Expr, others: impl IntoIterator<Item = &'q Expr>) -> Checked<Oid> {
        let (oid, mut first) = (self.check(left)?, None);
        for other in others {
            let other_oid = self.check(other)?;
            // Quoted text would have to be read in a different way for each.
            if oid == UNKNOWN && *first.get_or_insert(literal_type(other_oid)) != literal_type(other_oid) {
                return Err(Problem::unsupported("a value of no type that meets several").hint("cast it"));
            }
            self.compare((left, oid), (other, other_oid))?;
        }
        Ok(BOOL)
    }

    pub fn compare(&self, (left, left_oid): (&Expr, Oid), (right, right_oid): (&Expr, Oid)) -> Checked<()> {
        if !can_compare(left_oid, right_oid) {
            return Err(no_operator("=", &[left_oid, right_oid]));
        }
        self.meet(left, left_oid, right_oid).and_then(|()| self.meet(right, right_oid, left_oid))
    }

    /// Readies `expr` for a comparison with a value of the type `other`.
    fn meet(&self, expr: &Expr, oid: Oid, other: Oid) -> Checked<()> {
        match kin(other) {
            _ if oid == UNKNOWN => self.convert(expr, oid, literal_type(other)),
            // PostgreSQL would take a negative integer for a large OID, and this conversion refuses it.
            OID | OBJECT if INTEGERS.contains(&oid) => self.convert(expr, oid, OID),
            _ => Ok(()),
        }
    }

    /// The type of a subquery's only column.
    pub fn check_column(&self, query: &Query) -> Checked<Oid> {
        match &self.query(query)?.fields[..] {
            [only] => Ok(only.oid),
            _ => Err(Problem::new("42601", "this subquery must give one column")),
        }
    }

    /// Expressions that must share a type, such as the branches of a CASE.
    pub fn check_alike<'q>(&self, exprs: impl IntoIterator<Item = &'q Expr>) -> Checked<Oid> {
        let exprs = Vec::from_iter(exprs);
        let oids = exprs.iter().map(|expr| self.check(expr)).collect::<Checked<Vec<_>>>()?;
        let to = shared(&oids)?;
        exprs.iter().zip(oids).try_for_each(|(expr, oid)| self.convert(expr, oid, to)).and(Ok(to))
    }

    /// `expr`, which is of the type `oid`, stands where a `wanted` must.
    pub fn expect(&self, expr: &Expr, oid: Oid, wanted: Oid) -> Checked<()> {
        let is_narrower = INTEGERS.iter().skip_while(|&&integer| integer != oid).any(|&integer| integer == wanted);
        match oid {
            UNKNOWN => self.convert(expr, oid, wanted),
            _ if oid == wanted || is_narrower || (is_text(oid) && is_text(wanted)) => Ok(()),
            _ => Err(Problem::new("42804", format!("{} stands where {} must", spell(oid), spell(wanted)))),
        }
    }

    pub fn convert(&self, expr: &Expr, from: Oid, to: Oid) -> Checked<()> {
        if from == to {
            return Ok(());
        }
        self.local.check_zone(from, to)?;
        let Ok(mut conversions) = self.local.notes.fate(expr) else { return Ok(()) };
        conversions.extend((conversions.last() != Some(&to)).then_some(to));
        self.local.notes.note(expr, Ok(conversions));
        // Text that is not of its type is an error even if there are no rows.
        if matches!(expr, Expr::Value(_)) { self.constant(expr).map(drop) } else { Ok(()) }
    }
}

/// The type to which PostgreSQL converts values that must share one.
pub fn shared(oids: &[Oid]) -> Checked<Oid> {
    let mut typed = oids.iter().copied().filter(|&oid| oid != UNKNOWN);
    let Some(first) = typed.next() else { return Ok(TEXT) };
    typed.try_fold(first, |so_far, next| {
        let is_either = |oid: &Oid| [so_far, next].contains(oid);
        let widenings = [&[INT2, INT4, INT8, NUMERIC][..], &[INT2, INT4, INT8, OBJECT, OID], &TIMES];
        match widenings.iter().find(|list| list.contains(&so_far) && list.contains(&next)) {
            _ if is_foreign(next) => Err(Problem::unsupported("a choice among values of this type")),
            _ if so_far == next => Ok(next),
            Some(list) => Ok(list.iter().copied().rfind(is_either).unwrap_or(next)),
            None if is_either(&OID) && [kin(so_far), kin(next)].contains(&OBJECT) => Ok(OID),
            None if [so_far, next] == [VARCHAR, NAME] => Ok(NAME),
            None if is_text(so_far) && is_text(next) && so_far != CHAR && next != CHAR => Ok(so_far),
            None => Err(Problem::new("42804", format!("{} and {} cannot be matched", spell(so_far), spell(next)))),
        }
    })
}

/// Whether values of these types are compared here as PostgreSQL compares them. Decimals are held as text, so are not.
pub fn can_compare(left: Oid, right: Oid) -> bool {
    let are_both = |family: &[Oid]| family.contains(&kin(left)) && family.contains(&kin(right));
    match (left, right) {
        _ if is_foreign(left) || is_foreign(right) => false,
        (UNKNOWN, UNKNOWN) => true,
        (UNKNOWN, oid) | (oid, UNKNOWN) => types::item_of_vector(oid).is_none() && can_compare(oid, oid),
        // The catalogues' few numbers of the type `real` are whole, and nothing else can be of that type.
        _ if are_both(&[INT2, INT4, INT8, FLOAT4]) || are_both(&[INT2, INT4, INT8, OID, OBJECT]) => true,
        _ if is_text(left) && is_text(right) => true,
        _ => left == right && !types::is_decimal(array::element(left).unwrap_or(left)),
    }
}

/// For a value that rows are sorted, grouped or told apart by.
pub fn check_ordered(oid: Oid) -> Checked<()> {
    if can_compare(oid, oid) { Ok(()) } else { Err(no_operator("<", &[oid, oid])) }
}

pub fn can_cast(from: Oid, to: Oid) -> bool {
    let are_both = |family: &[Oid]| family.contains(&kin(from)) && family.contains(&kin(to));
    match (item_of(from), item_of(to)) {
        _ if from == UNKNOWN || (from == to && !is_foreign(from)) => true,
        _ if to == CHAR || from == CHAR => is_text(from) && is_text(to),
        _ if is_text(from) || is_text(to) => true,
        (Some(from), Some(to)) => can_cast(from, to),
        (None, Some(to)) => from == VECTOR && INTEGERS.contains(&to),
        _ if from == FLOAT4 => INTEGERS.contains(&to),
        _ if (to == INT2 && [OID, OBJECT].contains(&kin(from))) || are_both(&[OBJECT]) => false,
        _ => [&[INT2, INT4, INT8, NUMERIC][..], &[INT2, INT4, INT8, OID, OBJECT], &[INT4, BOOL], &TIMES]
            .into_iter()
            .any(are_both),
    }
}

/// The type as which quoted text is read, to be compared with a value of the type `other`.
fn literal_type(other: Oid) -> Oid {
    match kin(other) {
        OBJECT => OID,
        FLOAT4 => INT8,
        UNKNOWN | VARCHAR => TEXT,
        _ => other,
    }
}

pub fn is_text(oid: Oid) -> bool {
    [TEXT, VARCHAR, NAME, CHAR].contains(&oid)
}

pub fn is_foreign(oid: Oid) -> bool {
    [FOREIGN, FOREIGN_ARRAY, PAIR, TREE].contains(&oid)
}

/// [`OBJECT`] for `regclass` and its kin. Any other type stays as it is.
pub fn kin(oid: Oid) -> Oid {
    if OBJECTS.iter().any(|object| object.1 == oid) { OBJECT } else { oid }
}

/// The type that PostgreSQL's catalogues call so.
pub fn named(name: &str) -> Oid {
    match name {
        _ if let Some(item) = name.strip_suffix("[]") => array_of(named(item)).unwrap_or(FOREIGN_ARRAY),
        _ if let Some(object) = OBJECTS.iter().find(|object| object.0 == name) => object.1,
        "int2vector" => VECTOR,
        "oidvector" => OID_VECTOR,
        "pg_node_tree" => TREE,
        _ => types::named(name).unwrap_or(FOREIGN),
    }
}

/// `None` unless it is an array.
pub fn item_of(oid: Oid) -> Option<Oid> {
    match oid {
        _ if let Some(object) = OBJECTS.iter().find(|object| object.2 == oid) => Some(object.1),
        OID_VECTOR => Some(OID),
        FOREIGN_ARRAY => Some(FOREIGN),
        _ => array::element(oid),
    }
}

pub fn element(oid: Oid) -> Checked<Oid> {
    let element = item_of(oid).or((oid == VECTOR).then_some(INT2));
    element.ok_or_else(|| Problem::new("42804", format!("{} stands where an array must", spell(oid))))
}

pub fn array_of(element: Oid) -> Checked<Oid> {
    match types::find(element) {
        Some(known) => Ok(known.array),
        None if let Some(object) = OBJECTS.iter().find(|object| object.1 == element) => Ok(object.2),
        None if element == FOREIGN => Ok(FOREIGN_ARRAY),
        None => Err(Problem::new("54000", "an array here has one dimension, and items of a known type")),
    }
}

fn without_brackets(expr: &Expr) -> &Expr {
    if let Expr::Nested(inner) = expr { without_brackets(inner) } else { expr }
}

/// A number that is written out, with any signs and brackets.
pub fn signed_number(expr: &Expr) -> Option<i64> {
    match expr {
        Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }) => digits.parse().ok(),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => signed_number(expr)?.checked_neg(),
        Expr::Nested(inner) => signed_number(inner),
        _ => None,
    }
}

pub fn misplaced(what: &str) -> Problem {
    Problem::new("42803", format!("{what} cannot be used here"))
}

/// The type that an operator gives, if PostgreSQL has it.
fn lacking_operator(sign: &str, oids: &[Oid]) -> Checked<Oid> {
    let is_typed = oids.iter().any(|&oid| oid != UNKNOWN);
    signatures::result(&signatures::of_operator(sign, oids), oids)
        .filter(|_| is_typed)
        .ok_or_else(|| no_operator(sign, oids))
}

/// An operator that is a word, such as OVERLAPS, is in no list.
fn no_operator(sign: &str, oids: &[Oid]) -> Problem {
    let types = Vec::from_iter(oids.iter().copied().map(spell)).join(" and ");
    if signatures::of_operator(sign, oids).is_empty() && !sign.starts_with(char::is_alphabetic) {
        return Problem::new("42883", format!("there is no operator {sign:.63} for {types}"));
    }
    Problem::unsupported(format!("{sign} for {types}, in a query on no table of the ledger's"))
}

fn spell(oid: Oid) -> &'static str {
    let element = || array::element(oid).and(Some("an array"));
    types::find(oid).map(|known| known.spelling).or_else(element).unwrap_or("unknown")
}

/// The parser has its own idea of which operators bind tighter. Without brackets, they must stand as PostgreSQL's would.
fn check_precedence(expr: &Expr) -> Checked<()> {
    let Some((level, left, right)) = operands(expr) else { return Ok(()) };
    let level_of = |operand: &&Expr| operands(operand).map_or(u8::MAX, |(level, ..)| level);
    // `a = b = c` and `a LIKE b LIKE c` are syntax errors.
    let least = level + u8::from([5, 6].contains(&level));
    if level_of(&left) >= least && right.iter().all(|right| level_of(right) > level) {
        Ok(())
    } else if level == 5 && level_of(&left) == 5 && matches!(left, Expr::BinaryOp { .. }) {
        Err(Problem::new("42601", "one comparison cannot follow another").hint("add brackets"))
    } else {
        Err(Problem::unsupported("these operators side by side").hint("add brackets"))
    }
}

/// How tightly PostgreSQL binds the operator, its operand that may bind as loosely as that, and its others.
fn operands(expr: &Expr) -> Option<(u8, &Expr, Vec<&Expr>)> {
    let level = |operator: &BinaryOperator| match &*operator.to_string() {
        "OR" => 1,
        "AND" => 2,
        "=" | "<>" | "!=" | "<" | "<=" | ">" | ">=" => 5,
        "+" | "-" => 8,
        "*" | "/" | "%" => 9,
        _ => 7,
    };
    let (level, left, right): (_, &Expr, Vec<&Expr>) = match expr {
        Expr::BinaryOp { left, op, right } => (level(op), left, vec![right]),
        Expr::AnyOp { left, compare_op, .. } | Expr::AllOp { left, compare_op, .. } => {
            (level(compare_op), left, vec![])
        }
        Expr::UnaryOp { op: UnaryOperator::Not, expr } => (3, expr, vec![]),
        Expr::IsNull(inner)
        | Expr::IsNotNull(inner)
        | Expr::IsTrue(inner)
        | Expr::IsNotTrue(inner)
        | Expr::IsFalse(inner) => (4, inner, vec![]),
        Expr::In { expr, .. } => (6, expr, vec![]),
        Expr::Between { expr, low, high, .. } => (6, expr, vec![low, high]),
        Expr::Like { expr, pattern, escape_char, .. } | Expr::ILike { expr, pattern, escape_char, .. } => {
            (6, expr, [&**pattern].into_iter().chain(escape_char.as_deref()).collect())
        }
        Expr::Collate { expr, .. } => (10, expr, vec![]),
        Expr::UnaryOp { expr, .. } => (11, expr, vec![]),
        Expr::Cast { kind: CastKind::DoubleColon, expr, .. } => (12, expr, vec![]),
        _ => return None,
    };
    Some((level, left, right))
}
