//! The benchmark, the demo, the liars and fault injection. `troth` launches it for those commands.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    troth_lab::commands::main()
}
