//! The benchmark, the demo, the liars and fault injection. `troth` launches it for those commands.

#[global_allocator]
static ALLOCATOR: troth_node::allocator::Allocator = troth_node::allocator::Allocator;

fn main() -> std::process::ExitCode {
    troth_lab::commands::main()
}
