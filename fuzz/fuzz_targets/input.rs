#![no_main]

#[path = "../../crates/stagedex-rows/tests/integration/input/common/mod.rs"]
mod common;

use common::damage;

libfuzzer_sys::fuzz_target!(
    init: {
        // The reader catches the panics of other crates' decoders. Any other panic still aborts.
        std::panic::set_hook(Box::new(|_| ()));
        stagedex_fuzz::write_corpus(damage::create_samples());
    },
    |content: &[u8]| drop(damage::read_sample(content))
);
