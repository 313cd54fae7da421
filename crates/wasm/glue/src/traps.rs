//! Turns each panic into a bare trap.
//!
//! The module has no panic hook, so no message is ever shown, and after a trap the script never enters it again. Whatever
//! only prepares a panic is therefore dead, with the messages and the names of source files that it points to.

use std::{collections::BTreeSet, ops::Range};
use walrus::{
    FunctionId, LocalFunction, Module,
    ir::{Instr, InstrSeq, InstrSeqId, Unreachable, Visitor, VisitorMut, dfs_in_order, dfs_pre_order_mut},
};

use crate::deferred::plain;

/// Every panic goes through one of these.
const PANICS: [&str; 2] = ["core::panicking::panic_fmt", "core::panicking::panic_nounwind_fmt"];

/// Returns the places in the linked file of the instructions that it has removed. Each range ends at a call or a trap.
pub fn replace_panics(module: &mut Module) -> Vec<Range<usize>> {
    let panics =
        module.funcs.iter().filter(|it| it.name.as_deref().is_some_and(|name| PANICS.contains(&&*plain(name))));
    let mut pruner = Pruner { traps: panics.map(|function| function.id()).collect(), removed: Vec::new() };
    loop {
        let known = pruner.traps.len();
        for (id, function) in module.funcs.iter_local_mut() {
            dfs_pre_order_mut(&mut pruner, function, function.entry_block());
            if only_traps(function) {
                pruner.traps.insert(id);
            }
        }
        if pruner.traps.len() == known {
            return pruner.removed;
        }
    }
}

struct Pruner {
    /// The functions that do nothing but trap.
    traps: BTreeSet<FunctionId>,
    removed: Vec<Range<usize>>,
}

impl VisitorMut for Pruner {
    fn start_instr_seq_mut(&mut self, sequence: &mut InstrSeq) {
        let is_trap = |instr: &Instr| match instr {
            Instr::Call(call) => self.traps.contains(&call.func),
            other => other.is_unreachable(),
        };
        let instrs = &mut sequence.instrs;
        let Some(end) = instrs.iter().position(|(instr, _)| is_trap(instr)) else { return };
        let start = instrs[..end].iter().rposition(|(instr, _)| !is_plain(instr)).map_or(0, |last| last + 1);
        let (first, last) = (instrs[start].1, instrs[end].1);
        if !first.is_default() && !last.is_default() {
            self.removed.push(first.data() as usize..last.data() as usize);
        }
        instrs.truncate(start);
        instrs.push((Unreachable {}.into(), last));
    }
}

/// Whether it always goes on to the next instruction, and changes nothing outside the module.
fn is_plain(instr: &Instr) -> bool {
    use Instr::*;
    matches!(
        instr,
        Const(_) | LocalGet(_) | LocalSet(_) | LocalTee(_) | GlobalGet(_) | GlobalSet(_) | Load(_) | Store(_)
    ) || matches!(instr, Unop(_) | Binop(_) | Select(_) | Drop(_) | MemoryCopy(_) | MemoryFill(_))
}

/// Whether it ends in a trap, and can neither call, loop nor return on the way.
fn only_traps(function: &LocalFunction) -> bool {
    struct Exits {
        entry: InstrSeqId,
        found: bool,
    }
    impl<'a> Visitor<'a> for Exits {
        fn visit_instr(&mut self, instr: &'a Instr, _: &'a walrus::InstrLocId) {
            self.found |= match instr {
                Instr::Br(branch) => branch.block == self.entry,
                Instr::BrIf(branch) => branch.block == self.entry,
                other => !(is_plain(other) || other.is_block() || other.is_unreachable()),
            };
        }
    }
    let mut exits = Exits { entry: function.entry_block(), found: false };
    if !function.block(exits.entry).last().is_some_and(|(instr, _)| instr.is_unreachable()) {
        return false;
    }
    dfs_in_order(&mut exits, function, function.entry_block());
    !exits.found
}
