//! The trained model: a transform, a quantizer and two levels of centroids.

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{BUFFER_ALIGNMENT, Error, FileRef, FileSource, Metric, Result, codec};

use crate::kernels::CentroidMatrix;
use crate::matrix::Matrix;
use crate::quantizer::Quantizer;
use crate::simd::Kernels;
use crate::transform::Transform;

/// All of a model except the centroids of its partitions.
#[derive(Serialize, Deserialize)]
pub(crate) struct ModelHeader {
    pub transform: Transform,
    pub quantizer: Quantizer,
    /// The top level. A group is a range of partitions whose centroids were trained together.
    pub group_centroids: Vec<f32>,
    /// The first partition of each group, followed by the partition count. No group is empty.
    pub group_starts: Vec<u32>,
    /// The number of sampled rows in each partition.
    pub partition_weights: Vec<f32>,
}

impl ModelHeader {
    /// Returns the start of a model file, which the centroids of the partitions follow.
    pub fn encode_prefix(&self) -> Bytes {
        let mut prefix = Vec::from(codec::encode(self));
        prefix.resize(prefix.len().next_multiple_of(BUFFER_ALIGNMENT), 0);
        let mut length = vec![0; BUFFER_ALIGNMENT];
        length[..8].copy_from_slice(&(prefix.len() as u64).to_le_bytes());
        [length, prefix].concat().into()
    }
}

/// Centroids and codebooks, which several segments may share.
pub struct VectorModel {
    pub(crate) header: ModelHeader,
    pub(crate) kernels: Kernels,
    centroids: Bytes,
    /// Built on first use, because a small task or a query needs only a few.
    group_matrices: Vec<OnceLock<CentroidMatrix>>,
}

impl VectorModel {
    pub fn open(file: &FileRef, files: &dyn FileSource) -> Result<Self> {
        let model = Self::parse(files.read_file(file)?);
        model.ok_or_else(|| Error::damaged_file(&file.path, "it is not a vector model"))
    }

    /// An upper limit on the memory that the model holds beside its file's content.
    pub fn heap_bytes(&self) -> usize {
        let padded_count = self.partition_count() + 32 * self.group_count();
        (padded_count + 8 * self.group_count() + 64) * (self.padded_dimension() * 33 / 32 + 20)
    }

    pub fn partition_count(&self) -> usize {
        self.header.partition_weights.len()
    }

    fn parse(content: Bytes) -> Option<Self> {
        let header_length = u64::from_le_bytes(*content.first_chunk()?) as usize;
        let (header, centroids) = content
            .get(BUFFER_ALIGNMENT..)?
            .split_at_checked(header_length)?;
        let header: ModelHeader = codec::decode(header).ok()?;
        let value_count = bytemuck::try_cast_slice::<_, f32>(centroids).ok()?.len();
        let (partition_count, dimension) = (
            header.partition_weights.len(),
            header.transform.padded_dimension(),
        );
        let group_count = header.group_starts.len().checked_sub(1)?;
        let is_consistent = header.transform.is_consistent()
            && header.quantizer.has_dimension(dimension)
            && group_count > 0
            && header.group_starts[0] == 0
            && value_count == partition_count * dimension
            && header.group_centroids.len() == group_count * dimension
            && header.group_starts.is_sorted_by(|a, b| a < b)
            && header.group_starts[group_count] as usize == partition_count;
        is_consistent.then(|| Self {
            header,
            kernels: Kernels::detect(),
            centroids: content.slice_ref(centroids),
            group_matrices: (0..group_count).map(|_| OnceLock::new()).collect(),
        })
    }

    pub(crate) fn metric(&self) -> Metric {
        self.header.transform.metric
    }

    pub(crate) fn padded_dimension(&self) -> usize {
        self.header.transform.padded_dimension()
    }

    pub(crate) fn quantizer(&self) -> &Quantizer {
        &self.header.quantizer
    }

    pub(crate) fn centroids(&self) -> Matrix<'_> {
        Matrix::new(
            bytemuck::cast_slice(&self.centroids),
            self.padded_dimension(),
        )
    }

    pub(crate) fn group_centroids(&self) -> Matrix<'_> {
        Matrix::new(&self.header.group_centroids, self.padded_dimension())
    }

    pub(crate) fn group_count(&self) -> usize {
        self.group_matrices.len()
    }

    pub(crate) fn get_group_partitions(&self, group: usize) -> Range<usize> {
        self.header.group_starts[group] as usize..self.header.group_starts[group + 1] as usize
    }

    pub(crate) fn get_group_matrix(&self, group: usize) -> &CentroidMatrix {
        self.group_matrices[group].get_or_init(|| {
            let centroids = self
                .centroids()
                .slice_rows(self.get_group_partitions(group));
            CentroidMatrix::new(self.kernels, centroids)
        })
    }
}
