//! Checks every file of a version, and that each index holds each row that it covers once.
//!
//! A [`Verification`] plans rounds of tasks. Any process that has the manifest can [`run_task`], which
//! blocks, and whose output is a few checksums. See `journal/verify.md`.

mod check;
mod columns;
mod files;
mod task;
mod verification;

pub use check::run_task;
pub use files::ReadObject;
pub use task::{VerifyOutput, VerifyTask};
pub use verification::Verification;
