//! The distribution of the rows: groups of similar rows, such as the chunks of documents, in topics.

use ndarray::Axis;

use crate::sampler::{Matrix, Sampler, select_rows};

#[derive(Clone, Copy, Debug)]
pub struct Geometry {
    pub dimension: usize,
    /// The standard deviation of an axis falls with this power of its rank.
    decay: f32,
    /// Zero if the groups have no topics.
    topic_count: usize,
    /// The distance of a group from its topic, relative to the distance of a topic from the origin.
    topic_spread: f32,
    /// The median lengths of two kinds of groups. The lengths are log-normal.
    group_lengths: [f32; 2],
    /// The share of the rows that are in groups of the second kind.
    long_share: f32,
    /// The distance of a row from its group, relative to the distance of a group from its topic.
    group_spread: f32,
    /// The standard deviation of the logarithm of the norms, which are 1 if it is zero. With `None`, the
    /// rows keep their norms.
    norm_deviation: Option<f32>,
}

impl Geometry {
    pub fn draw(sampler: &Sampler) -> Self {
        Self {
            dimension: sampler.choose_value(&[8, 16, 32, 48, 64, 64, 96, 128, 128, 320, 384, 768]),
            decay: sampler.choose_value(&[0.1, 0.5, 0.5, 0.9]),
            topic_count: sampler.choose_value(&[0, 0, 20, 300, 3000]),
            topic_spread: sampler.draw_log_uniform([0.4, 1.5]),
            group_lengths: [
                sampler.choose_value(&[1.0, 1.0, 10.0, 40.0, 130.0]),
                sampler.draw_log_uniform([100.0, 1000.0]),
            ],
            long_share: sampler.choose_value(&[0.0, 0.1, 0.5]),
            group_spread: sampler.draw_log_uniform([0.05, 0.7]),
            norm_deviation: sampler.choose_value(&[Some(0.0), Some(0.0), Some(0.2), None]),
        }
    }

    pub fn create_space(self, sampler: &Sampler) -> Space<'_> {
        let first_rank = 1.0 + self.dimension as f32 / 10.0;
        let scales = Matrix::from_shape_fn((1, self.dimension), |(_, axis)| {
            (axis as f32 + first_rank).powf(-self.decay)
        });
        let scales = &scales / scales.row(0).dot(&scales.row(0)).sqrt();
        let topics = match self.topic_count {
            0 => Matrix::zeros((1, self.dimension)),
            count => sampler.draw_normal(count, self.dimension) * &scales / self.topic_spread,
        };
        Space {
            geometry: self,
            sampler,
            scales,
            topics,
        }
    }
}

/// A geometry with its topics.
pub struct Space<'a> {
    geometry: Geometry,
    pub sampler: &'a Sampler,
    scales: Matrix,
    topics: Matrix,
}

impl Space<'_> {
    /// Returns vectors of about length 1.
    pub fn draw_offsets(&self, count: usize) -> Matrix {
        self.sampler.draw_normal(count, self.geometry.dimension) * &self.scales
    }

    /// Returns the typical norm of a row.
    pub fn get_row_norm(&self) -> f32 {
        match self.geometry.topic_count {
            0 => 1.0,
            _ => self.geometry.topic_spread.recip().hypot(1.0),
        }
    }

    fn draw_centers(&self, count: usize) -> Matrix {
        self.sampler.choose_rows(&self.topics, count) + self.draw_offsets(count)
    }

    /// Returns the rows of new groups, and the ascending group number of each.
    pub fn draw_rows(&self, row_count: usize) -> (Matrix, Vec<u32>) {
        let Geometry {
            group_lengths: [short, long],
            long_share,
            ..
        } = self.geometry;
        let long_weight = long_share / long;
        let long_probability = long_weight / (long_weight + (1.0 - long_share) / short);
        let (mut groups, mut group_count) = (Vec::with_capacity(row_count), 0);
        while groups.len() < row_count {
            let is_long = self.sampler.draw_fraction() < long_probability;
            let length = if is_long { long } else { short } * self.sampler.draw_log_normal(0.6);
            groups.resize(
                row_count.min(groups.len() + 1 + length as usize),
                group_count,
            );
            group_count += 1;
        }
        let centers = self.draw_centers(group_count as usize);
        let mut rows = self.draw_offsets(row_count) * self.geometry.group_spread;
        for (mut row, &group) in rows.axis_iter_mut(Axis(0)).zip(&groups) {
            row += &centers.row(group as usize);
        }
        (rows, groups)
    }

    /// Returns vectors that are about as near to some of `rows` as the other rows of their groups are.
    pub fn draw_similar_rows(&self, rows: &Matrix, count: usize) -> Matrix {
        let indexes = (0..count).map(|_| self.sampler.draw_index(rows.nrows()));
        select_rows(rows, indexes) + self.draw_offsets(count) * self.geometry.group_spread
    }

    /// Returns one row of each of `count` new groups.
    pub fn draw_unseen_rows(&self, count: usize) -> Matrix {
        self.draw_centers(count) + self.draw_offsets(count) * self.geometry.group_spread
    }

    /// Gives `rows` their final norms.
    pub fn finish_rows(&self, rows: &mut Matrix) {
        let Some(deviation) = self.geometry.norm_deviation else {
            return;
        };
        for mut row in rows.rows_mut() {
            row *= self.sampler.draw_log_normal(deviation) / row.dot(&row).sqrt();
        }
    }
}
