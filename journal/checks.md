---
area: testing
summary: What `./check` enforces, and how
---

# One command checks everything

**Decision.** `./check` is a short shell script, and CI runs nothing else. It must work on a machine with no Rust, which
rules out writing it in Rust.

- **Keeping the core pure.** The wasm build is not enough: `Instant::now` and `std::fs` compile for wasm, and fail only
  when they run. So clippy refuses them, by [its own rules](../scripts/core-rules/clippy.toml). A `clippy.toml` in each
  crate would also bind the tests and the client's transports, so the rules are applied in a separate pass over the four
  libraries. They list the likely mistakes, not every way to do I/O, and do not look inside dependencies.
- **Wasm.** Where rustup cannot add the wasm32 target, [scripts/wasm-cargo](../scripts/wasm-cargo) unpacks Debian's
  compiler and builds the standard library from source. From an empty cache that took 47 s (4 CPU-minutes) and kept
  501 MB. It uses an unstable cargo flag, and was tried only with Debian's rustc 1.96 under cargo 1.95.
- **Tests.** `cargo test` can neither end a hung test nor tell a test of 12 servers from a small one. Nextest does both,
  so it is used where it is installed. We do not make a newcomer compile it: without it, tests run one at a time, with a
  time limit for each file.
