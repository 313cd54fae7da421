//! The OpenAPI description. Each route brings its own part, so none can be served and not described.
//!
//! Here is what they share. The comments on routes, and on the types that they name, are the description's text.

use axum::{
    body::Bytes,
    http::{StatusCode, header::CONTENT_TYPE},
    response::IntoResponse,
};
use serde_json::{Value, json};
use std::{collections::BTreeMap, sync::LazyLock};
use strum::{EnumMessage, VariantArray};
use utoipa::{
    IntoParams, IntoResponses, OpenApi, ToSchema,
    openapi::{Ref, RefOr, Response},
};

use super::Refused;
use crate::transport::problem::{self, Code, Problem};
pub use crate::transport::routing::BINARY;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Troth",
        description = "What a server or a mirror offers over HTTP. Anyone may call it, from a web page of any origin too.

**Nothing here is to be believed as it comes.** A reply is a proof, which a client must check against the query that it asked. \
So the bodies are bytes, which `docs/protocol.md` in Troth's source defines, and most programs will want one of Troth's clients. \
A request need not name its content type.

Every path also answers `OPTIONS`. An unknown path gets the response `Problem404`, and a wrong method `Problem405`."
    ),
    servers((url = "/", description = "Any of the `servers` in a network's `network.json`")),
    components(schemas(Problem))
)]
struct Frame;

/// Bytes, as docs/protocol.md defines them.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub struct Binary(());

#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
#[expect(dead_code, reason = "`has_flag` reads these")]
pub struct Flags {
    /// Write `?again`, with no value, on a call that this server has had already. A server that is behind serves only these.
    #[param(max_length = 0)]
    again: Option<String>,
    /// Write `?hedge`, with no value, while another call for the same request is under way. A write that already waits in
    /// its member's backlog is then refused with the proof of that.
    #[param(max_length = 0)]
    hedge: Option<String>,
    /// Write `?last-known`, with no value, on a query that takes a certified state of any age. A server that has had no new
    /// header since it started serves only these.
    #[param(max_length = 0, rename = "last-known")]
    last_known: Option<String>,
    /// Write `?unless-late`, with no value, on a copy of a write that has a nonce. It is not held while the newest header is 2 s old.
    #[param(max_length = 0, rename = "unless-late")]
    unless_late: Option<String>,
    /// A nonce in hex. The reply's header `troth-attestation` may then hold a publisher's word that the epoch has not ended.
    #[param(pattern = "^[0-9a-f]{64}$")]
    attest: Option<String>,
}

/// This description
#[utoipa::path(
    get,
    path = "/v1/openapi.json",
    responses((status = OK, description = "OpenAPI 3.1", body = Object), Busy)
)]
pub async fn description() -> impl IntoResponse {
    static TEXT: LazyLock<Bytes> = LazyLock::new(|| text().into());
    ([(CONTENT_TYPE, "application/json")], TEXT.clone())
}

fn text() -> String {
    let mut description = Frame::openapi().merge_from(super::routes().into_openapi());
    let problems = Code::VARIANTS.iter().map(|code| (name(code.status()), RefOr::T(problem(code.status()))));
    description.components.get_or_insert_default().responses.extend(problems);
    description.to_pretty_json().expect("it is plain data") + "\n"
}

/// What any request may be told before it reaches its route.
pub struct Busy;

impl IntoResponses for Busy {
    fn responses() -> BTreeMap<String, RefOr<Response>> {
        problems([Code::Busy])
    }
}

impl IntoResponses for Refused {
    fn responses() -> BTreeMap<String, RefOr<Response>> {
        problems(Code::VARIANTS.iter().copied().filter(|code| !matches!(code, Code::NoSuchPath | Code::WrongMethod)))
    }
}

fn problems(codes: impl IntoIterator<Item = Code>) -> BTreeMap<String, RefOr<Response>> {
    let statuses = codes.into_iter().map(Code::status);
    statuses.map(|status| (status.as_str().into(), Ref::from_response_name(name(status)).into())).collect()
}

fn name(status: StatusCode) -> String {
    format!("Problem{}", status.as_u16())
}

fn problem(status: StatusCode) -> Response {
    let codes = Vec::from_iter(Code::VARIANTS.iter().filter(|code| code.status() == status));
    let meaning = |code: &&Code| {
        let (name, meaning) = (json!(code), code.get_documentation().expect("every code has a comment"));
        format!("- `{}`: {meaning}", name.as_str().expect("a code is a word"))
    };
    let fields = json!({
        "status": { "type": "integer", "enum": [status.as_u16()] },
        "code": { "type": "string", "enum": codes },
    });
    let schema = json!({ "allOf": [Ref::from_schema_name("Problem"), { "type": "object", "properties": fields }] });
    let mut response: Value = json!({
        "description": Vec::from_iter(codes.iter().map(meaning)).join("\n"),
        "content": { problem::MEDIA_TYPE: { "schema": schema } },
    });
    if problem::will_pass(status) {
        let about = "How many seconds to leave this server alone. Another may be asked at once.";
        response["headers"] = json!({ "Retry-After": { "description": about, "schema": { "type": "integer" } } });
    }
    serde_json::from_value(response).expect("it is a response")
}

#[cfg(test)]
mod tests {
    use std::{env, fs};

    const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");

    #[test]
    fn the_committed_description_is_up_to_date() {
        if env::var_os("TROTH_WRITE_OPENAPI").is_some() {
            fs::write(FILE, super::text()).unwrap();
        }
        let mend = "TROTH_WRITE_OPENAPI=1 cargo test -p troth-server --lib openapi";
        assert!(fs::read_to_string(FILE).unwrap() == super::text(), "docs/openapi.json is out of date. Run: {mend}");
    }
}
