//! The wasm build, held to the verdicts of the native one. It has a 32-bit `usize`, a small stack, and panics that trap.
//!
//! If `TROTH_TWIN` is set, each case that a test gives to a [`Verifier`], to [`crate::TestChain::select`] or to
//! [`crate::TestClient::select`] also goes to the module, which Node runs. The test panics unless both make the same of it,
//! down to the words of a refusal. So no forgery is written twice, and a new one is tried on wasm without more ado.
//!
//! ```text
//! scripts/build-wasm && TROTH_TWIN=1 cargo test -p troth-testkit --test forgeries
//! ```

mod node;
mod phone;
mod verifier;

pub use phone::{WasmClient, assert_selects, ending};
pub use verifier::{Verifier, show};

use serde_json::Value as Json;
use std::fmt::Display;

#[track_caller]
pub fn assert_agrees(native: &Json, wasm: &Json, case: impl Display) {
    if native != wasm {
        let [native, wasm, case] = [native.to_string(), wasm.to_string(), case.to_string()];
        panic!("the wasm build differs\nnative: {native:.2000}\n  wasm: {wasm:.2000}\n  case: {case:.20000}");
    }
}
