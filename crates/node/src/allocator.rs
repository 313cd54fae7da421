//! The allocator of the programs: mimalloc, behind a small cache of freed blocks for each thread.
//!
//! mimalloc hands out all the other free blocks of a page before it reuses the one that was just freed. In a server's heap
//! those have long left the processor's caches, so even a short-lived vector waits for memory. This cache returns the block
//! that was freed last. See `journal/2027-01-08-the-fixed-cost-of-a-request.md`.

#![expect(unsafe_code, reason = "an allocator handles raw memory")]

use mimalloc::MiMalloc;
use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
};

const ALIGN_MAX: usize = 16;
const BLOCK_BYTES_MAX: usize = 32 << 10;
const CLASSES: usize = Class::of_size(BLOCK_BYTES_MAX).0 + 1;
/// A thread keeps no further block of a class once it has this many bytes of it. That makes under 0.5 MB in all.
const CLASS_BYTES: usize = 8 << 10;

thread_local! {
    static CACHE: Cache = const { Cache([const { Stack { top: Cell::new(ptr::null_mut()), bytes: Cell::new(0) } }; _]) };
}

pub struct Allocator;

/// Blocks of one size. The sizes are mimalloc's own, so rounding up to them wastes nothing more.
#[derive(Clone, Copy, PartialEq)]
struct Class(usize);

struct Cache([Stack; CLASSES]);

/// Free blocks of one class, which only this stack refers to. Each starts with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    bytes: Cell<usize>,
}

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        let is_cached = layout.align() <= ALIGN_MAX && layout.size() <= BLOCK_BYTES_MAX;
        is_cached.then(|| Self::of_size(layout.size().max(layout.align())))
    }

    /// The sizes are 8, the multiples of 16 up to 128, and then four for each doubling.
    #[inline]
    const fn of_size(size: usize) -> Self {
        Self(match size {
            ..=8 => 0,
            9..=128 => size.div_ceil(16),
            _ => {
                let shift = (size - 1).ilog2() as usize - 2;
                4 * shift + ((size - 1) >> shift) - 15
            }
        })
    }

    #[inline]
    fn layout(self) -> Layout {
        let size = match self.0 {
            0 => 8,
            number @ 1..=8 => 16 * number,
            number => (5 + (number - 1) % 4) << ((number - 1) / 4 + 3),
        };
        // SAFETY: the alignment is 8 or 16, and the size is at most `BLOCK_BYTES_MAX`.
        unsafe { Layout::from_size_align_unchecked(size, size.min(ALIGN_MAX)) }
    }
}

impl Cache {
    #[inline]
    fn pop(&self, class: Class) -> Option<*mut u8> {
        let Stack { top, bytes } = &self.0[class.0];
        let block = Some(top.get()).filter(|block| !block.is_null())?;
        // SAFETY: `push` wrote this address, and nobody has had the block since.
        top.set(unsafe { block.cast::<*mut u8>().read() });
        bytes.set(bytes.get() - class.layout().size());
        Some(block)
    }

    /// Returns whether it has kept the block.
    ///
    /// # Safety
    /// mimalloc must have allocated `block` for the layout of `class`, and the caller must give it up.
    #[inline]
    unsafe fn push(&self, class: Class, block: *mut u8) -> bool {
        let Stack { top, bytes } = &self.0[class.0];
        let has_room = bytes.get() < CLASS_BYTES;
        if has_room {
            // SAFETY: the block is ours now, and every class has the size and the alignment for an address.
            unsafe { block.cast::<*mut u8>().write(top.replace(block)) };
            bytes.set(bytes.get() + class.layout().size());
        }
        has_room
    }
}

impl Drop for Cache {
    fn drop(&mut self) {
        for class in (0..CLASSES).map(Class) {
            while let Some(block) = self.pop(class) {
                // SAFETY: see `push`.
                unsafe { MiMalloc.dealloc(block, class.layout()) };
            }
        }
    }
}

