//! SQL filters and the scalar index.
//!
//! [`Filter::parse`] checks a predicate against a schema, and [`select_rows`] evaluates it through
//! the segments of [`ScalarIndex`] and a scan of whatever they do not decide.

mod bit_sets;
mod filter;
mod index;
mod ranks;
mod row_set;
mod select;
mod value;

pub use bit_sets::select_bit_sets;
pub use filter::Filter;
pub use index::ScalarIndex;
pub use ranks::{ColumnTest, SegmentRanks};
pub use row_set::RowSet;
pub use select::{ColumnIndex, Selection, select_rows};
