//! The trained model: a transform, two levels of centroids, and perhaps a projection.
//!
//! The centroids of the groups follow those of the partitions, and are numbered after them. They
//! anchor the lists of outliers.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::OnceLock;

use bytemuck::{cast_slice, try_cast_slice};
use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use stagedex_core::{BUFFER_ALIGNMENT, Error, FileRef, FileSource, Metric, Result, codec};

use crate::compact_centroid::CompactCentroid;
use crate::kernels::CentroidMatrix;
use crate::matrix::Matrix;
use crate::outlier_test::{OutlierParameters, OutlierTest};
use crate::projection::Projection;
use crate::shape::CodeShape;
use crate::simd::{Kernels, prefetch, prefetch_unaligned};
use crate::transform::{Transform, ZEROS};

#[derive(Clone, Serialize, Deserialize)]
pub struct ModelHeader {
    pub transform: Transform,
    /// That of `transform`, which does not encode it.
    pub scale: f32,
    /// See [`Projection`].
    pub axes: Option<Bytes>,
    pub outlier_parameters: Option<OutlierParameters>,
    /// A group is a range of partitions whose centroids were trained together. This has the first
    /// partition of each, followed by the partition count. No group is empty.
    pub group_starts: Vec<u32>,
    /// The number of sampled rows in each partition.
    pub partition_weights: Vec<f32>,
    /// The median squared distance of those rows from their centroid.
    pub squared_radii: Vec<f32>,
    /// The median of `squared_radii`, and the value that only a few rows' partitions exceed.
    pub usual_squared_radii: [f32; 2],
}

impl ModelHeader {
    /// Returns the start of a model file, which the results of [`encode_centroids`] follow.
    pub fn encode_prefix(&self) -> Bytes {
        let header = codec::encode(self);
        let mut prefix = [&(header.len() as u64).to_le_bytes(), &header[..]].concat();
        prefix.resize(prefix.len().next_multiple_of(BUFFER_ALIGNMENT), 0);
        prefix.into()
    }
}

pub fn get_centroid_bytes(shape: CodeShape) -> usize {
    if shape.is_projected {
        CompactCentroid::get_record_bytes(shape.dimension, shape.get_code_dimension())
    } else {
        shape.dimension * size_of::<f32>()
    }
}

/// Returns the size of the part of a centroid that is in the routing space.
pub fn get_routing_centroid_bytes(shape: CodeShape) -> usize {
    if shape.is_projected {
        shape.get_routing_dimension()
    } else {
        get_centroid_bytes(shape)
    }
}

pub fn encode_centroids(projection: Option<&Projection>, centroids: Matrix<'_>) -> Bytes {
    let Some(projection) = projection else {
        return Bytes::copy_from_slice(cast_slice(centroids.values));
    };
    let mut records = Vec::new();
    for centroid in centroids.rows() {
        let vectors = [centroid, &projection.project_query(centroid)];
        CompactCentroid::append_record(Kernels::detect(), vectors, &mut records);
    }
    records.into()
}

/// The distances of a centroid from the model's center, and from the image of the zero vector.
#[derive(Clone, Copy)]
pub struct CentroidNorms {
    pub centered: f32,
    pub uncentered: f32,
}

impl CentroidNorms {
    /// Returns zero if the uncentered centroid has no direction.
    #[inline]
    pub fn get_inverse_uncentered(self) -> f32 {
        if self.uncentered > 1e-15 {
            self.uncentered.recip()
        } else {
            0.0
        }
    }
}

/// Several segments may share a model.
// See `ResidentFile` for the alignment.
#[repr(align(64))]
pub struct VectorModel {
    pub header: ModelHeader,
    pub kernels: Kernels,
    pub shape: CodeShape,
    pub projection: Option<Projection>,
    pub outlier_test: Option<OutlierTest>,
    /// The image of the zero vector.
    pub origin: Vec<f32>,

    centroids: Bytes,
    pub centroid_bytes: usize,
    // These are built on first use, because a small task needs only a few.
    group_matrices: Vec<OnceLock<CentroidMatrix>>,
    routing_groups: OnceLock<Vec<f32>>,
    centroid_norms: OnceLock<Vec<CentroidNorms>>,
}

impl VectorModel {
    pub fn open(file: &FileRef, files: &dyn FileSource) -> Result<Self> {
        let mut content = files.read_file(file)?;
        // The top level's draft is an intermediate file, which has no alignment.
        if !content.as_ptr().cast::<f32>().is_aligned() {
            content = stagedex_core::copy_aligned(&[content]);
        }
        let model = Self::parse(content);
        model.ok_or_else(|| Error::damaged_file(&file.path, "it is not a vector model"))
    }

