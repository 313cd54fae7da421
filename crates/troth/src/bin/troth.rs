//! The shipped binary. It links nothing of `troth-lab`.

#[global_allocator]
static ALLOCATOR: troth_node::allocator::Allocator = troth_node::allocator::Allocator;

fn main() -> std::process::ExitCode {
    troth_cli::main()
}
