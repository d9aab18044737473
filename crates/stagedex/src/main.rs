//! The `stagedex` binary.

use mimalloc::MiMalloc;
use stagedex_core::memory::CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator<MiMalloc> = CountingAllocator(MiMalloc);

fn main() -> std::process::ExitCode {
    stagedex::cli::run()
}
