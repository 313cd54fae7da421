//! `troth-plain-glue MODULE.wasm NAME DIR` writes `NAME.js`, its types and `NAME_bg.wasm` to DIR, as wasm-bindgen would.

use std::error::Error;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, module, name, dir] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: troth-plain-glue MODULE.wasm NAME DIR".into());
    };
    let mut glue = wasm_bindgen_cli_support::Bindgen::new();
    glue.input_path(module).out_name(name).web(true)?.typescript(true).omit_default_module_path(true);
    Ok(glue.remove_producers_section(true).remove_name_section(true).generate(dir)?)
}
