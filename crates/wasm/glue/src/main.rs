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
    Ok(output.emit(dir)?)
}
