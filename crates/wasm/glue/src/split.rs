//! Splits the linked module into the *first* part, which every client loads, and the *rest*, which is loaded on demand.
//!
//! The rest has code, and the constants that only that code leads to. It imports the first part's memory, globals and tables, so the two are one program with one
//! state. Where the first part calls a function of the rest, it has a stub that loads the rest if need be and then calls
//! through a table of *links*. The rest imports the first part's functions from that table too. It also fills in those function pointers
//! that only its own code can get hold of.
//!
//! So any split runs just as the whole module does, and the choice of what to defer affects only sizes and waits.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
};
use walrus::{
    ConstExpr, DataId, DataKind, ElementItems, ElementKind, ExportItem, FunctionBuilder, FunctionId, FunctionKind,
    GlobalKind, ImportKind, ImportedFunction, Module, ModuleConfig, RefType, Result, TableId, ValType,
    ir::{Value, Visitor, dfs_in_order},
};

use crate::constants::{Constants, Target};
use crate::deferred::Deferred;

/// Functions by their positions, which are the same in every parse of one module.
type Functions = BTreeSet<usize>;
/// The functions that pointers can name, by their places in the table.
type Slots = BTreeMap<u32, usize>;

pub struct Split {
    pub first: Module,
    pub rest: Module,
}

/// `whole` must have its functions' names. The first part imports `loadRest` from `script`.
pub fn split(whole: &[u8], deferred: &Deferred, constants: &Constants, script: &str) -> Result<Split> {
    let mut config = ModuleConfig::new();
    config.generate_name_section(false).generate_producers_section(false);
    let (mut first, mut rest) = (config.parse(whole)?, config.parse(whole)?);
    let (kept, entries, reached) = walk_to_deferred(&first, deferred, constants);
    let (early, late): (Slots, Slots) =
        slots(&first).into_iter().partition(|(_, function)| kept.contains(function) || entries.contains(function));
    let borrowed = callees_among(&first, &entries.iter().chain(late.values()).copied().collect(), &kept);

    // The name differs between builds, so that parts of two builds, as from a stale cache, fail to link.
    let mut build = DefaultHasher::new();
    (whole, &entries).hash(&mut build);
    let memory_name = format!("memory_{:x}", build.finish());

    cut_first(&mut first, &early, &entries, &borrowed, &memory_name, script)?;
    cut_rest(&mut rest, &late, &entries, &borrowed, &memory_name)?;
    move_constants(&mut first, &mut rest, &constants.unreached(&reached))?;
    Ok(Split { first, rest })
}

/// Returns the functions that can be reached without passing through a deferred one, those that need a stub, and what the
/// former can have pointers to. A stub is for a deferred function at which the walk stops.
fn walk_to_deferred(
    module: &Module,
    deferred: &Deferred,
    constants: &Constants,
) -> (Functions, Functions, BTreeSet<Target>) {
    let name = |id| module.funcs.get(id).name.as_deref().unwrap_or_default();
    let mut pending = Vec::new();
    for export in module.exports.iter() {
        if let ExportItem::Function(id) = export.item {
            pending.push((id, deferred.names(name(id))));
        }
    }
    pending.extend(module.start.map(|id| (id, false)));

    let (table, all) = (slots(module), Vec::from_iter(module.funcs.iter().map(|function| function.id())));
    let (mut kept, mut entries) = (Functions::new(), Functions::new());
    let (mut pointers, mut reached) = (Vec::new(), BTreeSet::new());
    loop {
        while let Some(target) = pointers.pop() {
            match target {
                _ if !reached.insert(target) => {}
                Target::Symbol(symbol) => pointers.extend(constants.pointers_in(symbol)),
                Target::Slot(slot) => {
                    pending.extend(table.get(&slot).map(|&n| (all[n], deferred.is_mentioned_in(name(all[n])))))
                }
            }
        }
        let Some((id, is_deferred)) = pending.pop() else { break };
        if is_deferred && !is_import(module, id) {
            entries.insert(id.index());
        } else if kept.insert(id.index()) {
            pending.extend(callees(module, id).into_iter().map(|id| (id, deferred.names(name(id)))));
            pointers.extend(constants.pointers_of(name(id)));
        }
    }
    kept.extend(
        module.funcs.iter().map(|function| function.id()).filter(|&id| is_import(module, id)).map(|id| id.index()),
    );
    let entries = &entries - &kept;
    (kept, entries, reached)
}

