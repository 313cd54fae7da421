//! Reading and writing bytes. Rows, summaries and proofs use the varints here; all else is Borsh.

use borsh::{BorshDeserialize, BorshSerialize};
use std::io;

/// Conditions and expressions nest no deeper, so that nobody can exhaust a stack with one.
pub const NESTING_MAX: usize = 64;

/// Bytes that are not what they should be. It says what they were meant to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct Malformed(pub &'static str);

pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    put(&mut bytes, value);
    bytes
}

pub fn put(out: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(out).expect("writing to memory cannot fail");
}

#[inline(always)]
pub fn put_varint(out: &mut Vec<u8>, mut n: u64) {
    while n >= 0x80 {
        out.push(n as u8 | 0x80);
        n >>= 7;
    }
    out.push(n as u8);
}

#[inline(always)]
pub fn put_wide(out: &mut Vec<u8>, mut n: u128) {
    while n > u64::MAX.into() {
        out.push(n as u8 | 0x80);
        n >>= 7;
    }
    put_varint(out, n as u64);
}

#[inline(always)]
pub fn put_signed(out: &mut Vec<u8>, n: i64) {
    put_varint(out, to_zigzag(n));
}

/// Zigzag coding keeps small negative numbers short.
#[inline(always)]
pub fn to_zigzag(n: i64) -> u64 {
    ((n << 1) ^ (n >> 63)) as u64
}

#[inline(always)]
pub fn from_zigzag(n: u64) -> i64 {
    (n >> 1) as i64 ^ -((n & 1) as i64)
}

#[inline(always)]
pub fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put_varint(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

/// The bytes not yet read. It never allocates for a length that it was merely told.
#[derive(Clone, Copy, Debug)]
pub struct Reader<'a>(pub &'a [u8]);

const CUT_SHORT: Malformed = Malformed("data: it ends too soon");
const BAD_NUMBER: Malformed = Malformed("number");

impl<'a> Reader<'a> {
    #[inline(always)]
    pub fn take(&mut self, count: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..count).ok_or(CUT_SHORT)
    }

    #[inline(always)]
    pub fn byte(&mut self) -> Result<u8, Malformed> {
        self.0.split_off_first().copied().ok_or(CUT_SHORT)
    }

    #[inline(always)]
    pub fn varint(&mut self) -> Result<u64, Malformed> {
        let mut n = 0;
        for shift in (0..63).step_by(7) {
            let byte = self.byte()?;
            n |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(n);
            }
        }
        if self.byte()? == 1 { Ok(n | 1 << 63) } else { Err(BAD_NUMBER) }
    }

    #[inline(always)]
    pub fn wide(&mut self) -> Result<u128, Malformed> {
        let mut n = 0;
        for shift in (0..126).step_by(7) {
            let byte = self.byte()?;
            n |= u128::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(n);
            }
        }
        match self.byte()? {
            top @ 1..=3 => Ok(n | u128::from(top) << 126),
            _ => Err(BAD_NUMBER),
        }
    }

    #[inline(always)]
    pub fn signed(&mut self) -> Result<i64, Malformed> {
        Ok(from_zigzag(self.varint()?))
    }

    #[inline(always)]
    pub fn bytes(&mut self) -> Result<&'a [u8], Malformed> {
        let count = self.varint()?;
        self.take(count.try_into().map_err(|_| CUT_SHORT)?)
    }

    pub fn get<T: BorshDeserialize>(&mut self, what: &'static str) -> Result<T, Malformed> {
        T::deserialize(&mut self.0).map_err(|_| Malformed(what))
    }

    /// Runs `read`, and returns the bytes that it consumed beside its result.
    #[inline(always)]
    pub fn spanned<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T, Malformed>,
    ) -> Result<(T, &'a [u8]), Malformed> {
        let before = self.0;
        let value = read(self)?;
        Ok((value, &before[..before.len() - self.0.len()]))
    }

    pub fn finish(self) -> Result<(), Malformed> {
        if self.0.is_empty() { Ok(()) } else { Err(Malformed("data: bytes follow its end")) }
    }
}

/// Decodes all of `bytes`, unless there are more than `bytes_max`.
pub fn decode<T: BorshDeserialize>(bytes: &[u8], bytes_max: usize, what: &'static str) -> Result<T, Malformed> {
    if bytes.len() > bytes_max {
        return Err(Malformed("message: it is too long"));
    }
    borsh::from_slice(bytes).map_err(|_| Malformed(what))
}

/// For a Borsh field that is nearly always small.
pub(crate) fn write_varint(n: &u64, writer: &mut impl io::Write) -> io::Result<()> {
    let mut bytes = Vec::new();
    put_varint(&mut bytes, *n);
    writer.write_all(&bytes)
}

/// Refuses all but the shortest encoding.
pub(crate) fn read_varint(reader: &mut impl io::Read) -> io::Result<u64> {
    let mut bytes = vec![u8::deserialize_reader(reader)?];
    while bytes.len() < 10 && bytes[bytes.len() - 1] >= 0x80 {
        bytes.push(u8::deserialize_reader(reader)?);
    }
    let is_shortest = !matches!(bytes[..], [_, .., 0]);
    Reader(&bytes).varint().ok().filter(|_| is_shortest).ok_or_else(invalid)
}

/// For a Borsh field that is a list of a few items: its length is a varint.
pub(crate) fn write_short_list<T: BorshSerialize>(items: &[T], writer: &mut impl io::Write) -> io::Result<()> {
    write_varint(&(items.len() as u64), writer)?;
    items.iter().try_for_each(|item| item.serialize(writer))
}

pub(crate) fn read_short_list<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Vec<T>> {
    (0..read_varint(reader)?).map(|_| T::deserialize_reader(reader)).collect()
}

/// One level further into a nested Borsh value.
pub(crate) fn deeper(depth: usize) -> io::Result<usize> {
    if depth < NESTING_MAX { Ok(depth + 1) } else { Err(invalid()) }
}

pub(crate) fn invalid() -> io::Error {
    io::ErrorKind::InvalidData.into()
}
