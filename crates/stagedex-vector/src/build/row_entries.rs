//! Encodes rows outside a build, with the result that a shuffle task gives their copies.

use stagedex_core::Metric;

use super::assign::Assigner;
use super::record::ShuffledCopy;
use super::row_encoder::{EncodedRow, RowEncoder};
use super::shuffle::{append_code_rows, is_encodable};
use crate::kernels::QuantizedRows;
use crate::list::{EXTRA_COPY_BIT, ListFormat};
use crate::matrix::Matrix;
use crate::model::VectorModel;
use crate::refine_file::{RefineCode, RefineEncoder};

/// What an index has of a row.
pub struct RowEntry {
    /// The nearest one.
    pub partition: u32,
    /// The first word of the row's scan code in `partition`, and its factors.
    pub words: [u32; 2],
    /// The refine record if the model has a projection, and otherwise the row's record.
    pub record: Vec<u8>,
}

pub struct EntryEncoder<'a> {
    model: &'a VectorModel,
    assigner: Assigner<'a>,
    encoder: RowEncoder<'a>,
    refine_encoder: RefineEncoder,
}

impl<'a> EntryEncoder<'a> {
    pub fn new(model: &'a VectorModel) -> Self {
        Self {
            model,
            assigner: Assigner::new(model),
            encoder: RowEncoder::new(model),
            refine_encoder: RefineEncoder::new(model.shape.dimension),
        }
    }

    /// Returns `None` if an index has no code of `vector`.
    pub fn encode_vector(&mut self, vector: &[f32]) -> Option<RowEntry> {
        let (model, transform) = (self.model, &self.model.header.transform);
        let (mut refine_record, mut transformed) = (None, Vec::new());
        if model.shape.is_projected {
            let record = refine_record.insert(Vec::new());
            self.refine_encoder.append_record(Some(vector), record);
            RefineCode::decode(record, transform)?.append_vector(&model.origin, &mut transformed);
        } else {
            transform.append_row(model.kernels, vector, &mut transformed);
        }
        if !is_encodable(model.kernels.compute_dot(&transformed, &transformed)) {
            return None;
        }
        let (mut code_vector, mut routing_rows) = (Vec::new(), QuantizedRows::default());
        let rows = Matrix::new(&transformed, model.shape.dimension);
        append_code_rows(model, rows, &mut code_vector, &mut routing_rows);
        let rows = Matrix::new(&code_vector, code_vector.len());
        let partitions = self.assigner.assign_rows(rows, &routing_rows)[0];
        let row = EncodedRow {
            row: 0,
            partitions,
            vector: &code_vector,
            refine_record: refine_record.as_deref(),
        };
        let format = &ListFormat::new(model.shape, model.metric() == Metric::Dot).rows;
        let (mut record, mut words) = (Vec::new(), None);
        self.encoder
            .encode_rows(&[row], &mut record, |_, _, content| {
                let copy = ShuffledCopy { format, content };
                if copy.get_row_word() & EXTRA_COPY_BIT == 0 {
                    words = Some(copy.get_entry_words());
                }
            });
        Some(RowEntry {
            partition: partitions.nearest,
            words: words?,
            record: refine_record.unwrap_or(record),
        })
    }
}
