//! Sending a segment's [packed image](crate::columnar) as it is stored, which spares the sender decoding it and halves the bytes.
//!
//! The receiver turns each image into the rows and branches that it stands for, and only then reads the proof. So an image proves
//! nothing by itself, and the seals in it are ignored. Only rules 4 pack images, so no release that cannot read one is sent one.

use super::{BYTES_PER_LEAF, PACKED_BASE, PACKED_SEGMENT, RangeProof, put};
use crate::{
    StoreError,
    columnar::Columnar,
    segment::{Segment, Tail},
    storage::Access,
    walk::{PostOrder, visit_run},
};
use std::borrow::Cow;
use troth_model::{
    Malformed,
    wire::{self, Reader},
};

const MALFORMED: Malformed = Malformed("range of segments: an image is unfit");
/// A shorter image would save little, and this bounds how many a proof can have.
const IMAGE_BYTES_MIN: usize = 2 << 10;
const IMAGE_BYTES_MAX: usize = 512 << 10;
/// The memory that decoding an image may take, for each byte that it unpacks to. That figure differs a little between builds, so
/// a receiver allows more than a sender does.
const SENT_MEMORY_PER_BYTE: usize = 4;
const RECEIVED_MEMORY_PER_BYTE: usize = 2 * SENT_MEMORY_PER_BYTE;

/// Appends a segment's nodes to `out`, if its image can stand for its base. It then returns what they count as.
pub fn write(access: Access, segment: &Segment, out: &mut Vec<u8>) -> Result<Option<usize>, StoreError> {
    let contents = segment.contents();
    let location = contents.image.as_ref().and_then(|image| image.location());
    let Some(location) = location.filter(|location| location.is_packed() && contents.patch.is_none()) else {
        return Ok(None);
    };
    let bytes = access.storage.file.read(location)?;
    let Ok((image, mut counted_bytes)) = open(&bytes, SENT_MEMORY_PER_BYTE) else { return Ok(None) };
    let is_whole = matches!(contents.tail, Tail::Parked | Tail::Clean(_));
    let tail = if is_whole { None } else { contents.with_spilled_tail(access)?.tail.resident().cloned() };
    let tail = tail.as_ref().map(|tail| tail.read()).transpose()?.unwrap_or_default().1;
    // A row that has left the image's tail may have been erased, and must not reach anybody.
    if !is_whole
        && let Some((_, old)) = image.tail_rows()?
        && !old.items().iter().all(|old| tail.iter().any(|item| item.row == old.row))
    {
        return Ok(None);
    }

    out.push(if is_whole { PACKED_SEGMENT } else { PACKED_BASE });
    wire::put_bytes(out, &bytes);
    if !tail.is_empty() {
        visit_run(&tail, &|_| true, &mut |node| put(out, node));
        put(out, PostOrder::Branch);
        counted_bytes += tail.iter().map(|item| BYTES_PER_LEAF + item.row.len()).sum::<usize>();
    }
    Ok(Some(counted_bytes))
}

impl RangeProof {
    /// A stranger's proof with no images in it, for [`super::ProvenRange::read`].
    pub fn unpack(proof: &[u8]) -> Result<Cow<'_, [u8]>, Malformed> {
        let (mut reader, mut out, mut copied, mut counted_bytes) = (Reader(proof), Vec::new(), 0, 0);
        while let Some(&tag) = reader.0.first() {
            let start = proof.len() - reader.0.len();
            reader.byte()?;
            let bytes = if tag == super::BRANCH { &[] } else { reader.bytes()? };
            if !matches!(tag, PACKED_BASE | PACKED_SEGMENT) {
                continue;
            }
            let (image, more_bytes) = open(bytes, RECEIVED_MEMORY_PER_BYTE)?;
            counted_bytes += more_bytes;
            if counted_bytes.max(out.len() + start - copied) > Self::BYTES_MAX {
                return Err(Malformed("range of segments: it is too long"));
            }
            out.extend_from_slice(&proof[copied..start]);
            copied = proof.len() - reader.0.len();
            visit_run(&image.decode(image.pages())?.items(), &|_| true, &mut |node| put(&mut out, node));
            if tag == PACKED_SEGMENT {
                visit_run(&image.tail_rows()?.ok_or(MALFORMED)?.1.items(), &|_| true, &mut |node| put(&mut out, node));
                put(&mut out, PostOrder::Branch);
            }
        }
        if copied == 0 {
            return Ok(proof.into());
        }
        out.extend_from_slice(&proof[copied..]);
        Ok(out.into())
    }
}

/// Returns an image that may be sent, with the bytes that it counts as. The work of decoding it is in proportion to those.
fn open(bytes: &[u8], memory_per_byte: usize) -> Result<(Columnar, usize), Malformed> {
    let image = Columnar::of(bytes)?;
    let length = image.unpacked_bytes();
    let is_fit = (IMAGE_BYTES_MIN..=IMAGE_BYTES_MAX).contains(&length)
        && !image.pages().is_empty()
        && image.memory_bytes() <= memory_per_byte * length;
    let counted_bytes = length + BYTES_PER_LEAF * image.rows();
    is_fit.then_some((image, counted_bytes)).ok_or(MALFORMED)
}
