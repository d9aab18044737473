//! Stored files, and the store client against mock providers.

mod files;
mod providers;
