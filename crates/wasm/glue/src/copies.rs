//! Replaces each short `memory.copy` of a constant length with a call of a function that is shared by all of that length.
//!
//! Rust moves small values all the time. LLVM would spell each move out as loads and stores, which are large, so
//! `scripts/build-wasm` has it use `memory.copy` instead. That instruction is small but slow, because browsers leave
//! wasm to run it. A shared function is both small and fast. See journal/2027-01-08-a-smaller-download.md.

use std::{collections::BTreeMap, ops::RangeInclusive};
use walrus::{
    FunctionBuilder, FunctionId, MemoryId, Module, ValType,
    ir::{Call, Const, Instr, InstrSeq, LoadKind, MemArg, StoreKind, Value, VisitorMut, dfs_pre_order_mut},
};

const WORD_BYTES: i32 = 8;
const LENGTHS: RangeInclusive<i32> = WORD_BYTES..=128;

/// Adds a function for every length. Garbage collection then removes those that are never called.
pub fn share_short_copies(module: &mut Module) -> walrus::Result<()> {
    let memory = module.get_memory_id()?;
    let mut replacer = Replacer(LENGTHS.map(|length| (length, add_copier(module, memory, length))).collect());
    for (_, function) in module.funcs.iter_local_mut() {
        dfs_pre_order_mut(&mut replacer, function, function.entry_block());
    }
    Ok(())
}

/// Adds a function of `(target, source)`. It loads every word before it stores any, since the two ranges may overlap.
fn add_copier(module: &mut Module, memory: MemoryId, length: i32) -> FunctionId {
    let target = module.locals.add(ValType::I32);
    let source = module.locals.add(ValType::I32);
    // If the length is not a whole number of words, the last word overlaps the one before it.
    let offsets = (0..length).step_by(WORD_BYTES as usize).map(|offset| offset.min(length - WORD_BYTES));
    let places = offsets.map(|offset| MemArg { align: 1, offset: offset as u64 });
    let words = Vec::from_iter(places.map(|place| (place, module.locals.add(ValType::I64))));

    let mut builder = FunctionBuilder::new(&mut module.types, &[ValType::I32, ValType::I32], &[]);
    let mut body = builder.func_body();
    for &(place, word) in &words {
        body.local_get(source).load(memory, LoadKind::I64 { atomic: false }, place).local_set(word);
    }
    for &(place, word) in &words {
        body.local_get(target).local_get(word).store(memory, StoreKind::I64 { atomic: false }, place);
    }
    builder.finish(vec![target, source], &mut module.funcs)
}

/// Holds the function that copies each length.
struct Replacer(BTreeMap<i32, FunctionId>);

impl VisitorMut for Replacer {
    fn start_instr_seq_mut(&mut self, sequence: &mut InstrSeq) {
        for (instruction, location) in std::mem::take(&mut sequence.instrs) {
            if let Instr::MemoryCopy(_) = instruction
                && let Some((previous, _)) = sequence.instrs.last_mut()
                && let Instr::Const(Const { value: Value::I32(length) }) = previous
                && let Some(&func) = self.0.get(length)
            {
                *previous = Call { func }.into();
            } else {
                sequence.instrs.push((instruction, location));
            }
        }
    }
}
