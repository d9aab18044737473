//! The trained model: a transform, a quantizer, two levels of centroids and perhaps a projection.
//!
//! With a projection, rows are assigned and scanned in its space, and refined from refine files.
//! Without one, the scan space is the model's space, and partition files hold 8-bit residuals.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::OnceLock;

use bytemuck::{cast_slice, pod_read_unaligned};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stagedex_core::{BUFFER_ALIGNMENT, Error, FileRef, FileSource, Metric, Result, codec};

use crate::compact_centroid::{CompactCentroid, CompactVector};
use crate::legacy::kernels::CentroidMatrix;
use crate::legacy::projection::{Projection, ProjectionParameters, get_code_shape};
use crate::legacy::quantizer::{CodeShape, Quantizer};
use crate::matrix::Matrix;
use crate::simd::{Kernels, prefetch};
use crate::transform::{Transform, ZEROS};

#[derive(Clone, Serialize, Deserialize)]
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

/// A model of format 1 has no options.
#[derive(Default, Serialize, Deserialize)]
struct ModelOptions {
    scale: Option<f32>,
    projection: Option<ProjectionParameters>,
}

/// Returns `vectors`, which are in the model's space, in the scan space.
pub(crate) fn convert_to_scan_space<'a>(
    projection: Option<&Projection>,
    vectors: Matrix<'a>,
) -> Cow<'a, [f32]> {
    let Some(projection) = projection else {
        return vectors.values.into();
    };
    let mut projected = Vec::new();
    projection.append_rows(vectors, &mut projected);
    projected.into()
}

pub(crate) fn get_centroid_bytes(padded_dimension: usize, shape: CodeShape) -> usize {
    if shape.is_projected {
        CompactCentroid::get_record_bytes(padded_dimension, shape.scan_dimension)
    } else {
        padded_dimension * size_of::<f32>()
    }
}

/// Centroids and codebooks, which several segments may share.
// See `PartitionFile` for the alignment.
#[repr(align(64))]
pub struct VectorModel {
    pub(crate) header: ModelHeader,
    pub(crate) kernels: Kernels,
    pub(crate) shape: CodeShape,
    projection: Option<Projection>,
    /// The origin of [`RefineCode`].
    pub(crate) refine_origin: Vec<f32>,
    centroids: Bytes,
    pub(crate) centroid_bytes: usize,
    /// Built on first use, because a small task or a query needs only a few.
    group_matrices: Vec<OnceLock<CentroidMatrix>>,
    scan_group_centroids: OnceLock<Vec<f32>>,
    /// The norm of each centroid, and the largest.
    centroid_norms: OnceLock<(Vec<f32>, f32)>,
    uncentered_norms: OnceLock<Vec<f32>>,
}

impl VectorModel {
    pub fn open(file: &FileRef, files: &dyn FileSource) -> Result<Self> {
        let model = Self::parse(files.read_file(file)?);
        model.ok_or_else(|| Error::damaged_file(&file.path, "it is not a vector model"))
    }

    /// An upper limit on the memory that the model holds beside its file's content.
    pub fn heap_bytes(&self) -> usize {
        let axis_count = usize::from(self.shape.is_projected) * self.shape.scan_dimension;
        let count_bytes = |row_count, dimension| row_count * (dimension * 33 / 32 + 20);
        let padded_count = self.partition_count() + 32 * self.group_count();
        count_bytes(padded_count, self.get_routing_dimension())
            + self.partition_count() * size_of::<f32>()
            + count_bytes(
                5 * axis_count + 12 * self.group_count() + 64,
                self.padded_dimension(),
            )
    }

    pub fn partition_count(&self) -> usize {
        self.header.partition_weights.len()
    }

