//! SQL filters and the scalar index.
//!
//! [`Filter::parse`] checks a predicate against a schema. A [`Matcher`] tests, counts and lists its
//! rows, through the segments of [`ScalarIndex`], the fragments' key ranges, loaded [`ColumnValues`],
//! and reads of whatever those do not decide. [`RowBuckets`] let a search skip most other rows of
//! its own index files.

mod blocks;
mod buckets;
mod dictionary;
mod filter;
mod index;
mod key_order;
mod matcher;
mod number_scale;
mod order_encoder;
mod row_set;
mod select;
mod value;
mod value_type;

pub use blocks::{ColumnValues, KeyHashes, LoadedColumn, NULL_CODE, RowBlock, RowBlocks};
pub use buckets::{BucketFilter, RowBuckets, SegmentColumn};
pub use filter::{Filter, Literal, TextMatch};
pub use index::ScalarIndex;
pub use key_order::KeyOrder;
pub use matcher::{
    FilterScope, FilterSources, FirstMatches, MatchEstimate, Matcher, TEST_BATCH_LENGTH,
};
pub use number_scale::NumberScale;
pub use row_set::{RowSet, create_slices};
pub use select::{ColumnIndex, select_rows};
pub use value::Value;
pub use value_type::ValueType;
