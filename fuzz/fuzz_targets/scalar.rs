#![no_main]

#[path = "../../crates/stagedex-scalar/tests/common/mod.rs"]
mod common;

use common::damage;

libfuzzer_sys::fuzz_target!(
    init: stagedex_fuzz::write_corpus(damage::create_samples()),
    |content: &[u8]| drop(damage::read_sample(content))
);
