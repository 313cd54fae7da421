//! `troth-glue MODULE.wasm DIR UNCUT.wasm` writes `core.js`, its types and `core_bg.wasm` to DIR.
//!
//! Only tests call `Core.verdict`, so it is cut out of what phones download, and the module that still has it is written
//! to UNCUT.wasm. The cut comes after linking, so the two share the very same code for all else.

mod copies;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, module, dir, uncut] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: troth-glue MODULE.wasm DIR UNCUT.wasm".into());
    };
    let mut glue = wasm_bindgen_cli_support::Bindgen::new();
    glue.input_path(module).out_name("core").web(true)?.typescript(true).omit_default_module_path(true);
    let mut output = glue.remove_name_section(true).remove_producers_section(true).generate_output()?;
    copies::share_short_copies(output.wasm_mut())?;
    // These names end in a hash, which does not compress and is downloaded twice. A number does as well.
    let hashed = output.wasm_mut().imports.iter_mut().filter(|import| import.name.starts_with("__wbg_"));
    let renamed = Vec::from_iter(hashed.enumerate().map(|(n, import)| {
        let short = format!("__wbg_{n}");
        (std::mem::replace(&mut import.name, short.clone()), short)
    }));
    output.wasm_mut().emit_wasm_file(uncut)?;
    output.wasm_mut().exports.remove("core_verdict")?;
    walrus::passes::gc::run(output.wasm_mut());
    output.emit(dir)?;

    // See js/troth/src/trap.ts. The script keeps its instance in variables, so it is put in a function, to have several.
    let [script_file, types_file] = ["core.js", "core.d.ts"].map(|name| std::path::Path::new(dir).join(name));
    let mut script = std::fs::read_to_string(&script_file)?.replace("\nexport class ", "\nclass ");
    for (plain, changed) in [
        ("wasm = instance.exports;", "wasm = guard(instance.exports);"),
        ("export { initSync, __wbg_init as default };", "return { Core, load: __wbg_init };"),
    ] {
        if script.matches(plain).count() != 1 {
            return Err(format!("wasm-bindgen no longer writes `{plain}`, as this expects").into());
        }
        script = script.replace(plain, changed);
    }
    for (long, short) in renamed {
        script = script.replace(&long, &short);
    }
    std::fs::write(script_file, format!("export function newCore(guard = (exports) => exports) {{\n{script}\n}}\n"))?;
    let types = std::fs::read_to_string(&types_file)?
        + "export function newCore(guard?: (exports: object) => object): { Core: typeof Core, load: typeof __wbg_init };\n";
    Ok(std::fs::write(types_file, types)?)
}
