//! Asking the processor for memory before it is needed.
//!
//! A block touches thousands of nodes and tails that are in no cache. Asked for early, they arrive side by side.

const CACHE_LINE_BYTES: usize = 64;

#[inline]
pub fn bytes(bytes: &[u8]) {
    range(bytes.as_ptr(), bytes.len());
}

#[inline]
pub fn items<T>(items: &[T]) {
    range(items.as_ptr().cast(), size_of_val(items));
}

/// For bytes that will be read in order, and may be many. The processor's own prefetcher takes over after the start.
#[inline]
pub fn start_of(bytes: &[u8]) {
    const BYTES_MAX: usize = 4096;
    range(bytes.as_ptr(), bytes.len().min(BYTES_MAX));
}

/// The counts of an `Arc`, which lie just before its value.
#[inline]
pub fn counts<T: ?Sized>(shared: &std::sync::Arc<T>) {
    cache_line(std::sync::Arc::as_ptr(shared).cast::<u8>().wrapping_sub(2 * size_of::<usize>()));
}

/// A prefetch reads nothing and cannot fault, so the range need not be valid.
#[inline]
pub fn range(start: *const u8, length: usize) {
    for line in 0..=length / CACHE_LINE_BYTES {
        cache_line(start.wrapping_add(line * CACHE_LINE_BYTES));
    }
}

/// It asks for the first-level cache. With the hint for the second, an AMD EPYC still made a reader wait for many of the lines,
/// and a row took a tenth longer. See `journal/2027-01-10-blocks-wait-for-memory.md`.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn cache_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    fearless_simd::kernel!(
        #[inline(always)]
        fn prefetch(_token: Sse2, address: *const u8) {
            _mm_prefetch::<_MM_HINT_T0>(address.cast());
        }
    );
    if let Some(token) = fearless_simd::Level::baseline().as_sse2() {
        prefetch(token, address);
    }
}

/// Stable Rust has no safe prefetch for other processors.
#[cfg(not(target_arch = "x86_64"))]
fn cache_line(_: *const u8) {}