    fn parse(content: Bytes) -> Option<Self> {
        let (lengths, sections) = content.split_at_checked(BUFFER_ALIGNMENT)?;
        let [header_length, options_length, ..]: [u64; 8] = pod_read_unaligned(lengths);
        let (header, sections) = sections.split_at_checked(header_length as usize)?;
        let (options, centroids) = sections.split_at_checked(options_length as usize)?;
        let options: ModelOptions = match options {
            [] => ModelOptions::default(),
            _ => codec::decode_stored(options).ok()?,
        };
        let header = codec::decode::<ModelHeader>(header).ok();
        let mut header = header.filter(|header| header.transform.is_consistent())?;
        header.transform.scale = options.scale.unwrap_or(1.0);
        let (kernels, dimension) = (Kernels::detect(), header.transform.padded_dimension());
        let shape = get_code_shape(dimension, options.projection.is_some());
        let projection = match options.projection {
            Some(parameters) => Some(Projection::new(parameters, dimension)?),
            None => None,
        };
        let centroid_bytes = get_centroid_bytes(dimension, shape);
        let partition_count = header.partition_weights.len();
        let group_count = header.group_starts.len().checked_sub(1)?;
        let is_consistent = header.quantizer.has_shape(shape)
            && group_count > 0
            && header.group_starts[0] == 0
            && bytemuck::try_cast_slice::<_, f32>(centroids).is_ok()
            && centroids.len() == partition_count * centroid_bytes
            && header.group_centroids.len() == group_count * dimension
            && header.group_starts.is_sorted_by(|a, b| a < b)
            && header.group_starts[group_count] as usize == partition_count;
        is_consistent.then(|| Self {
            refine_origin: header.transform.compute_origin(kernels),
            header,
            kernels,
            shape,
            projection,
            centroids: content.slice_ref(centroids),
            centroid_bytes,
            group_matrices: (0..group_count).map(|_| OnceLock::new()).collect(),
            scan_group_centroids: OnceLock::new(),
            centroid_norms: OnceLock::new(),
            uncentered_norms: OnceLock::new(),
        })
    }

    pub(crate) fn metric(&self) -> Metric {
        self.header.transform.metric
    }

    #[inline]
    pub(crate) fn padded_dimension(&self) -> usize {
        self.refine_origin.len()
    }

    pub(crate) fn quantizer(&self) -> &Quantizer {
        &self.header.quantizer
    }

    pub(crate) fn projection(&self) -> Option<&Projection> {
        self.projection.as_ref()
    }

    #[inline]
    fn get_centroid_records(&self, partitions: Range<usize>) -> &[u8] {
        &self.centroids
            [partitions.start * self.centroid_bytes..partitions.end * self.centroid_bytes]
    }

    #[inline]
    pub(crate) fn prefetch_centroid(&self, partition: usize) {
        prefetch(self.get_centroid_records(partition..partition + 1));
    }

    /// The model must have no projection.
    #[inline]
    pub(crate) fn get_centroid(&self, partition: usize) -> &[f32] {
        debug_assert!(!self.shape.is_projected);
        cast_slice(self.get_centroid_records(partition..partition + 1))
    }

