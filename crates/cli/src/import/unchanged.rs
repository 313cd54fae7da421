//! An import reads its file twice: to identify it, and to send it. Both must see the same bytes.

use std::io::{self, Cursor, Read, Seek};

const CHUNK_BYTES: u64 = 256 << 10;

/// Gives out a chunk of the file only once it has proven to be as it was. So no row that is torn, or is of another version
/// of the file, is stored and counted as progress.
pub struct Unchanged<R> {
    input: R,
    /// Of the chunks that are still to come.
    hashes: std::vec::IntoIter<blake3::Hash>,
    chunk: Cursor<Vec<u8>>,
}

impl<R: Read + Seek> Unchanged<R> {
    /// Reads the file for the first time, and feeds all of it to `identity`.
    pub fn new(mut input: R, identity: &mut blake3::Hasher) -> io::Result<Self> {
        let (mut hashes, mut chunk) = (Vec::new(), Vec::new());
        while read_chunk(&mut input, &mut chunk)? > 0 {
            identity.update(&chunk);
            hashes.push(blake3::hash(&chunk));
        }
        input.rewind()?;
        Ok(Self { input, hashes: hashes.into_iter(), chunk: Cursor::new(chunk) })
    }
}

impl<R: Read> Read for Unchanged<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.chunk.position() == self.chunk.get_ref().len() as u64 {
            let mut chunk = Vec::new();
            let hash = (read_chunk(&mut self.input, &mut chunk)? > 0).then(|| blake3::hash(&chunk));
            if hash != self.hashes.next() {
                return Err(io::Error::other(
                    "the file changed during the import; put it back as it was and run this again, \
                    or put that line and all later ones in a new file",
                ));
            }
            self.chunk = Cursor::new(chunk);
        }
        self.chunk.read(buffer)
    }
}

fn read_chunk(input: &mut impl Read, chunk: &mut Vec<u8>) -> io::Result<usize> {
    chunk.clear();
    input.take(CHUNK_BYTES).read_to_end(chunk)
}