    /// Opens a model with all that searches use, and returns it with its size in memory.
    pub fn load(file: &FileRef, files: &dyn FileSource) -> Result<(Self, u64)> {
        let model = Self::open(file, files)?;
        for group in 0..model.group_count() {
            model.get_group_matrix(group);
        }
        model.get_centroid_norms(0);
        let count_bytes = |row_count, dimension| row_count * (dimension * 33 / 32 + 28);
        let centroid_count = model.partition_count() + 48 * model.group_count();
        let header_bytes = file.content_length - model.centroids.len() as u64;
        let heap_bytes = count_bytes(centroid_count, model.shape.get_routing_dimension()) as u64
            + header_bytes * 4 / 3;
        Ok((model, file.content_length + heap_bytes))
    }

    fn parse(content: Bytes) -> Option<Self> {
        let mut rest = &content[..];
        let header_length = rest.try_get_u64_le().ok()? as usize;
        let header = codec::decode::<ModelHeader>(rest.get(..header_length)?).ok();
        let mut header = header.filter(|header| header.transform.is_consistent())?;
        header.transform.scale = header.scale;
        let centroids =
            content.get((size_of::<u64>() + header_length).next_multiple_of(BUFFER_ALIGNMENT)..)?;
        let (kernels, dimension) = (Kernels::detect(), header.transform.padded_dimension());
        let shape = CodeShape::new(dimension, header.axes.is_some());
        let projection = match &header.axes {
            Some(axes) => Some(Projection::new(axes.clone(), dimension)?),
            None => None,
        };
        let outlier_test = match &header.outlier_parameters {
            Some(parameters) => Some(OutlierTest::new(parameters, shape)?),
            None => None,
        };
        let (centroid_bytes, partition_count) =
            (get_centroid_bytes(shape), header.partition_weights.len());
        let group_count = header.group_starts.len().checked_sub(1)?;
        let is_consistent = group_count > 0
            && header.group_starts[0] == 0
            && header.group_starts.is_sorted_by(|a, b| a < b)
            && header.group_starts[group_count] as usize == partition_count
            && header.squared_radii.len() == partition_count
            && try_cast_slice::<_, f32>(centroids).is_ok()
            && centroids.len() == (partition_count + group_count) * centroid_bytes;
        is_consistent.then(|| Self {
            origin: header.transform.compute_origin(kernels),

            header,
            kernels,
            shape,
            projection,
            outlier_test,
            centroids: content.slice_ref(centroids),
            centroid_bytes,
            group_matrices: (0..group_count).map(|_| OnceLock::new()).collect(),
            routing_groups: OnceLock::new(),
            centroid_norms: OnceLock::new(),
        })
    }

    pub fn metric(&self) -> Metric {
        self.header.transform.metric
    }

    pub fn partition_count(&self) -> usize {
        self.header.partition_weights.len()
    }

    pub fn group_count(&self) -> usize {
        self.group_matrices.len()
    }

    /// Returns the numbers of the groups' centroids.
    pub fn get_group_centroids(&self) -> Range<usize> {
        self.partition_count()..self.partition_count() + self.group_count()
    }

    pub fn get_group_partitions(&self, group: usize) -> Range<usize> {
        self.header.group_starts[group] as usize..self.header.group_starts[group + 1] as usize
    }

    /// Returns the number of the centroid under which the outliers of `partition` are listed.
    pub fn find_group_centroid(&self, partition: u32) -> u32 {
        let group = self
            .header
            .group_starts
            .partition_point(|&start| start <= partition)
            - 1;
        (self.partition_count() + group) as u32
    }

    /// Returns the squared radius with which the outlier test compares a residual from `partition`.
    /// That of a partition of duplicates or of few sampled rows says nothing about other rows, and
    /// the widest partitions consist of outliers.
    pub fn get_usual_squared_radius(&self, partition: u32) -> f32 {
        let [typical, wide] = self.header.usual_squared_radii;
        self.header.squared_radii[partition as usize]
            .max(typical)
            .min(wide)
    }

    pub fn typical_squared_radius(&self) -> f32 {
        self.header.usual_squared_radii[0]
    }

    #[inline]
    pub fn get_centroid_records(&self, centroids: Range<usize>) -> &[u8] {
        &self.centroids[centroids.start * self.centroid_bytes..centroids.end * self.centroid_bytes]
    }

    #[inline]
    pub fn prefetch_centroid(&self, centroid: usize) {
        prefetch(self.get_centroid_records(centroid..centroid + 1));
    }

    /// Starts to load only what a compact centroid has in the routing space.
    #[inline]
    pub fn prefetch_routing_centroid(&self, centroid: usize) {
        let record = self.get_centroid_records(centroid..centroid + 1);
        prefetch(&record[..1]);
        prefetch_unaligned(
            &record[record.len() - self.shape.get_code_dimension()..]
                [..self.shape.get_routing_dimension()],
        );
    }