/// Returns the functions of `kept` that the code behind `entries` calls.
fn callees_among(module: &Module, entries: &Functions, kept: &Functions) -> Functions {
    let (mut pending, mut seen) = (ids(module, entries), Functions::new());
    while let Some(id) = pending.pop() {
        if seen.insert(id.index()) && !kept.contains(&id.index()) {
            pending.extend(callees(module, id));
        }
    }
    &seen & kept
}

/// The table of links holds the `entries`, which the rest fills in, and then the `borrowed` functions.
fn cut_first(
    module: &mut Module,
    slots: &Slots,
    entries: &Functions,
    borrowed: &Functions,
    memory: &str,
    script: &str,
) -> Result<()> {
    set_slots(module, slots)?;
    module.exports.add(memory, module.get_memory_id()?);
    for id in Vec::from_iter(module.globals.iter().map(|global| global.id())) {
        module.exports.add(&format!("global_{}", id.index()), id);
    }
    for id in Vec::from_iter(module.tables.iter().map(|table| table.id())) {
        module.exports.add(&format!("table_{}", id.index()), id);
    }
    let links = module.tables.add_local(false, (entries.len() + borrowed.len()) as u64, None, RefType::FUNCREF);
    module.exports.add("links", links);
    fill(module, links, entries.len(), ids(module, borrowed));

    let ensure_linked = add_ensure_linked(module, links, script);
    for (link, id) in ids(module, entries).into_iter().enumerate() {
        let ty = module.funcs.get(id).ty();
        let (params, results) = (module.types.params(ty).to_vec(), module.types.results(ty).to_vec());
        let arguments = Vec::from_iter(params.iter().map(|&param| module.locals.add(param)));
        let mut builder = FunctionBuilder::new(&mut module.types, &params, &results);
        let mut stub = builder.func_body();
        for &argument in &arguments {
            stub.local_get(argument);
        }
        stub.i32_const(link as i32).call(ensure_linked).call_indirect(ty, links);
        let function = module.funcs.get_mut(id);
        function.kind = FunctionKind::Local(builder.local_func(arguments));
        function.name = function.name.take().map(|name| format!("link {link}: {name}"));
    }
    walrus::passes::gc::run(module);
    Ok(())
}

/// Adds a function that takes a link's number, has the script load the rest if that link is empty, and returns the number.
fn add_ensure_linked(module: &mut Module, links: TableId, script: &str) -> FunctionId {
    let takes_link = module.types.add(&[ValType::I32], &[]);
    let (load, _) = module.add_import_func(script, "loadRest", takes_link);
    let link = module.locals.add(ValType::I32);
    let mut builder = FunctionBuilder::new(&mut module.types, &[ValType::I32], &[ValType::I32]);
    let mut body = builder.func_body();
    body.local_get(link).table_get(links).ref_is_null();
    body.if_else(None, |empty| _ = empty.local_get(link).call(load), |_| {}).local_get(link);
    builder.finish(vec![link], &mut module.funcs)
}

/// It imports the first part's exports from `first`, and its functions from `links`, by their places in that table.
fn cut_rest(module: &mut Module, slots: &Slots, entries: &Functions, borrowed: &Functions, memory: &str) -> Result<()> {
    // The first part has set up the memory and the tables, and doing that again would undo all that has happened since.
    module.start = None;
    (module.exports, module.imports, module.data) = Default::default();
    set_slots(module, slots)?;
    let id = module.get_memory_id()?;
    module.memories.get_mut(id).data_segments.clear();
    module.memories.get_mut(id).import = Some(module.imports.add("first", memory, id));
    for id in Vec::from_iter(module.globals.iter().map(|global| global.id())) {
        let import = module.imports.add("first", &format!("global_{}", id.index()), id);
        module.globals.get_mut(id).kind = GlobalKind::Import(import);
    }
    for table in module.tables.iter_mut() {
        table.import = Some(module.imports.add("first", &format!("table_{}", table.id().index()), table.id()));
    }

    for (link, id) in (entries.len()..).zip(ids(module, borrowed)) {
        let import = module.imports.add("links", &link.to_string(), ImportKind::Function(id));
        let function = module.funcs.get_mut(id);
        function.kind = FunctionKind::Import(ImportedFunction { import, ty: function.ty() });
    }
    let (links, _) = module.add_import_table("first", "links", false, entries.len() as u64, None, RefType::FUNCREF);
    fill(module, links, 0, ids(module, entries));
    walrus::passes::gc::run(module);
    Ok(())
}

