//! The module's read-only data, and what points to what, by the relocations that the linker has left in it.
//!
//! Code gets hold of a constant only through a relocation, either in an instruction or in another constant. So a constant
//! that no function of the first part leads to cannot be read before the rest is loaded, and can come with the rest.

use std::{
    collections::{BTreeMap, BTreeSet},
    error::Error,
    ops::Range,
};
use wasmparser::{
    BinaryReader, DataKind, KnownCustom, Linking, Operator, Parser, Payload, RelocationEntry, RelocationType,
    SymbolInfo,
};

const UNREACHABLE: u8 = 0x00;
const CALL: u8 = 0x10;

/// What a pointer leads to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Target {
    /// The data of the symbol with this number.
    Symbol(usize),
    /// The function at this place in the table.
    Slot(u32),
}

#[derive(Default)]
pub struct Constants {
    /// The addresses of each symbol. A function's are empty.
    symbols: Vec<Range<usize>>,
    read_only: Range<usize>,
    /// The pointers in the code, by their places in the file.
    in_code: BTreeMap<usize, Target>,
    /// The same, by the names of their functions.
    in_functions: BTreeMap<String, Vec<Target>>,
    /// The pointers in the data, by their own addresses.
    in_data: BTreeMap<usize, Target>,
}

/// A data segment's place in the file, and its address.
type Segment = (Range<usize>, usize);

/// Whether the data at these addresses is a `core::panic::Location`: the address and length of a source file's name, a line and
/// a column. A zero follows that name, as it does no other text.
fn is_source_location(addresses: Range<usize>, linked: &[u8], segments: &[Segment]) -> Option<bool> {
    let from = |at: usize| {
        let (bytes, start) = segments.iter().find(|(bytes, start)| (*start..start + bytes.len()).contains(&at))?;
        linked.get(bytes.start + at - start..bytes.end)
    };
    let &[name, length, _, _] = from(addresses.start)?.get(..addresses.len())?.as_chunks().0 else { return None };
    let [name, length] = [name, length].map(|word| u32::from_le_bytes(word) as usize);
    Some(from(name)?.get(..=length)?.ends_with(b".rs\0"))
}

impl Constants {
    /// `linked` must have been linked with `--emit-relocs`, and `parsed` must have been read from it.
    /// The code at the places `removed` points to nothing any more.
    pub fn read(linked: &[u8], parsed: &walrus::Module, removed: &[Range<usize>]) -> Result<Self, Box<dyn Error>> {
        let (mut constants, mut segments) = (Self::default(), Vec::<Segment>::new());
        let (mut code_start, mut data_start) = (0, 0);
        for payload in Parser::new(0).parse_all(linked) {
            match payload? {
                Payload::CodeSectionStart { range, .. } => code_start = range.start,
                Payload::DataSection(section) => {
                    data_start = section.range().start;
                    for segment in section {
                        let segment = segment?;
                        let DataKind::Active { offset_expr, .. } = segment.kind else { Err("a segment is passive")? };
                        let Operator::I32Const { value } = offset_expr.get_operators_reader().read()? else {
                            Err("a segment has no fixed address")?
                        };
                        segments.push((segment.range.end - segment.data.len()..segment.range.end, value as usize));
                    }
                }
                Payload::CustomSection(section) => match (section.name(), section.as_known()) {
                    (_, KnownCustom::Linking(linking)) => {
                        linking.into_iter().try_for_each(|part| constants.read_linking(part?, &segments))?;
                    }
                    ("reloc.CODE", KnownCustom::Reloc(all)) => {
                        all.entries().into_iter().try_for_each(|one| constants.in_code(one?, code_start, linked))?;
                    }
                    ("reloc.DATA", KnownCustom::Reloc(all)) => {
                        for relocation in all.entries() {
                            constants.in_data(relocation?, data_start, linked, &segments)?;
                        }
                    }
                    _ => {}
                },
                _ => {}
            }
        }
        // A wrong place would leave out a constant that is still read.
        if removed.iter().any(|range| !matches!(linked[range.end], CALL | UNREACHABLE)) {
            return Err("walrus no longer gives an instruction's place in the file".into());
        }
        for place in removed.iter().cloned().flatten() {
            constants.in_code.remove(&place);
        }
        // Only a panic's message would show where in the source it came from, and there is none.
        let symbols = &constants.symbols;
        constants.in_code.retain(|_, target| match *target {
            Target::Symbol(symbol) => is_source_location(symbols[symbol].clone(), linked, &segments) != Some(true),
            Target::Slot(_) => true,
        });
        for (id, function) in parsed.funcs.iter_local() {
            let Some((name, bytes)) = parsed.funcs.get(id).name.clone().zip(function.original_range.clone()) else {
                continue;
            };
            let pointers = constants.in_code.range(code_start + bytes.start..code_start + bytes.end);
            constants.in_functions.entry(name).or_default().extend(pointers.map(|(_, target)| *target));
        }
        if constants.in_functions.values().all(Vec::is_empty) || constants.in_data.is_empty() {
            return Err("the module has no relocations; link it with --emit-relocs".into());
        }
        Ok(constants)
    }

