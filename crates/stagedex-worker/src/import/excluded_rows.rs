//! The rows of an import's task that its upsert discards.

use bytes::Bytes;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use stagedex_build::RowSet;
use stagedex_core::{Error, FragmentId, Result};
use stagedex_rows::{Input, InputPart};
use stagedex_table::NewFragment;

/// Indexes into the rows that a task's parts have together, without those that a snapshot deletes.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(into = "Bytes", try_from = "Bytes")]
pub(super) struct ExcludedRows(RoaringTreemap);

impl ExcludedRows {
    /// Returns those of `rows` that are in the `fragments` of one task, and advances `next_id` past these.
    pub fn from_fragments(
        rows: &RowSet,
        fragments: &[NewFragment],
        next_id: &mut FragmentId,
    ) -> Self {
        let (mut indexes, mut first_row) = (RoaringTreemap::new(), 0);
        for fragment in fragments.iter().filter(|it| it.row_count > 0) {
            let offsets = rows.0.get(next_id).into_iter().flatten();
            indexes.extend(offsets.map(|offset| first_row + u64::from(offset)));
            first_row += u64::from(fragment.row_count);
            *next_id += 1;
        }
        Self(indexes)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns `part` of `input` without its excluded rows. It is called for each part, in order.
    pub fn select_next_part(&mut self, input: &Input, part: &InputPart) -> Result<Input> {
        if self.0.is_empty() {
            return Ok(input.select_part(part, []));
        }
        let row_count = input.count_part_rows(part)?;
        let selected = input.select_part(part, self.0.iter().take_while(|&row| row < row_count));
        self.0 = self
            .0
            .iter()
            .filter_map(|row| row.checked_sub(row_count))
            .collect();
        Ok(selected)
    }
}

impl From<ExcludedRows> for Bytes {
    fn from(ExcludedRows(mut indexes): ExcludedRows) -> Self {
        let mut content = Vec::new();
        indexes.optimize();
        (indexes.serialize_into(&mut content)).expect("a write to memory succeeds");
        content.into()
    }
}

impl TryFrom<Bytes> for ExcludedRows {
    type Error = Error;

    fn try_from(content: Bytes) -> Result<Self> {
        let indexes = RoaringTreemap::deserialize_from(&*content);
        indexes.map(Self).map_err(Error::internal)
    }
}
