//! Zstandard frames, with contexts that each thread keeps.

use super::{Care, MALFORMED};
use std::cell::RefCell;
use troth_model::Malformed;
use zstd::zstd_safe::{self, CCtx, DCtx};

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// Fails only for lack of memory.
pub fn compress(bytes: &[u8], care: Care) -> Option<Vec<u8>> {
    let mut frame = Vec::with_capacity(zstd_safe::compress_bound(bytes.len()));
    COMPRESSOR.with_borrow_mut(|context| context.compress(&mut frame, bytes, care.zstd_level)).ok().map(|_| frame)
}

/// Decompresses exactly `length` bytes, into an empty vector.
pub fn decompress(frame: &[u8], length: usize, out: &mut Vec<u8>) -> Result<(), Malformed> {
    out.reserve_exact(length);
    let written = DECOMPRESSOR.with_borrow_mut(|context| context.decompress(out, frame));
    if written == Ok(length) { Ok(()) } else { Err(MALFORMED) }
}