// SAFETY: a layout that has a class is always allocated and freed with the layout of that class, which is at least as large
// and as aligned. Any other goes to mimalloc unchanged. mimalloc lets any thread free a block.
unsafe impl GlobalAlloc for Allocator {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = Class::of(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        let cached = CACHE.try_with(|cache| cache.pop(class)).ok().flatten();
        cached.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.layout()) })
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = Class::of(layout) else { return unsafe { MiMalloc.dealloc(block, layout) } };
        if CACHE.try_with(|cache| unsafe { cache.push(class, block) }) != Ok(true) {
            unsafe { MiMalloc.dealloc(block, class.layout()) };
        }
    }

    #[inline(never)]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if Class::of(layout).is_none() {
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    #[inline(never)]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller vouches that this is a layout.
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        match (Class::of(layout), Class::of(new_layout)) {
            (None, None) => unsafe { MiMalloc.realloc(block, layout, new_size) },
            (old, new) if old == new => block,
            _ => unsafe {
                let moved = self.alloc(new_layout);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, layout.size().min(new_size));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use std::{slice, thread};

    /// A block that is filled with one byte.
    struct Block(*mut u8, Layout, u8);

    unsafe impl Send for Block {}

    impl Block {
        fn check(&self, length: usize) {
            assert!(self.0.addr().is_multiple_of(self.1.align()));
            assert!(unsafe { slice::from_raw_parts(self.0, length) }.iter().all(|&byte| byte == self.2));
        }

        fn fill(self, byte: u8) -> Self {
            unsafe { self.0.write_bytes(byte, self.1.size()) };
            Self(self.0, self.1, byte)
        }
    }

    #[test]
    fn each_size_gets_the_class_that_mimalloc_would_give_it() {
        for size in 1..=BLOCK_BYTES_MAX {
            assert_eq!(Class::of_size(size).layout().size(), mimalloc::good_size(size), "{size}");
        }
    }

    #[test]
    fn the_last_freed_block_is_reused_first_and_few_are_kept() {
        let layout = Layout::new::<[u8; 1000]>();
        let blocks = [(); 20].map(|()| unsafe { Allocator.alloc(layout) });
        blocks.iter().for_each(|&block| unsafe { Allocator.dealloc(block, layout) });
        assert_eq!(unsafe { Allocator.alloc(layout) }, blocks[CLASS_BYTES / 1024 - 1]);
        let most: usize = (0..CLASSES).map(|number| CLASS_BYTES.next_multiple_of(Class(number).layout().size())).sum();
        assert!(most < 512 << 10, "{most}");
    }

    #[test]
    fn blocks_keep_their_bytes_while_they_are_resized_and_pass_between_threads_that_end() {
        let churn = |mut blocks: Vec<Block>, seed: u64| {
            let mut random = StdRng::seed_from_u64(seed);
            for _ in 0..5000 {
                let size_max = 1 << random.random_range(0..17);
                let size = random.random_range(1..=size_max);
                let block = if blocks.is_empty() || random.random_bool(0.4) {
                    let layout = Layout::from_size_align(size, 1 << random.random_range(0..7)).unwrap();
                    let block = Block(unsafe { Allocator.alloc_zeroed(layout) }, layout, 0);
                    block.check(size);
                    block
                } else {
                    let old @ Block(address, layout, byte) = blocks.swap_remove(random.random_range(0..blocks.len()));
                    old.check(layout.size());
                    if random.random_bool(0.6) {
                        unsafe { Allocator.dealloc(address, layout) };
                        continue;
                    }
                    let resized = Layout::from_size_align(size, layout.align()).unwrap();
                    let block = Block(unsafe { Allocator.realloc(address, layout, size) }, resized, byte);
                    block.check(size.min(layout.size()));
                    block
                };
                blocks.push(block.fill(random.random()));
            }
            blocks
        };
        let left = (0..4).fold(Vec::new(), |blocks, seed| thread::spawn(move || churn(blocks, seed)).join().unwrap());
        left.iter().for_each(|block| block.check(block.1.size()));
    }
}
