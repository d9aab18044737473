//! A correct history passes, and each kind of damage to it violates the expected promise.

mod corrupted;
mod extended;
mod fixture;
mod publication;
