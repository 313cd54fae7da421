//! A segment as it is written to disk, in one extent. It is compressed with LZ4, or [packed](crate::columnar) once it is cold.
//!
//! ```text
//! image = bytes(the base's run) tail?
//! ```

use super::{TailBytes, filter::Filter};
use crate::{
    Shape, Storage, StoreError,
    columnar::{self, Columnar, Decoded},
    file::{Extent, File, Location},
    lock,
    run::{self, Item, Items, Sealed},
    scratch::Scratch,
    seals::{Gaps, SealBatch},
    storage::Access,
    unsaved::Charge,
};
use std::sync::{Arc, Mutex, OnceLock};
use troth_model::{
    Malformed,
    wire::{self, Reader},
};

/// An image never changes. Successive versions of a segment share it until too many of its rows have changed.
pub struct Image {
    /// Only the index of the primary key is searched by whole keys, so the others have an empty filter.
    pub filter: Filter,
    place: Mutex<Place>,
}

enum Place {
    /// Unless memory is short, an image that is replaced before the next save never reaches the disk.
    Memory {
        bytes: ImageBytes,
        _charge: Charge,
    },
    Disk(Extent),
    /// A side of a comb, by its number. A save gives it an extent of its own only if it has left the comb.
    InBundle(Arc<Bundle>, u16),
}

/// The images of a comb's sides, which are stored as one. It is read at most once, however many of them are needed.
pub struct Bundle {
    image: Arc<Image>,
    bytes: OnceLock<ImageBytes>,
}

/// An uncompressed image.
#[derive(Clone)]
pub struct ImageBytes(pub Arc<Vec<u8>>);

/// An image that is being worked on.
pub enum LoadedImage {
    Shared(ImageBytes),
    Scratch(Scratch<Vec<u8>>),
    /// A packed image, with the rows of its base once they have been needed.
    Columns(Arc<Columnar>, OnceLock<Box<Decoded>>),
}

impl Image {
    pub fn in_memory(storage: &Storage, bytes: ImageBytes, filter: Filter) -> Arc<Self> {
        let _charge = storage.unsaved.charge(bytes.0.capacity());
        Arc::new(Self { filter, place: Mutex::new(Place::Memory { bytes, _charge }) })
    }

    pub fn unfiltered(storage: &Storage, bytes: ImageBytes) -> Arc<Self> {
        Self::in_memory(storage, bytes, Filter(Box::default()))
    }

    pub fn in_bundle(bundle: Arc<Bundle>, position: u16, filter_bits: &[u8]) -> Arc<Self> {
        Arc::new(Self { filter: Filter(filter_bits.into()), place: Mutex::new(Place::InBundle(bundle, position)) })
    }

    pub fn on_disk(extent: Extent, filter_bits: &[u8]) -> Arc<Self> {
        Arc::new(Self { filter: Filter(filter_bits.into()), place: Mutex::new(Place::Disk(extent)) })
    }

    /// The checksum is in the same journal record as the segment's seal, so what this returns is what was sealed.
    pub fn read(&self, access: Access) -> Result<ImageBytes, StoreError> {
        match self.location().filter(|location| location.is_packed()) {
            Some(_) => Ok(self.load(&access.storage.file)?.into_bytes(access.shape)?),
            None => self.read_unpacked(&access.storage.file),
        }
    }

    /// The same for an image that is not packed. One that is has been so since it was made.
    fn read_unpacked(&self, file: &File) -> Result<ImageBytes, StoreError> {
        let location = match &*lock(&self.place) {
            Place::Memory { bytes, .. } => return Ok(bytes.clone()),
            Place::Disk(extent) => extent.location,
            Place::InBundle(bundle, position) => return bundle.read(file, *position),
        };
        let mut bytes = Vec::new();
        read_into(file, location, &mut bytes).map(|()| ImageBytes(bytes.into()))
    }

    /// The same, for a caller that will not keep the bytes.
    pub fn load(&self, file: &File) -> Result<LoadedImage, StoreError> {
        let Some(location) = self.location() else { return self.read_unpacked(file).map(LoadedImage::Shared) };
        if location.is_packed() {
            let mut packed = columnar::buffer_for(location.length());
            file.read_into(location, &mut packed)?;
            return Ok(columnar::open(packed)?);
        }
        let mut bytes = Scratch::<Vec<u8>>::default();
        read_into(file, location, &mut bytes).map(|()| LoadedImage::Scratch(bytes))
    }

    /// Moves the image to the file, unless it is there already, so that a save may point to it.
    pub fn write(&self, file: &File) -> Result<(), StoreError> {
        if self.location().is_none() {
            self.move_to(file.write(self.compress(file)?)?);
        }
        let Place::Disk(extent) = &mut *lock(&self.place) else { unreachable!("it has been written") };
        file.keep(extent);
        Ok(())
    }

    /// Moves the image to the file only to free its memory.
    pub fn write_early(&self, storage: &Storage) -> Result<(), StoreError> {
        if self.location().is_none() {
            self.move_to(storage.write_early(self.compress(&storage.file)?)?);
        }
        Ok(())
    }

    fn compress(&self, file: &File) -> Result<Vec<u8>, StoreError> {
        lz4::block::compress(&self.read_unpacked(file)?.0, None, true).map_err(StoreError::of_write)
    }

    /// Execution and a save may both have written the image. The first copy stays, since the save may point to it.
    fn move_to(&self, extent: Extent) {
        let mut place = lock(&self.place);
        if !matches!(*place, Place::Disk(_)) {
            *place = Place::Disk(extent);
        }
    }

