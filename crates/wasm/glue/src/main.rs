//! `troth-glue MODULE.wasm DIR` writes `core.js`, its types and `core_bg.wasm` to DIR.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, module, dir] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: troth-glue MODULE.wasm DIR".into());
    };
    let mut glue = wasm_bindgen_cli_support::Bindgen::new();
    glue.input_path(module).out_name("core").web(true)?.typescript(true).omit_default_module_path(false);
    Ok(glue.remove_name_section(true).remove_producers_section(true).generate(dir)?)
}
