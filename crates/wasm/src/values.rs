//! Rust's values as JavaScript's. `js/troth/src/types.ts` has their types.

use js_sys::{Array, Date, Object, Reflect};
use std::{cell::RefCell, fmt::Display};
use troth_client::{Error, Failure, Outcome, Unsent, Warrant};
use troth_model::{Datum, Ending, TransactionId, Type};
use troth_sql::{Heading, Kind};
use wasm_bindgen::prelude::*;

/// The fields of a `TrothError`, or else what JavaScript threw.
pub struct Thrown(JsValue);

#[wasm_bindgen]
extern "C" {
    /// An object of our own, so setting a field cannot throw. This takes one call into JavaScript, and `Reflect` two.
    type Fields;
    #[wasm_bindgen(method, indexing_setter)]
    fn set(this: &Fields, name: &JsValue, value: &JsValue);
}

pub fn object(fields: &[(&'static str, JsValue)]) -> JsValue {
    let object: Fields = Object::new().unchecked_into();
    fields.iter().for_each(|(name, value)| object.set(&interned(name), value));
    object.into()
}

/// Each new string takes a call of the browser's `TextDecoder`, and an answer has about seventy that are constant.
fn interned(text: &'static str) -> JsValue {
    thread_local!(static STRINGS: RefCell<Vec<(&'static str, JsValue)>> = const { RefCell::new(Vec::new()) });
    STRINGS.with_borrow_mut(|strings| match strings.iter().find(|(known, _)| std::ptr::eq(*known, text)) {
        Some((_, string)) => string.clone(),
        None => strings.push_mut((text, text.into())).1.clone(),
    })
}

/// `undefined` if there is none.
pub fn field(object: &JsValue, name: &str) -> JsValue {
    Reflect::get(object, &name.into()).unwrap_or_default()
}

/// Each is NULL, text, or a type's name and a value of it as text.
pub fn parameters(sql: &str, values: Vec<JsValue>) -> Result<Vec<Datum>, Thrown> {
    // The `sql` tag writes `$1` wherever a value stands, and only the parser knows for sure whether that is a parameter.
    if troth_sql::unused_parameter(sql, values.len()).is_some() {
        return Err(invalid("a value stands inside quotes, a comment or a name"));
    }
    let datum = |value: &JsValue| match value.as_string() {
        Some(text) => Some(Datum::Text(text)),
        None if value.is_null() => Some(Datum::Null),
        None => Datum::spelt(&field(value, "0").as_string()?, &field(value, "1").as_string()?),
    };
    values.iter().map(|value| datum(value).ok_or_else(|| invalid("a parameter is out of range"))).collect()
}

pub fn column(Heading { name, kind, .. }: &Heading) -> JsValue {
    let kind = match kind {
        Kind::Of(Type::Integer | Type::Integer32 | Type::Integer16) | Kind::WholeNumeric => "integer",
        Kind::Of(Type::Boolean) => "boolean",
        Kind::Of(Type::Time | Type::TimeWithoutZone | Type::PreciseTime { .. }) => "time",
        Kind::Of(Type::Text { .. } | Type::Enum { .. } | Type::Char { .. }) | Kind::Interval | Kind::Json => "text",
        Kind::Of(Type::Date) | Kind::Date => "date",
        Kind::Of(Type::Uuid) => "uuid",
        Kind::Of(Type::Bytes) => "bytes",
        Kind::Of(Type::Numeric { .. }) | Kind::Numeric | Kind::Float => "decimal",
    };
    object(&[("name", name.into()), ("type", interned(kind))])
}

pub fn date(unix_ms: f64) -> JsValue {
    Date::new(&unix_ms.into()).into()
}

pub fn warrant(warrant: &Warrant) -> JsValue {
    let header = &warrant.header;
    object(&[
        ("asOf", warrant.as_of.0.into()),
        ("height", header.header().height.0.into()),
        ("header", header.hash().to_string().into()),
        ("time", date(header.header().time.0 as f64)),
        ("ageMs", (warrant.age.as_millis() as f64).into()),
        ("ageProven", warrant.age_proven.into()),
        ("signers", header.signers().iter().map(|&server| JsValue::from(server)).collect::<Array>().into()),
        ("wireBytes", (warrant.wire_bytes as f64).into()),
        ("erasures", (warrant.erasures as f64).into()),
        ("server", warrant.server.into()),
        ("failures", failures(&warrant.failures)),
    ])
}

pub fn failures(failures: &[Failure]) -> JsValue {
    let failure = |Failure { server, fault }: &Failure| {
        object(&[
            ("server", (*server).into()),
            ("lied", fault.is_lie().into()),
            ("otherVersion", fault.is_other_version().into()),
            ("reason", fault.to_string().into()),
        ])
    };
    failures.iter().map(failure).collect::<Array>().into()
}

pub fn outcome(id: TransactionId, outcome: Outcome) -> JsValue {
    let mut fields = vec![("id", id.to_string().into())];
    let status = match outcome {
        Outcome::Included { receipt, warrant: proven } => {
            fields.extend([("height", receipt.version.height().0.into()), ("warrant", warrant(&proven))]);
            fields.extend(receipt.proposal.map(|id| ("proposal", id.to_string().into())));
            fields.extend(receipt.ending.reason().into_iter().flat_map(|reason| explained("reason", reason)));
            match receipt.ending {
                Ending::Committed => "committed",
                Ending::Aborted(_) => "aborted",
                Ending::Rejected(_) => "rejected",
            }
        }
        Outcome::Expired(proven) => {
            fields.push(("warrant", warrant(&proven)));
            "expired"
        }
        Outcome::Unknown(error) => {
            fields.push(("error", Thrown::from(error).0));
            "unknown"
        }
    };
    fields.push(("status", status.into()));
    object(&fields)
}

/// The fields that say why a write was turned down. The one for people has this `name`.
fn explained(name: &'static str, reason: &troth_model::Reason) -> Vec<(&'static str, JsValue)> {
    let mut fields = vec![(name, reason.to_string().into()), ("code", reason.code().into())];
    fields.extend(reason.constraint().map(|rule| ("constraint", rule.name.as_str().into())));
    fields
}

/// It stays a function so that deferred.txt can name it.
#[inline(never)]
fn violation(reason: &troth_model::Reason) -> Thrown {
    let mut fields = explained("message", reason);
    fields.push(("kind", "rejected".into()));
    Thrown(object(&fields))
}

pub fn invalid(why: impl Display) -> Thrown {
    Thrown::new("invalid", &why.to_string(), &[], None)
}

impl Thrown {
    fn new(kind: &str, message: &str, failed: &[Failure], evidence: Option<String>) -> Self {
        let (kind, message, failed) = (kind.into(), message.into(), failures(failed));
        Self(object(&[("kind", kind), ("message", message), ("failures", failed), ("evidence", evidence.into())]))
    }
}

impl From<Error> for Thrown {
    fn from(error: Error) -> Self {
        let kind = match &error {
            Error::Timeout(_) | Error::Late(_) => "timeout",
            Error::Stalled(stall) => {
                let mut fields =
                    vec![("height", stall.height.0.into()), ("ageMs", (stall.age.as_millis() as f64).into())];
                if let Some(answer) = &stall.answer {
                    fields.push(("columns", answer.columns.iter().map(column).collect::<Array>().into()));
                    fields.push(("rows", crate::rows::pack(&answer.rows)));
                }
                let thrown = Self::new("timeout", &error.to_string(), &[], None);
                Reflect::set(&thrown.0, &"stalled".into(), &object(&fields)).ok();
                return thrown;
            }
            Error::Busy(_) => "busy",
            Error::Refused(_) => "refused",
            Error::Restarted(_) => "restarted",
            Error::Answer(_) if let Some(reason) = error.violation() => return violation(reason),
            Error::Answer(_) => "invalid",
            Error::UnknownKey { .. } => "unknown-key",
            Error::OverQuota { .. } => "over-quota",
            Error::Home(_) => "storage",
            Error::Fork(fork) => {
                let message =
                    format!("{fork}. This phone accepts nothing more from them. Show its members the evidence");
                return Self::new(
                    "fork",
                    &message,
                    &[],
                    Some(format!("{{\"fork\":\"{}\"}}\n", hex::encode(fork.encode()))),
                );
            }
        };
        Self::new(kind, &error.to_string(), error.failures(), None)
    }
}

impl From<Unsent> for Thrown {
    fn from(unsent: Unsent) -> Self {
        match unsent {
            Unsent::Unanswered(error) => error.into(),
            Unsent::Invalid(_) | Unsent::TooLarge(_) => invalid(unsent),
        }
    }
}

impl From<JsValue> for Thrown {
    fn from(thrown: JsValue) -> Self {
        Self(thrown)
    }
}

impl From<Thrown> for JsValue {
    fn from(Thrown(thrown): Thrown) -> Self {
        thrown
    }
}