    /// Returns `None` if the model has no projection.
    #[inline]
    pub(crate) fn get_compact_centroid(&self, partition: usize) -> Option<CompactCentroid<'_>> {
        let record = self.get_centroid_records(partition..partition + 1);
        self.shape
            .is_projected
            .then(|| CompactCentroid::parse(record, self.shape.scan_dimension))
    }

    /// Returns the squared distance from `vector`, which is in the model's space, to a centroid.
    #[inline]
    pub(crate) fn compute_centroid_distance(&self, vector: &[f32], partition: usize) -> f32 {
        match self.get_compact_centroid(partition) {
            Some(centroid) => centroid.full.compute_distance(self.kernels, vector),
            None => self
                .kernels
                .compute_squared_distance(vector, self.get_centroid(partition)),
        }
    }

    #[inline]
    pub(crate) fn compute_centroid_dot(&self, vector: &[f32], partition: usize) -> f32 {
        match self.get_compact_centroid(partition) {
            Some(CompactCentroid { full, .. }) => {
                full.step * self.kernels.compute_code_dot(vector, full.code)
            }
            None => self
                .kernels
                .compute_dot(vector, self.get_centroid(partition)),
        }
    }

    /// Returns the norm of each centroid, and the largest. One that overflowed is `f32::MAX`.
    pub(crate) fn get_centroid_norms(&self) -> &(Vec<f32>, f32) {
        self.centroid_norms.get_or_init(|| {
            let zeros = &ZEROS[..self.padded_dimension()];
            let compute_norm = |it| {
                self.compute_centroid_distance(zeros, it)
                    .sqrt()
                    .min(f32::MAX)
            };
            let norms: Vec<_> = (0..self.partition_count()).map(compute_norm).collect();
            let max_norm = norms.iter().copied().fold(0.0, f32::max);
            (norms, max_norm)
        })
    }

    /// Returns the distance of each centroid from the image of the zero vector.
    pub(crate) fn get_uncentered_norms(&self) -> &[f32] {
        self.uncentered_norms.get_or_init(|| {
            let compute_norm = |it| {
                self.compute_centroid_distance(&self.refine_origin, it)
                    .sqrt()
            };
            (0..self.partition_count()).map(compute_norm).collect()
        })
    }

    /// Returns the centroids of `partitions` in the model's space.
    pub(crate) fn decode_centroids(&self, partitions: Range<usize>) -> Cow<'_, [f32]> {
        self.decode_vectors(partitions, |centroid| centroid.full)
    }

    /// Returns the centroids of `partitions` in the scan space.
    pub(crate) fn decode_scan_centroids(&self, partitions: Range<usize>) -> Cow<'_, [f32]> {
        self.decode_vectors(partitions, |centroid| centroid.projected)
    }

    fn decode_vectors(
        &self,
        partitions: Range<usize>,
        select: impl Fn(CompactCentroid<'_>) -> CompactVector<'_>,
    ) -> Cow<'_, [f32]> {
        if !self.shape.is_projected {
            return cast_slice(self.get_centroid_records(partitions)).into();
        }
        let mut values = Vec::with_capacity(partitions.len() * self.shape.scan_dimension);
        for centroid in partitions.filter_map(|partition| self.get_compact_centroid(partition)) {
            select(centroid).append_values(self.kernels, &mut values);
        }
        values.into()
    }

    pub(crate) fn group_centroids(&self) -> Matrix<'_> {
        Matrix::new(&self.header.group_centroids, self.padded_dimension())
    }

    /// Returns [`Self::group_centroids`] in the scan space.
    pub(crate) fn get_scan_group_centroids(&self) -> Matrix<'_> {
        let convert = || convert_to_scan_space(self.projection(), self.group_centroids()).into();
        let values: &[f32] = self.scan_group_centroids.get_or_init(convert);
        Matrix::new(values, self.shape.scan_dimension)
    }

    pub(crate) fn group_count(&self) -> usize {
        self.group_matrices.len()
    }

    pub(crate) fn get_group_partitions(&self, group: usize) -> Range<usize> {
        self.header.group_starts[group] as usize..self.header.group_starts[group + 1] as usize
    }

    /// Returns the dimension of [`Self::get_group_matrix`].
    fn get_routing_dimension(&self) -> usize {
        if self.metric() == Metric::Dot {
            self.padded_dimension()
        } else {
            self.shape.scan_dimension
        }
    }

    /// Returns the centroids of `group` in the scan space or, under dot, in the model's space.
    pub(crate) fn get_group_matrix(&self, group: usize) -> &CentroidMatrix {
        self.group_matrices[group].get_or_init(|| {
            let partitions = self.get_group_partitions(group);
            let centroids = if self.metric() == Metric::Dot {
                self.decode_centroids(partitions)
            } else {
                self.decode_scan_centroids(partitions)
            };
            let centroids = Matrix::new(&centroids, self.get_routing_dimension());
            CentroidMatrix::new(self.kernels, centroids)
        })
    }
}