    /// The model must have no projection.
    #[inline]
    pub fn get_centroid(&self, centroid: usize) -> &[f32] {
        debug_assert!(!self.shape.is_projected);
        cast_slice(self.get_centroid_records(centroid..centroid + 1))
    }

    /// Returns `None` if the model has no projection.
    #[inline]
    pub fn get_compact_centroid(&self, centroid: usize) -> Option<CompactCentroid<'_>> {
        let record = self.get_centroid_records(centroid..centroid + 1);
        self.shape
            .is_projected
            .then(|| CompactCentroid::parse(record, self.shape.get_code_dimension()))
    }

    /// Returns a centroid in the code space, which it may decode into `buffer`.
    #[inline]
    pub fn get_code_centroid<'a>(&'a self, centroid: usize, buffer: &'a mut Vec<f32>) -> &'a [f32] {
        let Some(CompactCentroid { projected, .. }) = self.get_compact_centroid(centroid) else {
            return self.get_centroid(centroid);
        };
        buffer.resize(projected.code.len(), 0.0);
        self.kernels
            .decode_difference(&ZEROS, projected.code, projected.step, buffer);
        buffer
    }

    /// Returns the squared distance from `vector`, which is in the model's space, to a centroid.
    #[inline]
    pub fn compute_centroid_distance(&self, vector: &[f32], centroid: usize) -> f32 {
        match self.get_compact_centroid(centroid) {
            Some(compact) => compact.full.compute_distance(self.kernels, vector),
            None => self
                .kernels
                .compute_squared_distance(vector, self.get_centroid(centroid)),
        }
    }

    #[inline]
    pub fn compute_centroid_dot(&self, vector: &[f32], centroid: usize) -> f32 {
        match self.get_compact_centroid(centroid) {
            Some(CompactCentroid { full, .. }) => {
                full.step * self.kernels.compute_code_dot(vector, full.code)
            }
            None => self
                .kernels
                .compute_dot(vector, self.get_centroid(centroid)),
        }
    }

    pub fn compute_centroid_norms(&self, centroid: usize) -> CentroidNorms {
        CentroidNorms {
            centered: self
                .compute_centroid_distance(&ZEROS[..self.shape.dimension], centroid)
                .sqrt(),
            uncentered: self
                .compute_centroid_distance(&self.origin, centroid)
                .sqrt(),
        }
    }

    /// Like [`Self::compute_centroid_norms`], from a cache of all centroids.
    #[inline]
    pub fn get_centroid_norms(&self, centroid: usize) -> CentroidNorms {
        let centroids = 0..self.get_group_centroids().end;
        let compute_all = || {
            centroids
                .map(|it| self.compute_centroid_norms(it))
                .collect()
        };
        self.centroid_norms.get_or_init(compute_all)[centroid]
    }

    /// Returns `centroids` in the model's space.
    pub fn decode_centroids(&self, centroids: Range<usize>) -> Cow<'_, [f32]> {
        if !self.shape.is_projected {
            return cast_slice(self.get_centroid_records(centroids)).into();
        }
        let mut values = Vec::with_capacity(centroids.len() * self.shape.dimension);
        for compact in centroids.filter_map(|it| self.get_compact_centroid(it)) {
            compact.full.append_values(self.kernels, &mut values);
        }
        values.into()
    }

    /// Returns `centroids` in the routing space.
    pub fn decode_routing_centroids(&self, centroids: Range<usize>) -> Vec<f32> {
        let dimension = self.shape.get_routing_dimension();
        let (mut values, mut buffer) =
            (Vec::with_capacity(centroids.len() * dimension), Vec::new());
        for centroid in centroids {
            values.extend_from_slice(&self.get_code_centroid(centroid, &mut buffer)[..dimension]);
        }
        values
    }

    /// Returns the centroids of the groups in the routing space.
    pub fn get_routing_groups(&self) -> Matrix<'_> {
        let values = self
            .routing_groups
            .get_or_init(|| self.decode_routing_centroids(self.get_group_centroids()));
        Matrix::new(values, self.shape.get_routing_dimension())
    }

    /// Returns the centroids of the partitions of `group` in the routing space.
    pub fn get_group_matrix(&self, group: usize) -> &CentroidMatrix {
        self.group_matrices[group].get_or_init(|| {
            let centroids = self.decode_routing_centroids(self.get_group_partitions(group));
            CentroidMatrix::new(
                self.kernels,
                Matrix::new(&centroids, self.shape.get_routing_dimension()),
            )
        })
    }
}
