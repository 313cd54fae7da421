//! Writes a finished module again so that it compresses better. What it does stays the same.
//!
//! A compressor finds code that it has seen before only if the numbers in it are the same too, and it pays less for a near match
//! than for a far one. So the frame pointer gets one number in every function, equal functions become one, and functions are
//! [ordered by likeness](crate::likeness). This comes after the split, which needs each function's own name and relocations.
//! See journal/2027-01-10-repacking-the-download.md.

use std::{collections::HashMap, convert::Infallible, error::Error, iter};
use wasm_encoder::{
    CodeSection, FunctionSection, Module,
    reencode::{self, Reencode},
};
use wasmparser::{CodeSectionReader, FunctionSectionReader, Operator, Parser, Payload, TypeRef, ValType};

use crate::likeness;

/// Few functions have more parameters, and most have about as many locals.
const FRAME_POINTER: u32 = 5;

type Reencoded<T> = Result<T, reencode::Error<Infallible>>;

struct Function<'a> {
    ty: u32,
    parameters: usize,
    /// They begin with the parameters.
    locals: Vec<ValType>,
    code: Vec<Operator<'a>>,
}

/// Writes a module with other functions than it had.
struct Rewriter<'a> {
    /// The new index of each function, by its old one. Imports come first in both.
    indices: Vec<u32>,
    /// In their new order.
    functions: Vec<&'a Function<'a>>,
}

pub fn repack(module: &[u8]) -> Result<Vec<u8>, Box<dyn Error>> {
    let (imports, mut functions) = read(module)?;
    functions.iter_mut().for_each(Function::renumber_frame_pointer);
    let mut rewriter = Rewriter { indices: (0..imports + functions.len() as u32).collect(), functions: Vec::new() };

    // The callers of equal functions may be equal in turn. A pointer is a place in the table, so no two pointers become equal.
    let mut distinct = Vec::from_iter((imports..).zip(&functions));
    let bodies = loop {
        let (mut firsts, mut bodies, mut twins) = (HashMap::new(), Vec::new(), HashMap::new());
        for &(index, function) in &distinct {
            let body = rewriter.body(function)?.into_raw_body();
            match *firsts.entry((function.ty, body.clone())).or_insert(index) {
                first if first == index => bodies.push(body),
                first => _ = twins.insert(index, first),
            }
        }
        if twins.is_empty() {
            break bodies;
        }
        distinct.retain(|(index, _)| !twins.contains_key(index));
        rewriter.renumber(&twins);
    };

    let ordered = Vec::from_iter(likeness::order(&bodies).into_iter().map(|place| distinct[place]));
    rewriter.renumber(&ordered.iter().map(|&(old, _)| old).zip(imports..).collect());
    rewriter.functions = ordered.into_iter().map(|(_, function)| function).collect();
    let mut repacked = Module::new();
    rewriter.parse_core_module(&mut repacked, Parser::new(0), module)?;
    Ok(repacked.finish())
}

/// Returns how many functions the module imports, and its own.
fn read(module: &[u8]) -> Result<(u32, Vec<Function<'_>>), Box<dyn Error>> {
    let (mut imports, mut signatures, mut types, mut functions) = (0, Vec::new(), Vec::new(), Vec::new());
    for payload in Parser::new(0).parse_all(module) {
        match payload? {
            Payload::TypeSection(section) => {
                signatures = section.into_iter_err_on_gc_types().collect::<Result<_, _>>()?
            }
            Payload::ImportSection(section) => {
                for import in section.into_imports() {
                    imports += u32::from(matches!(import?.ty, TypeRef::Func(_)));
                }
            }
            Payload::FunctionSection(section) => types = section.into_iter().collect::<Result<Vec<u32>, _>>()?,
            Payload::CodeSectionEntry(body) => {
                let ty = types[functions.len()];
                let mut locals = signatures[ty as usize].params().to_vec();
                let parameters = locals.len();
                for run in body.get_locals_reader()? {
                    let (count, local) = run?;
                    locals.extend(iter::repeat_n(local, count as usize));
                }
                let code = body.get_operators_reader()?.into_iter().collect::<Result<_, _>>()?;
                functions.push(Function { ty, parameters, locals, code });
            }
            _ => {}
        }
    }
    Ok((imports, functions))
}

impl Function<'_> {
    /// Has the local that holds the frame pointer trade numbers with [`FRAME_POINTER`].
    fn renumber_frame_pointer(&mut self) {
        use Operator::{GlobalGet, I32Const, I32Sub, LocalGet, LocalSet, LocalTee};
        let [GlobalGet { .. }, I32Const { .. }, I32Sub, LocalTee { local_index: old }, ..] = self.code[..] else {
            return;
        };
        let (from, to) = (old as usize, FRAME_POINTER as usize);
        let has_parameter = from.min(to) < self.parameters;
        if from == to || has_parameter && self.locals.get(to).is_some_and(|&other| other != ValType::I32) {
            return;
        }
        self.locals.resize(self.locals.len().max(to + 1), ValType::I32);
        self.locals.swap(from, to);
        for operator in &mut self.code {
            if let LocalGet { local_index } | LocalSet { local_index } | LocalTee { local_index } = operator {
                *local_index = match *local_index {
                    FRAME_POINTER => old,
                    index if index == old => FRAME_POINTER,
                    index => index,
                };
            }
        }
        // The other local must begin with the value that it had. The frame pointer is set before it is read.
        if has_parameter {
            self.code.splice(..0, [LocalGet { local_index: FRAME_POINTER }, LocalSet { local_index: old }]);
        }
    }
}

impl Rewriter<'_> {
    fn renumber(&mut self, changes: &HashMap<u32, u32>) {
        self.indices.iter_mut().for_each(|index| *index = *changes.get(index).unwrap_or(index));
    }

    fn body(&mut self, function: &Function) -> Reencoded<wasm_encoder::Function> {
        let locals = self.val_types(function.locals[function.parameters..].to_vec())?;
        let mut body = wasm_encoder::Function::new_with_locals_types(locals);
        for operator in &function.code {
            body.instruction(&self.instruction(operator.clone())?);
        }
        Ok(body)
    }
}

impl Reencode for Rewriter<'_> {
    type Error = Infallible;

    fn function_index(&mut self, old: u32) -> Reencoded<u32> {
        Ok(self.indices[old as usize])
    }

    fn parse_function_section(&mut self, section: &mut FunctionSection, _: FunctionSectionReader) -> Reencoded<()> {
        self.functions.iter().for_each(|function| _ = section.function(function.ty));
        Ok(())
    }

    fn parse_code_section(&mut self, section: &mut CodeSection, _: CodeSectionReader) -> Reencoded<()> {
        for function in self.functions.clone() {
            section.function(&self.body(function)?);
        }
        Ok(())
    }
}
