//! The shipped binary. It links nothing of `troth-lab`.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    troth_cli::main()
}
