//! How the evaluator's operands hold these values. All but integers and NULL are bytes that sort as the values do.

use super::value::Value;
use bytes::Buf;
use troth_model::Datum;
use troth_sql::{Formula, Operand};

/// The first byte of each kind of value. Texts and lists end in a zero, which no text holds.
const END: u8 = 0;
const BOOL: u8 = 1;
const INT: u8 = 2;
const TEXT: u8 = 3;
const OBJECT: u8 = 4;
const ARRAY: u8 = 5;
const VECTOR: u8 = 6;
const NULL: u8 = 7;

impl Value {
    pub fn operand(&self) -> Operand {
        match self {
            Self::Null => Operand::Null,
            Self::Int(n) => (*n).into(),
            _ => Operand::Bytes(self.encoded()),
        }
    }

    pub fn constant(&self) -> Formula {
        Formula::Constant(self.operand())
    }

    pub fn of_operand(operand: &Operand) -> Self {
        match operand {
            Operand::Int(n) => Self::of_datum(&Datum::Integer(*n)),
            Operand::Bytes(bytes) => read(&mut &bytes[..]),
            _ => Self::Null,
        }
    }

    /// A sum may pass 64 bits, and is then held as the text of a NUMERIC.
    pub fn of_datum(datum: &Datum) -> Self {
        match datum {
            Datum::Integer(n) => i64::try_from(*n).map_or_else(|_| n.to_string().into(), Self::Int),
            Datum::Bytes(bytes) => read(&mut &bytes[..]),
            _ => Self::Null,
        }
    }

    pub fn encoded(&self) -> Vec<u8> {
        let int = |n: &i64| (n ^ i64::MIN).to_be_bytes();
        match self {
            Self::Bool(truth) => vec![BOOL, (*truth).into()],
            Self::Int(n) => [&[INT][..], &int(n)].concat(),
            Self::Text(text) => [&[TEXT], text.as_bytes(), &[END]].concat(),
            Self::Object(n, name) => [&[OBJECT][..], &int(n), name.as_bytes(), &[END]].concat(),
            Self::Array(items, first) => {
                [ARRAY].into_iter().chain(items.iter().flat_map(Self::encoded)).chain([END]).chain(int(first)).collect()
            }
            Self::Vector(items) => {
                [VECTOR].into_iter().chain(items.iter().flat_map(|&n| Self::Int(n).encoded())).chain([END]).collect()
            }
            Self::Null => vec![NULL],
        }
    }
}

/// Values that were [encoded](Value::encoded) one after another.
pub fn read_list(bytes: &mut &[u8]) -> Vec<Value> {
    let mut items = Vec::new();
    while bytes.first().is_some_and(|&kind| kind != END) {
        items.push(read(bytes));
    }
    bytes.split_off_first();
    items
}

fn read(bytes: &mut &[u8]) -> Value {
    let int = |bytes: &mut &[u8]| bytes.get_i64() ^ i64::MIN;
    let text = |bytes: &mut &[u8]| {
        let (text, rest) = bytes.split_at(bytes.iter().take_while(|&&byte| byte != END).count());
        *bytes = &rest[1..];
        String::from_utf8_lossy(text).into_owned()
    };
    match bytes.get_u8() {
        BOOL => Value::Bool(bytes.get_u8() == 1),
        INT => Value::Int(int(bytes)),
        TEXT => Value::Text(text(bytes)),
        OBJECT => Value::Object(int(bytes), text(bytes)),
        ARRAY => Value::Array(read_list(bytes), int(bytes)),
        VECTOR => Value::Vector(read_list(bytes).iter().filter_map(|item| item.int().ok()?).collect()),
        _ => Value::Null,
    }
}
