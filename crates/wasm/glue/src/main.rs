//! `troth-glue MODULE.wasm DEFERRED.txt DIR` writes `core.js`, its types, `core_bg.wasm` and `rest.wasm` to DIR.
//!
//! It also lists the functions of `core_bg.wasm`, largest first, in `MODULE.first.txt`.

mod constants;
mod copies;
mod deferred;
mod likeness;
mod repack;
mod split;
mod traps;

use constants::Constants;
use deferred::Deferred;
use split::Split;
use std::{error::Error, fs, path::Path};
use walrus::Module;

/// The module from which wasm-bindgen has the wasm import its JavaScript.
const SCRIPT: &str = "./core_bg.js";

fn main() -> Result<(), Box<dyn Error>> {
    let [_, module, list, dir] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: troth-glue MODULE.wasm DEFERRED.txt DIR".into());
    };
    let dir = Path::new(dir);
    let mut glue = wasm_bindgen_cli_support::Bindgen::new();
    glue.input_path(module).out_name("core").web(true)?.typescript(true).omit_default_module_path(true);
    let mut output = glue.remove_producers_section(true).generate_output()?;
    let whole = output.wasm_mut();
    let removed = traps::replace_panics(whole);
    let constants = Constants::read(&fs::read(module)?, whole, &removed)?;
    for section in ["linking", "reloc.CODE", "reloc.DATA"] {
        whole.customs.remove_raw(section);
    }
    copies::share_short_copies(whole)?;
    let renamed = shorten_imports(whole);

    let deferred = Deferred::parse(&fs::read_to_string(list)?);
    for path in deferred.unused(whole.funcs.iter().filter_map(|function| function.name.as_deref())) {
        eprintln!("warning: {list} names {path}, which is not in the module. Was it renamed, or inlined?");
    }
    let Split { first, mut rest } = split::split(&whole.emit_wasm(), &deferred, &constants, SCRIPT)?;
    fs::write(Path::new(module).with_extension("first.txt"), sizes(&first))?;
    *whole = first;
    output.emit(dir)?;
    rest.emit_wasm_file(dir.join("rest.wasm"))?;
    for part in ["core_bg.wasm", "rest.wasm"] {
        let repacked = repack::repack(&fs::read(dir.join(part))?)?;
        wasmparser::validate(&repacked).map_err(|error| format!("{part} is not valid: {error}"))?;
        fs::write(dir.join(part), repacked)?;
    }
    wrap_script(dir, &renamed)
}

/// These names end in a hash, which does not compress and is downloaded twice. A number does as well.
/// Returns each old name with its new one.
fn shorten_imports(module: &mut Module) -> Vec<(String, String)> {
    let hashed = module.imports.iter_mut().filter(|import| import.name.starts_with("__wbg_"));
    Vec::from_iter(hashed.enumerate().map(|(n, import)| {
        let short = format!("__wbg_{n}");
        (std::mem::replace(&mut import.name, short.clone()), short)
    }))
}

/// A line for each function, with its number of instructions.
fn sizes(module: &Module) -> String {
    let name = |id| deferred::plain(module.funcs.get(id).name.as_deref().unwrap_or_default());
    let mut sizes = Vec::from_iter(module.funcs.iter_local().map(|(id, function)| (function.size(), name(id))));
    sizes.sort();
    sizes.iter().rev().map(|(size, name)| format!("{size} {name}\n")).collect()
}

/// See js/troth/src/trap.ts. The script keeps its instance in variables, so it is put in a function, to have several.
fn wrap_script(dir: &Path, renamed: &[(String, String)]) -> Result<(), Box<dyn Error>> {
    let [script_file, types_file] = ["core.js", "core.d.ts"].map(|name| dir.join(name));
    let mut script = fs::read_to_string(&script_file)?.replace("\nexport class ", "\nclass ");
    for (plain, changed) in [
        ("const import0 = {", "const import0 = { loadRest,"),
        // Each step of a request is queued in this way, and a promise does it without a call into the browser.
        ("queueMicrotask(arg0);", "Promise.resolve().then(arg0);"),
        ("wasm = instance.exports;", "wasm = guard(instance.exports);"),
        ("export { initSync, __wbg_init as default };", "return { Core, load: __wbg_init };"),
    ] {
        if script.matches(plain).count() != 1 {
            return Err(format!("wasm-bindgen no longer writes `{plain}`, as this expects").into());
        }
        script = script.replace(plain, changed);
    }
    for (long, short) in renamed {
        script = script.replace(long, short);
    }
    fs::write(
        script_file,
        format!("export function newCore(loadRest, guard = (exports) => exports) {{\n{script}\n}}\n"),
    )?;
    let types = fs::read_to_string(&types_file)?
        + "export function newCore(loadRest: (link: number) => void, guard?: (exports: object) => object): \
           { Core: typeof Core, load: typeof __wbg_init };\n";
    Ok(fs::write(types_file, types)?)
}
