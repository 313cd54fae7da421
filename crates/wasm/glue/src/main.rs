//! `troth-glue MODULE.wasm DIR UNCUT.wasm` writes `core.js`, its types and `core_bg.wasm` to DIR.
//!
//! Only tests call `Core.verdict`, so it is cut out of what phones download, and the module that still has it is written
//! to UNCUT.wasm. The cut comes after linking, so the two share the very same code for all else.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, module, dir, uncut] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: troth-glue MODULE.wasm DIR UNCUT.wasm".into());
    };
    let mut glue = wasm_bindgen_cli_support::Bindgen::new();
    glue.input_path(module).out_name("core").web(true)?.typescript(true).omit_default_module_path(true);
    let mut output = glue.remove_name_section(true).remove_producers_section(true).generate_output()?;
    output.wasm_mut().emit_wasm_file(uncut)?;
    output.wasm_mut().exports.remove("core_verdict")?;
    walrus::passes::gc::run(output.wasm_mut());
    output.emit(dir)?;

    // See js/troth/src/trap.ts.
    let (file, plain) = (std::path::Path::new(dir).join("core.js"), "wasm = instance.exports;");
    let script = std::fs::read_to_string(&file)?;
    if script.matches(plain).count() != 1 {
        return Err("wasm-bindgen no longer takes the module's exports in the way that this expects".into());
    }
    let guarded = "wasm = __wbg_init.guard?.(instance.exports) ?? instance.exports;";
    Ok(std::fs::write(file, script.replace(plain, guarded))?)
}