/// Has `functions` put in `table`, from `start` on, when the module is instantiated.
fn fill(module: &mut Module, table: TableId, start: usize, functions: Vec<FunctionId>) {
    let kind = ElementKind::Active { table, offset: ConstExpr::Value(Value::I32(start as i32)) };
    let segment = module.elements.add(kind, ElementItems::Functions(functions));
    module.tables.get_mut(table).elem_segments.insert(segment);
}

/// Has the module fill in only these `slots` of its table of function pointers.
fn set_slots(module: &mut Module, slots: &Slots) -> Result<()> {
    let all = Vec::from_iter(module.funcs.iter().map(|function| function.id()));
    module.elements = Default::default();
    module.tables.iter_mut().for_each(|table| table.elem_segments.clear());
    let Some(table) = module.tables.main_function_table()? else { return Ok(()) };
    for run in Vec::from_iter(slots).chunk_by(|(slot, _), (next, _)| *slot + 1 == **next) {
        fill(module, table, *run[0].0 as usize, run.iter().map(|(_, function)| all[**function]).collect());
    }
    Ok(())
}

fn ids(module: &Module, functions: &Functions) -> Vec<FunctionId> {
    module.funcs.iter().map(|function| function.id()).filter(|id| functions.contains(&id.index())).collect()
}

fn is_import(module: &Module, id: FunctionId) -> bool {
    matches!(module.funcs.get(id).kind, FunctionKind::Import(_))
}

/// Moves the data at `addresses` from the first part to the rest, which writes it to memory when it is instantiated.
fn move_constants(first: &mut Module, rest: &mut Module, addresses: &BTreeSet<usize>) -> Result<()> {
    let memory = rest.get_memory_id()?;
    for id in Vec::from_iter(first.data.iter().map(|segment| segment.id())) {
        let segment = first.data.get_mut(id);
        let DataKind::Active { offset: ConstExpr::Value(Value::I32(start)), .. } = segment.kind else { continue };
        let start = start as usize;
        let moved = Vec::from_iter(addresses.range(start..start + segment.value.len()).copied());
        for run in moved.chunk_by(|address, next| address + 1 == *next) {
            let bytes = &mut segment.value[run[0] - start..][..run.len()];
            let offset = ConstExpr::Value(Value::I32(run[0] as i32));
            rest.data.add(DataKind::Active { memory, offset }, bytes.to_vec());
            bytes.fill(0);
        }
        drop_long_zeros(first, id, start)?;
    }
    Ok(())
}

/// Memory starts as zeros. Short runs of them are left in the segment, since they compress to less than a new one takes.
fn drop_long_zeros(module: &mut Module, id: DataId, mut start: usize) -> Result<()> {
    let (memory, bytes) = (module.get_memory_id()?, std::mem::take(&mut module.data.get_mut(id).value));
    let is_blank = |block: &[u8]| block.iter().all(|&byte| byte == 0);
    for blocks in Vec::from_iter(bytes.chunks(4096)).chunk_by(|a, b| is_blank(a) == is_blank(b)) {
        let (part, offset) = (blocks.concat(), ConstExpr::Value(Value::I32(start as i32)));
        start += part.len();
        if !is_blank(&part) {
            let id = module.data.add(DataKind::Active { memory, offset }, part);
            module.memories.get_mut(memory).data_segments.insert(id);
        }
    }
    Ok(())
}

fn slots(module: &Module) -> Slots {
    let mut found = BTreeMap::new();
    for segment in module.elements.iter() {
        let ElementKind::Active { offset: ConstExpr::Value(Value::I32(start)), .. } = segment.kind else { continue };
        match &segment.items {
            ElementItems::Functions(ids) => found.extend((start as u32..).zip(ids.iter().map(FunctionId::index))),
            ElementItems::Expressions(_, items) => {
                found.extend((start as u32..).zip(items).filter_map(|(slot, item)| match item {
                    ConstExpr::RefFunc(id) => Some((slot, id.index())),
                    _ => None,
                }));
            }
        }
    }
    found
}

fn callees(module: &Module, id: FunctionId) -> Vec<FunctionId> {
    struct Callees(Vec<FunctionId>);
    impl Visitor<'_> for Callees {
        fn visit_function_id(&mut self, id: &FunctionId) {
            self.0.push(*id);
        }
    }
    let mut callees = Callees(Vec::new());
    if let FunctionKind::Local(function) = &module.funcs.get(id).kind {
        dfs_in_order(&mut callees, function, function.entry_block());
    }
    callees.0
}
