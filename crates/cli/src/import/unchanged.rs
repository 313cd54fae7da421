//! An import reads its file twice: to identify it, and to send it. Both must see the same bytes.

use std::io::{self, Read};

/// Fails at the end of a file that was cut short or rewritten meanwhile, so that its torn last line is not taken for a row.
pub struct Unchanged<R> {
    input: R,
    hasher: blake3::Hasher,
    expected: blake3::Hash,
}

impl<R> Unchanged<R> {
    /// `hasher` must give `expected` once it has been fed all of `input`.
    pub fn new(input: R, hasher: blake3::Hasher, expected: blake3::Hash) -> Self {
        Self { input, hasher, expected }
    }
}

impl<R: Read> Read for Unchanged<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.input.read(buffer)?;
        self.hasher.update(&buffer[..length]);
        if length == 0 && !buffer.is_empty() && self.hasher.finalize() != self.expected {
            return Err(io::Error::other(
                "the file changed during the import; compare it with the rows that were stored",
            ));
        }
        Ok(length)
    }
}
