//! Imitations of the outputs of text and image models, and of pipelines that combine them.

use ndarray::s;

use super::distributions::{
    create_low_rank_clusters, create_manifold, draw_log_normal, draw_unit_vectors, draw_zipf_index,
    map_elements,
};
use crate::case::{ALL_METRICS, Case};
use crate::dataset::Dataset;
use crate::sampler::{Matrix, Sampler, normalize_rows, select_rows};

pub fn list_cases() -> Vec<Case> {
    [
        Case::new("model_cross_modal_512", generate_cross_modal),
        Case::new("model_tokens_128", generate_tokens).with_shards(4),
        Case::new("model_hidden_states_4096", generate_hidden_states),
        Case::new("model_sign_bits_255", generate_sign_bits),
        Case::new("model_faces_160", generate_faces),
        Case::new("model_missing_blocks_321", generate_missing_blocks).with_shards(2),
        Case::new("model_zero_padded_1025", generate_zero_padded),
    ]
    .map(|case| case.expand_metrics(ALL_METRICS))
    .concat()
}

/// As with CLIP, images and texts share a latent space but lie in two separate cones. 2% of the rows
/// are texts, and the filter excludes them.
fn generate_cross_modal(sampler: &Sampler) -> Dataset {
    let concepts = sampler.draw_decaying(500, 64);
    let image_basis = draw_unit_vectors(sampler, 64, 512);
    let text_basis = &image_basis * 0.6 + draw_unit_vectors(sampler, 64, 512) * 0.8;
    let cone_axes = draw_unit_vectors(sampler, 2, 512) * 3.0;
    let draw_modality = |count, basis: &Matrix, cone_index| {
        let latent = sampler.choose_rows(&concepts, count) + sampler.draw_decaying(count, 64) * 0.7;
        let noise = sampler.draw_normal(count, 512) * 0.03;
        normalize_rows(noise + latent.dot(basis) + cone_axes.row(cone_index))
    };
    Dataset::draw(sampler, 15_000, &|it| draw_modality(it, &image_basis, 0))
        .with_minority(sampler, 300, &|it| draw_modality(it, &text_basis, 1))
        .with_custom_filter(|row| row < sampler.scale_count(15_000))
}

/// As with ColBERT, a row is a token with a Zipf frequency, plus a smaller context vector. A `masked`
/// query has only the context.
fn generate_tokens(sampler: &Sampler) -> Dataset {
    let tokens = sampler.draw_normal(30_000, 128);
    let draw_contexts = create_low_rank_clusters(sampler, 128, 300, 0.5);
    let add_context = |rows: Matrix| normalize_rows(draw_contexts(rows.nrows()) * 0.45 + rows);
    let query_count = sampler.query_count;
    Dataset::draw(sampler, 30_000, &|count| {
        let indexes = (0..count).map(|_| draw_zipf_index(sampler, tokens.nrows()));
        add_context(select_rows(&tokens, indexes))
    })
    .with_queries(
        "rare",
        add_context(sampler.choose_rows(&tokens, query_count)),
    )
    .with_queries("masked", add_context(Matrix::zeros((query_count, 128))))
}

/// A language model's hidden states: log-normal column scales, six columns with a large mean, and two
/// columns with values near 1,500 in one row of 50.
fn generate_hidden_states(sampler: &Sampler) -> Dataset {
    let draw_content = create_low_rank_clusters(sampler, 4096, 50, 0.8);
    let column_scales = draw_log_normal(sampler, 1, 4096, 0.6);
    let draw_states = |count, outlier_period: usize| {
        let rows = (sampler.draw_normal(count, 4096) * 0.7 + draw_content(count)) * &column_scales;
        map_elements(rows, |row, column, value| match column {
            1415 | 2533 if row % outlier_period == 0 => 1500.0 + 30.0 * value,
            _ if column % 700 == 9 => 60.0 + 10.0 * value,
            _ => value,
        })
    };
    Dataset::draw(sampler, 1000, &|count| draw_states(count, 50))
        .with_affected_queries(draw_states(sampler.query_count, 1))
}

/// Embeddings that are quantized to -1 or 1. The `float` queries are not quantized.
fn generate_sign_bits(sampler: &Sampler) -> Dataset {
    let draw_rows = create_manifold(sampler, 255);
    Dataset::draw(sampler, 20_000, &|it| draw_rows(it).mapv_into(f32::signum))
        .with_queries("float", draw_rows(sampler.query_count))
}

/// Identities of about eight photos each, nearly uniform on the sphere. The lower a photo's quality,
/// the closer it is to one common vector. An `unknown` query has an identity without rows.
fn generate_faces(sampler: &Sampler) -> Dataset {
    let groups = sampler.draw_normal(12, 160) * 0.35;
    let draw_identities = |it| sampler.draw_normal(it, 160) + sampler.choose_rows(&groups, it);
    let identities = draw_identities(sampler.scale_count(2500));
    let common_vector = sampler.draw_normal(1, 160);
    let draw_photos = |identities: Matrix, median_blur: f32| {
        let count = identities.nrows();
        let blur = draw_log_normal(sampler, count, 1, 1.0) * median_blur;
        normalize_rows(identities + sampler.draw_normal(count, 160) * 0.6 + blur * &common_vector)
    };
    let draw_known = |count, blur| draw_photos(sampler.choose_rows(&identities, count), blur);
    Dataset::draw(sampler, 20_000, &|count| draw_known(count, 0.15))
        .with_queries("blurred", draw_known(sampler.query_count, 1.5))
        .with_queries(
            "unknown",
            draw_photos(draw_identities(sampler.query_count), 0.15),
        )
}

/// Concatenates a text embedding, an image embedding of weight 0.4, and a rating. The image block of
/// 30% of the rows is zero. A `text` or `image` query is zero outside its block.
fn generate_missing_blocks(sampler: &Sampler) -> Dataset {
    let draw_texts = create_low_rank_clusters(sampler, 192, 200, 0.6);
    let draw_images = create_manifold(sampler, 128);
    let draw_blocks = |count, [text_weight, image_weight, rating_weight]: [f32; 3]| {
        let (texts, images) = (normalize_rows(draw_texts(count)), draw_images(count));
        Matrix::from_shape_fn((count, 321), |(row, column)| match column {
            0..192 => texts[(row, column)] * text_weight,
            192..320 => images[(row, column - 192)] * image_weight,
            _ => sampler.draw_index(5) as f32 * rating_weight,
        })
    };
    Dataset::draw(sampler, 20_000, &|count| {
        let mut rows = draw_blocks(count, [1.0, 0.4, 0.1]);
        for mut row in rows.rows_mut() {
            if sampler.draw_fraction() < 0.3 {
                row.slice_mut(s![192..320]).fill(0.0);
            }
        }
        rows
    })
    .with_queries("text", draw_blocks(sampler.query_count, [1.0, 0.0, 0.0]))
    .with_queries("image", draw_blocks(sampler.query_count, [0.0, 1.0, 0.0]))
}

/// The built rows have 384 dimensions and zero padding. An append comes from a model that uses all 1,025.
fn generate_zero_padded(sampler: &Sampler) -> Dataset {
    let draw_old_rows = create_manifold(sampler, 384);
    let draw_new_rows = create_low_rank_clusters(sampler, 1025, 100, 0.8);
    Dataset::draw(sampler, 5000, &|count| {
        let mut rows = Matrix::zeros((count, 1025));
        rows.slice_mut(s![.., ..384]).assign(&draw_old_rows(count));
        rows
    })
    .with_appended_minority(sampler, 500, &|it| normalize_rows(draw_new_rows(it)))
}
