//! Searching a store's file for text that should have gone from it.

const BLOCK_BYTES: usize = 4096;
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
/// No image is larger.
const IMAGE_BYTES_MAX: usize = 4 << 20;

/// The file's bytes, and then all that can be decompressed from them. It follows no pointer, so it also finds dead images,
/// and the start of one that was partly overwritten. The store keeps text only raw, in LZ4 or in a zstd frame.
pub fn legible(file: &[u8]) -> Vec<u8> {
    let mut all = file.to_vec();
    for start in (0..file.len()).step_by(BLOCK_BYTES) {
        let mut image = Vec::new();
        let _ = decompress_lz4(&file[start..], &mut image);
        all.append(&mut image);
    }
    for start in (0..file.len()).filter(|&start| file[start..].starts_with(&ZSTD_MAGIC)) {
        if let Ok(frame) = zstd::Decoder::with_buffer(&file[start..]) {
            let _ = std::io::copy(&mut frame.single_frame(), &mut all);
        }
    }
    all
}

/// Decompresses an LZ4 block with its length in front, for as long as it makes sense. The libraries need to be told where
/// the block ends, and return nothing of one that is damaged.
fn decompress_lz4(bytes: &[u8], out: &mut Vec<u8>) -> Option<()> {
    let (length, mut rest) = bytes.split_first_chunk()?;
    let length = Some(u32::from_le_bytes(*length) as usize).filter(|&length| length <= IMAGE_BYTES_MAX)?;
    let extended = |rest: &mut &[u8], nibble: u8| {
        let (mut count, mut goes_on) = (usize::from(nibble), nibble == 15);
        while goes_on {
            let &more = rest.split_off_first()?;
            count += usize::from(more);
            goes_on = more == 255;
        }
        Some(count)
    };
    while out.len() < length {
        let &token = rest.split_off_first()?;
        let literals = extended(&mut rest, token >> 4)?;
        out.extend_from_slice(rest.split_off(..literals)?);
        let distance = usize::from(u16::from_le_bytes(rest.split_off(..2)?.try_into().ok()?));
        let first = out.len().checked_sub(distance).filter(|_| distance > 0)?;
        (first..first + extended(&mut rest, token & 15)? + 4).for_each(|at| out.push(out[at]));
    }
    Some(())
}

#[test]
fn text_is_found_in_either_compression() {
    let text = b"canary ".repeat(500);
    let holds_text = |bytes: &[u8]| bytes.windows(text.len()).any(|window| window == text);
    let lz4 = [vec![0; BLOCK_BYTES], lz4::block::compress(&text, None, true).unwrap(), vec![0; 99]].concat();
    let zstd = [vec![7; 33], zstd::bulk::compress(&text, 3).unwrap(), vec![7; 99]].concat();
    for file in [lz4, zstd] {
        assert!(!holds_text(&file) && holds_text(&legible(&file)));
    }
}
