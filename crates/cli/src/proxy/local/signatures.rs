//! Whether PostgreSQL has a function or an operator that takes arguments of given types, whether or not the interpreter does.

use super::{
    check::{self, ANY, OBJECT, VECTOR},
    tables::layouts,
};
use crate::proxy::types::{
    self, BOOL, DATE, FLOAT4, INT2, INT4, INT8, NUMERIC, OID, Oid, TEXT, TIMESTAMP, UNKNOWN, array,
};
use std::{collections::HashMap, sync::LazyLock};

/// About what it costs to look through the signatures of one name.
pub const STEPS: usize = 32;

/// PostgreSQL's grammar has a few functions that its catalogue lacks.
const GRAMMAR: &str = "nullif (any,any)\ngreatest (anycompatible*)\nleast (anycompatible*)\nrow (any*?)\n\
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

pub fn is_function(name: &str) -> bool {
    BY_NAME.contains_key(name)
}

/// Those that could take these arguments. If there are none, PostgreSQL would reject the call.
pub fn of_function(name: &str, arguments: &[Oid]) -> Vec<&'static Signature> {
    BY_NAME.get(name).into_iter().flatten().filter(|signature| signature.takes(arguments)).collect()
}

/// Whether PostgreSQL may take the call for a cast, as it does `text(1)`.
pub fn is_cast(name: &str, arguments: &[Oid]) -> bool {
    let to = if name == "regclass" { Some(OBJECT) } else { types::named(name) };
    let is_type = to.is_some() || BY_NAME.get(name).into_iter().flatten().any(|signature| signature.result == name);
    let converts =
        |&from: &Oid| check::is_text(from) || name == "bpchar" || to.is_some_and(|to| check::can_cast(from, to));
    is_type && is_function(name) && matches!(arguments, [only] if converts(only))
}

pub fn of_operator(sign: &str, operands: &[Oid]) -> Vec<&'static Signature> {
    of_function(&format!(":{}", if sign == "!=" { "<>" } else { sign }), operands)
}

/// The type that all of `signatures` give, if the interpreter can check the uses of that type.
pub fn result(signatures: &[&Signature]) -> Oid {
    let first = signatures.first().filter(|first| signatures.iter().all(|other| other.result == first.result));
    let known = first.and_then(|first| types::named(first.result));
    known.filter(|oid| [BOOL, INT2, INT4, INT8, OID, TEXT, array::of(TEXT)].contains(oid)).unwrap_or(ANY)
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
        // The polymorphic parameters of one signature all stand for one type, or for arrays of it.
        let mut alike = Vec::new();
        let fit = arguments.iter().enumerate().all(|(place, &oid)| match self.parameter(place) {
            _ if [ANY, UNKNOWN].contains(&oid) => true,
            "any" => true,
            "anyarray" | "anycompatiblearray" => check::element(oid).map(|element| alike.push(element)).is_ok(),
            "anynonarray" | "anycompatiblenonarray" if check::element(oid).is_ok() => false,
            "anyelement" | "anycompatible" | "anynonarray" | "anycompatiblenonarray" => {
                alike.push(oid);
                true
            }
            wanted => converts(oid, wanted),
        });
        fit && check::shared(&alike).is_ok()
    }
}

/// Whether PostgreSQL converts a value to the type `wanted` without being told to.
fn converts(oid: Oid, wanted: &str) -> bool {
    if let Some((element, wanted)) = check::element(oid).ok().zip(wanted.strip_suffix("[]")) {
        return converts(element, wanted) || (oid, wanted) == (array::of(TEXT), "aclitem");
    }
    let is_oid = wanted == "oid" || wanted.starts_with("reg");
    let others = match oid {
        INT2 | INT4 | INT8 | OID | OBJECT if is_oid => return true,
        INT2 => "int4 int8 float4 float8 numeric",
        INT4 => "int8 float4 float8 numeric",
        INT8 | NUMERIC | FLOAT4 => "float4 float8 numeric",
        DATE | TIMESTAMP => "timestamp timestamptz",
        VECTOR => "int2vector oidvector",
        // The catalogues' columns of most of these types are text here.
        _ if check::is_text(oid) => "text varchar bpchar name char regclass pg_node_tree aclitem",
        _ => "",
    };
    types::named(wanted) == Some(oid) || others.split(' ').any(|other| other == wanted)
}
