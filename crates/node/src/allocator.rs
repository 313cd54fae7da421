//! The server's allocator: mimalloc, with a prefetch of the memory that it will hand out next.
//!
//! A block makes tens of thousands of nodes in memory that was freed long ago. mimalloc keeps free memory in linked lists, so
//! each of those allocations would wait for a link that is in no cache. See `journal/2027-01-10-blocks-wait-for-memory.md`.

use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout};

pub struct Allocator;

// SAFETY: every call goes to mimalloc with its arguments unchanged, and returns what mimalloc has returned.
#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let block = unsafe { MiMalloc.alloc(layout) };
        // A fresh block still starts with its link. If a later mimalloc stores anything else there, only the gain is lost.
        // SAFETY: the word that is read lies in the block, which nobody else has yet. Its value never reaches Rust, so it need
        // not be initialised. A prefetch changes no memory and cannot fault, whatever its address.
        #[cfg(target_arch = "x86_64")]
        if layout.size() >= size_of::<usize>() && !block.is_null() {
            unsafe {
                std::arch::asm!(
                    "mov {link}, [{link}]",
                    "prefetcht0 [{link}]",
                    "prefetcht0 [{link} + 64]",
                    "prefetcht0 [{link} + 128]",
                    link = inout(reg) block => _,
                    options(nostack, readonly, preserves_flags),
                );
            }
        }
        block
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { MiMalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        unsafe { MiMalloc.realloc(block, layout, new_size) }
    }
}