    fn read_linking(&mut self, part: Linking, segments: &[Segment]) -> Result<(), Box<dyn Error>> {
        match part {
            Linking::SymbolTable(symbols) => {
                for symbol in symbols {
                    self.symbols.push(match symbol? {
                        SymbolInfo::Data { symbol: Some(data), .. } => {
                            // The linker's own symbols, such as the start of the heap, lie outside their segment.
                            let start = segments[data.index as usize].1 + data.offset as usize;
                            start..start + data.size as usize
                        }
                        _ => 0..0,
                    });
                }
            }
            Linking::SegmentInfo(names) => {
                for (segment, (bytes, address)) in names.into_iter().zip(segments) {
                    if segment?.name == ".rodata" {
                        self.read_only = *address..address + bytes.len();
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn in_code(&mut self, relocation: RelocationEntry, code_start: usize, linked: &[u8]) -> Result<(), Box<dyn Error>> {
        let at = code_start + relocation.offset as usize;
        let target = match relocation.ty {
            RelocationType::TableIndexSleb => Target::Slot(BinaryReader::new(&linked[at..], 0).read_var_u32()?),
            RelocationType::TypeIndexLeb => return Ok(()),
            _ => Target::Symbol(relocation.index as usize),
        };
        self.in_code.insert(at, target);
        Ok(())
    }

    fn in_data(
        &mut self,
        relocation: RelocationEntry,
        data_start: usize,
        linked: &[u8],
        segments: &[Segment],
    ) -> Result<(), Box<dyn Error>> {
        let at = data_start + relocation.offset as usize;
        let (bytes, address) = segments.iter().find(|(bytes, _)| bytes.contains(&at)).ok_or("a stray relocation")?;
        let target = match relocation.ty {
            RelocationType::TableIndexI32 => Target::Slot(BinaryReader::new(&linked[at..], 0).read_u32()?),
            _ => Target::Symbol(relocation.index as usize),
        };
        self.in_data.insert(address + at - bytes.start, target);
        Ok(())
    }

    pub fn pointers_of(&self, function: &str) -> impl Iterator<Item = Target> {
        self.in_functions.get(function).into_iter().flatten().copied()
    }

    pub fn pointers_in(&self, symbol: usize) -> impl Iterator<Item = Target> {
        self.in_data.range(self.symbols[symbol].clone()).map(|(_, target)| *target)
    }

    /// The read-only addresses that belong to some symbol, and to none of those `reached`. Equal strings can share bytes.
    pub fn unreached(&self, reached: &BTreeSet<Target>) -> BTreeSet<usize> {
        let addresses = |is_reached: bool| -> BTreeSet<usize> {
            let symbols = self.symbols.iter().enumerate();
            let chosen = symbols.filter(|(n, _)| reached.contains(&Target::Symbol(*n)) == is_reached);
            chosen.flat_map(|(_, addresses)| addresses.clone()).filter(|at| self.read_only.contains(at)).collect()
        };
        &addresses(false) - &addresses(true)
    }
}
