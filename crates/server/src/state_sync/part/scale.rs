//! Numbers for the values of a key column, so that a table can be cut into ranges whatever the type of its key.

use troth_model::Value;

/// A value is at least `value_at(n)` exactly if its position is at least `n`.
pub enum Scale {
    Integers,
    /// A text or a byte string is placed by the eight bytes after the prefix that all the keys share.
    Bytes {
        prefix: Vec<u8>,
    },
}

impl Scale {
    pub fn between(least: &Value, greatest: &Value) -> Self {
        let (Value::Bytes(least), Value::Bytes(greatest)) = (least, greatest) else { return Self::Integers };
        let shared = least.iter().zip(greatest).take_while(|(one, other)| one == other);
        Self::Bytes { prefix: shared.map(|(&byte, _)| byte).collect() }
    }

    pub fn position_of(&self, value: &Value) -> Option<i64> {
        match (self, value) {
            (Self::Integers, Value::Int(n)) => Some(*n),
            (Self::Bytes { prefix }, Value::Bytes(bytes)) => {
                let mut next = [0; 8];
                next.iter_mut().zip(bytes.strip_prefix(prefix.as_slice())?).for_each(|(place, &byte)| *place = byte);
                Some(i64::from_be_bytes(next) ^ i64::MIN)
            }
            _ => None,
        }
    }

    pub fn value_at(&self, position: i64) -> Value {
        let Self::Bytes { prefix } = self else { return Value::Int(position) };
        let next = (position ^ i64::MIN).to_be_bytes();
        // A key that ends early sorts before the same key with zeros after it.
        let length = next.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        Value::Bytes([prefix, &next[..length]].concat())
    }
}

#[test]
fn positions_keep_the_order_of_texts() {
    let keys = ["user-", "user-\0", "user-1", "user-10", "user-1000000007", "user-1000000008", "user-2", "user-é"];
    let keys = keys.map(Value::from);
    let scale = Scale::between(&keys[0], &keys[7]);
    let positions = keys.each_ref().map(|key| scale.position_of(key).unwrap());
    for edge in positions.into_iter().flat_map(|position| [position, position + 1]) {
        for (key, position) in keys.iter().zip(positions) {
            assert_eq!(key.cell() >= scale.value_at(edge).cell(), position >= edge, "{key:?} against {edge}");
        }
    }
}
