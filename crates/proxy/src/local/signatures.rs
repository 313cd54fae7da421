//! Whether PostgreSQL has a function or an operator that takes arguments of given types, whether or not the interpreter does.

use super::{
    check::{self, OBJECT},
    tables::layouts,
};
use crate::types::{self, DATE, FLOAT4, INT2, INT4, INT8, NUMERIC, OID, Oid, TEXT, TIMESTAMP, UNKNOWN, VARCHAR};
use std::{collections::HashMap, sync::LazyLock};

/// About what it costs to look through the signatures of one name.
pub const STEPS: usize = 32;

/// PostgreSQL's grammar has a few functions that its catalogue lacks.
const GRAMMAR: &str = "nullif (any,any)\ngreatest (anycompatible*)anycompatible\nleast (anycompatible*)anycompatible\n\
    current_catalog ()\ncurrent_role ()\nuser ()\ncurrent_timestamp ()";

static BY_NAME: LazyLock<HashMap<&str, Vec<Signature>>> = LazyLock::new(|| {
    let read = |written: &&'static str| {
        let (parameters, result) = written[1..].split_once(')').expect("a signature has brackets");
        Signature { parameters: parameters.split_terminator(',').collect(), result }
    };
    let all = [include_str!("signatures.txt"), GRAMMAR].into_iter().flat_map(layouts);
    all.map(|layout| (layout[0], layout[1..].iter().map(read).collect())).collect()
});

/// The types are as `signatures.txt` writes them.
pub struct Signature {
    parameters: Vec<&'static str>,
    result: &'static str,
}

/// Those that could take these arguments. If there are none, PostgreSQL would reject the call.
pub fn of_function(name: &str, arguments: &[Oid]) -> Vec<&'static Signature> {
    BY_NAME.get(name).into_iter().flatten().filter(|signature| signature.takes(arguments)).collect()
}

/// Whether PostgreSQL may take the call for a cast, as it does `text(1)`.
pub fn is_cast(name: &str, arguments: &[Oid]) -> bool {
    let to = types::named(name);
    let is_type = to.is_some() || BY_NAME.get(name).into_iter().flatten().any(|signature| signature.result == name);
    let converts =
        |&from: &Oid| (check::is_text(from) && from != check::CHAR) || to.is_some_and(|to| check::can_cast(from, to));
    is_type && BY_NAME.contains_key(name) && matches!(arguments, [only] if converts(only))
}

pub fn of_operator(sign: &str, operands: &[Oid]) -> Vec<&'static Signature> {
    of_function(&format!(":{}", if sign == "!=" { "<>" } else { sign }), operands)
}

/// The type that a call gives. Of the signatures that fit, PostgreSQL takes the one with the most exact matches, then with the
/// most conversions to a preferred type, and then that which takes quoted text for text. `None` if that leaves several, or if
/// the function gives rows.
pub fn result(fitting: &[&Signature], arguments: &[Oid]) -> Option<Oid> {
    let score = |signature: &Signature| {
        let mut score = [0; 3];
        for (place, &oid) in arguments.iter().enumerate() {
            match signature.parameter(place) {
                wanted if oid == UNKNOWN => score[2] += usize::from(wanted == "text"),
                wanted if check::named(wanted) == oid => score[0] += 1,
                // It is in a category of its own, which has no preferred type.
                _ if oid == check::CHAR => {}
                wanted => score[1] += usize::from(["text", "float8", "oid", "timestamptz"].contains(&wanted)),
            }
        }
        score
    };
    let best = fitting.iter().map(|signature| score(signature)).max()?;
    let [chosen] = Vec::from_iter(fitting.iter().filter(|signature| score(signature) == best))[..] else { return None };
    let alike = chosen.polymorphic_types(arguments)?;
    if alike.is_empty()
        && chosen
            .parameters
            .iter()
            .any(|parameter| parameter.trim_end_matches(['*', '?']).len() > 3 && parameter.starts_with("any"))
    {
        return None;
    }
    match chosen.result {
        "" => None,
        "anyarray" | "anycompatiblearray" => check::shared(&alike).and_then(check::array_of).ok(),
        "anyelement" | "anycompatible" => check::shared(&alike).ok(),
        name => Some(check::named(name)),
    }
}

impl Signature {
    /// The type of the argument at `place`. The last one may be repeated.
    pub fn parameter(&self, place: usize) -> &'static str {
        self.parameters.get(place).or(self.parameters.last()).map_or("", |last| last.trim_end_matches(['*', '?']))
    }

    fn takes(&self, arguments: &[Oid]) -> bool {
        let least = self.parameters.iter().filter(|parameter| !parameter.ends_with('?')).count();
        let repeats = self.parameters.last().is_some_and(|last| last.contains('*'));
        if arguments.len() < least || arguments.len() > self.parameters.len() && !repeats {
            return false;
        }
        let arrays =
            arguments.iter().enumerate().filter(|&(place, &oid)| self.parameter(place) == "anyarray" && oid != UNKNOWN);
        if Vec::from_iter(arrays).windows(2).any(|pair| pair[0].1 != pair[1].1) {
            return false;
        }
        self.polymorphic_types(arguments).is_some_and(|alike| {
            let may_differ = self.parameters.iter().any(|parameter| parameter.starts_with("anycompatible"));
            check::shared(&alike).is_ok() && (may_differ || alike.windows(2).all(|pair| pair[0] == pair[1]))
        })
    }

    /// The polymorphic parameters of one signature all stand for one type, or for arrays of it. These are the types that the
    /// arguments ask for, or `None` if one does not fit.
    fn polymorphic_types(&self, arguments: &[Oid]) -> Option<Vec<Oid>> {
        let mut alike = Vec::new();
        let fit = arguments.iter().enumerate().all(|(place, &oid)| match self.parameter(place) {
            _ if oid == UNKNOWN => true,
            "any" => true,
            wanted if oid == check::TREE => wanted == "pg_node_tree",
            _ if oid == check::FOREIGN => false,
            "anyarray" | "anycompatiblearray" => check::element(oid).map(|element| alike.push(element)).is_ok(),
            "anynonarray" | "anycompatiblenonarray" if check::element(oid).is_ok() => false,
            "anyelement" | "anycompatible" | "anynonarray" | "anycompatiblenonarray" => {
                alike.push(oid);
                true
            }
            wanted => converts(oid, wanted),
        });
        fit.then_some(alike)
    }
}

/// Whether PostgreSQL converts a value to the type `wanted` without being told to.
fn converts(oid: Oid, wanted: &str) -> bool {
    if let Some((element, wanted)) = check::element(oid).ok().zip(wanted.strip_suffix("[]")) {
        return converts(element, wanted);
    }
    let is_oid = wanted == "oid" || wanted.starts_with("reg");
    let others = match check::kin(oid) {
        INT2 | INT4 | INT8 | OID if is_oid => return true,
        OBJECT => "oid",
        INT2 => "int4 int8 float4 float8 numeric",
        INT4 => "int8 float4 float8 numeric",
        INT8 | NUMERIC => "float4 float8 numeric",
        FLOAT4 => "float8",
        DATE | TIMESTAMP => "timestamp timestamptz",
        TEXT | VARCHAR => "text varchar bpchar name regclass",
        _ if check::is_text(oid) => "text",
        _ => "",
    };
    (check::named(wanted) == oid && !check::is_foreign(oid)) || others.split(' ').any(|other| other == wanted)
}