    /// `None` until the image is written.
    pub fn location(&self) -> Option<Location> {
        match &*lock(&self.place) {
            Place::Memory { .. } | Place::InBundle(..) => None,
            Place::Disk(extent) => Some(extent.location),
        }
    }
}

/// Reads and decompresses an image, into an empty vector.
fn read_into(file: &File, location: Location, bytes: &mut Vec<u8>) -> Result<(), StoreError> {
    const MALFORMED: Malformed = Malformed("image");
    let mut compressed = Scratch::<Vec<u8>>::default();
    file.read_into(location, &mut compressed)?;
    let length = u32::from_le_bytes(*compressed.first_chunk().ok_or(MALFORMED)?) as usize;
    bytes.reserve_exact(length);
    bytes.resize(length, 0);
    let written = lz4::block::decompress_to_buffer(&compressed, None, bytes);
    if written.is_ok_and(|written| written == length) { Ok(()) } else { Err(MALFORMED.into()) }
}

impl Bundle {
    pub fn new(image: Arc<Image>) -> Arc<Self> {
        Arc::new(Self { image, bytes: OnceLock::new() })
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.get().map_or(0, |bytes| bytes.0.len())
    }

    fn read(&self, file: &File, position: u16) -> Result<ImageBytes, StoreError> {
        let all = self.bytes.get().cloned().map_or_else(|| self.image.read_unpacked(file), Ok)?;
        let mut reader = Reader(&self.bytes.get_or_init(|| all).0);
        (0..position).try_for_each(|_| reader.bytes().map(drop))?;
        Ok(ImageBytes(reader.bytes()?.to_vec().into()))
    }
}

/// The start of a new image, with gaps for the hashes that a [`SealBatch`] has yet to work out.
pub struct UnhashedImage {
    bytes: Vec<u8>,
    gaps: Gaps,
}

impl UnhashedImage {
    /// Writes a base of `base_bytes`, and leaves room for a tail of `tail_bytes`.
    pub fn write(batch: &SealBatch, base: &Sealed, items: &[Item], base_bytes: usize, tail_bytes: usize) -> Self {
        let mut bytes = Vec::with_capacity(base_bytes + tail_bytes + 4);
        wire::put_varint(&mut bytes, base_bytes as u64);
        let mut gaps = Gaps::default();
        base.write(batch, items, &mut bytes, &mut gaps);
        Self { bytes, gaps }
    }

    /// Call it after [`SealBatch::hash`].
    pub fn finish(mut self, batch: &SealBatch, tail: Option<&TailBytes>) -> ImageBytes {
        self.gaps.fill_in(batch, &mut self.bytes);
        self.bytes.extend_from_slice(tail.map_or(&[], |tail| &tail.0));
        ImageBytes(self.bytes.into())
    }
}

impl ImageBytes {
    /// The run of the base.
    pub fn base(&self) -> Result<&[u8], Malformed> {
        Reader(&self.0).bytes()
    }
}

impl LoadedImage {
    pub fn of_columns(image: Columnar) -> Self {
        Self::Columns(image.into(), OnceLock::new())
    }

    pub fn columns(&self) -> Option<&Arc<Columnar>> {
        if let Self::Columns(image, _) = self { Some(image) } else { None }
    }

    pub fn base(&self) -> Result<Items<'_>, Malformed> {
        let bytes = match self {
            Self::Shared(bytes) => &bytes.0[..],
            Self::Scratch(bytes) => bytes,
            Self::Columns(image, decoded) => {
                let new = decoded.get().is_none().then(|| image.decode(image.pages())).transpose()?;
                return Ok(image.base(decoded.get_or_init(|| new.unwrap_or_default().into())));
            }
        };
        run::read(Reader(bytes).bytes()?)
    }

    pub fn tail(&self, shape: &Shape) -> Result<TailBytes, Malformed> {
        let mut reader = match self {
            Self::Shared(bytes) => Reader(&bytes.0),
            Self::Scratch(bytes) => Reader(bytes),
            Self::Columns(image, _) => return image.tail(shape)?.ok_or(Malformed("image: it has no tail")),
        };
        reader.bytes()?;
        Ok(TailBytes(reader.0.into()))
    }

    pub fn into_bytes(self, shape: &Shape) -> Result<ImageBytes, Malformed> {
        match self {
            Self::Shared(bytes) => Ok(bytes),
            Self::Scratch(bytes) => Ok(ImageBytes(bytes.to_vec().into())),
            Self::Columns(image, _) => image.unpack(shape),
        }
    }
}

/// The first release compressed with `lz4_flex`. The reference library is strict about how a block ends, so this tries
/// every short length, with repeats that reach the very end.
#[test]
fn either_lz4_library_reads_what_the_other_wrote() {
    use rand::prelude::*;
    let mut random = StdRng::seed_from_u64(1);
    for length in (0..600).chain(65_520..65_560).chain([1 << 20]) {
        for greatest_byte in [0, 1, 15, 255] {
            let bytes = Vec::from_iter((0..length).map(|_| random.random_range(0..=greatest_byte)));
            assert_eq!(lz4::block::decompress(&lz4_flex::compress_prepend_size(&bytes), None).unwrap(), bytes);
            let compressed = lz4::block::compress(&bytes, None, true).unwrap();
            assert_eq!(lz4_flex::decompress_size_prepended(&compressed).unwrap(), bytes);
        }
    }
}
