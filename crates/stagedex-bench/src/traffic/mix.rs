//! The kinds of queries, and their shares of the traffic.

use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::Result;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stagedex::api::QueryRequest;
use stagedex_generator::{CATEGORY_COUNT, Generator};

use super::deleted_rows::DeletedRows;

/// Half of the queries of each kind repeat: they are one of this many, chosen by Zipf's law.
const REPEATED_QUERY_COUNT: u64 = 10_000;
/// The number of rows that a query returns by default.
pub(super) const LIMIT: usize = 10;
/// A filter that is expected to match this many rows all but certainly matches [`LIMIT`].
const SUFFICIENT_MATCH_COUNT: f64 = 60.0;
/// The sum of `1 / (category + 1)` over all categories.
const CATEGORY_WEIGHT_SUM: f64 = 7.485;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum MixName {
    /// Two or three words, and filters on one category; only ids are returned
    Standard,
    /// Also sentences, phrases, ranges and filters on two columns; title and body are returned
    Full,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, clap::ValueEnum, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub(super) enum Kind {
    Vector,
    /// Two or three words that are not stop words
    Words,
    /// Five to nine words, with stop words
    Sentence,
    /// Two to four consecutive words of a row
    Phrase,
    /// A vector, in any one category
    Equality,
    /// A vector, in a range of categories
    Range,
    /// A vector, in a range of categories and a range of ids
    Compound,
    /// A vector and words
    Hybrid,
    /// A vector, in a category that has less than 0.07% of the rows
    Rare,
    /// 200 words, with stop words
    Paragraph,
    /// A phrase of two stop words
    FrequentPhrase,
    /// A vector, and a filter of 1,300 OR terms
    OrTerms,
    /// A vector, and a filter of 300 ILIKE terms
    IlikeTerms,
}

const STANDARD_SHARES: &[(Kind, f64)] = &[
    (Kind::Vector, 70.0),
    (Kind::Words, 15.0),
    (Kind::Equality, 10.0),
    (Kind::Hybrid, 5.0),
];
const FULL_SHARES: &[(Kind, f64)] = &[
    (Kind::Vector, 70.0),
    (Kind::Words, 12.0),
    (Kind::Sentence, 1.5),
    (Kind::Phrase, 1.5),
    (Kind::Equality, 5.0),
    (Kind::Range, 2.5),
    (Kind::Compound, 2.5),
    (Kind::Hybrid, 5.0),
];

/// One of the alternatives of a filter.
pub(super) enum FilterTerm {
    Ranges {
        categories: RangeInclusive<usize>,
        ids: Option<RangeInclusive<u64>>,
    },
    TitleSubstring(String),
}

impl FilterTerm {
    fn format_sql(&self) -> String {
        let (categories, ids) = match self {
            Self::TitleSubstring(text) => return format!("title ILIKE '%{text}%'"),
            Self::Ranges { categories, ids } => (categories, ids),
        };
        let (first, last) = (categories.start(), categories.end());
        let condition = if first == last {
            format!("category = {first}")
        } else {
            format!("category BETWEEN {first} AND {last}")
        };
        match ids {
            Some(ids) => format!(
                "{condition} AND id BETWEEN {} AND {}",
                ids.start(),
                ids.end()
            ),
            None => condition,
        }
    }

    /// Returns 0 if it is unknown.
    fn estimate_match_count(&self, row_count: u64) -> f64 {
        let Self::Ranges { categories, ids } = self else {
            return 0.0;
        };
        let weights = categories
            .clone()
            .map(|category| 1.0 / (category + 1) as f64);
        let id_count = ids
            .as_ref()
            .map_or(row_count, |ids| ids.end() - ids.start());
        id_count as f64 * weights.sum::<f64>() / CATEGORY_WEIGHT_SUM
    }
}

pub(super) struct Query {
    pub kind: Kind,
    /// With `kind`, it identifies a query that repeats.
    pub repeated_index: Option<u64>,
    pub request: QueryRequest,
    /// Empty without a filter.
    pub filter: Vec<FilterTerm>,
    pub min_row_count: usize,
}

pub(super) struct Mix {
    generator: Arc<Generator>,
    /// The table has at least the ids below this one, except for `deleted_rows`.
    row_count: u64,
    deleted_rows: DeletedRows,
    returns_text: bool,
    kinds: Vec<Kind>,
    shares: WeightedIndex<f64>,
    popularity: WeightedIndex<f64>,
}

impl Mix {
    /// Unless `kinds` is empty, equal shares of them replace the shares of `name`.
    pub fn new(
        generator: Arc<Generator>,
        row_count: u64,
        deleted_rows: DeletedRows,
        name: MixName,
        kinds: &[Kind],
    ) -> Result<Self> {
        let (kinds, shares): (_, Vec<_>) = match name {
            _ if !kinds.is_empty() => kinds.iter().map(|&kind| (kind, 1.0)).unzip(),
            MixName::Standard => STANDARD_SHARES.iter().copied().unzip(),
            MixName::Full => FULL_SHARES.iter().copied().unzip(),
        };
        Ok(Self {
            generator,
            row_count,
            deleted_rows,
            returns_text: name == MixName::Full,
            kinds,
            shares: WeightedIndex::new(shares)?,
            popularity: WeightedIndex::new(
                (1..=REPEATED_QUERY_COUNT).map(|rank| 1.0 / rank as f64),
            )?,
        })
    }

    pub fn get_kinds(&self) -> &[Kind] {
        &self.kinds
    }

    pub fn choose_query(&self, random: &mut SmallRng) -> Query {
        let index = if random.random() {
            self.popularity.sample(random) as u64
        } else {
            random.random_range(REPEATED_QUERY_COUNT..u64::MAX)
        };
        self.create_query(self.kinds[self.shares.sample(random)], index)
    }

    /// The query depends only on `kind` and `index`.
    pub fn create_query(&self, kind: Kind, index: u64) -> Query {
        let (generator, random) = (&self.generator, &mut SmallRng::seed_from_u64(index));
        let mut request = QueryRequest::default();
        match kind {
            Kind::Words | Kind::Hybrid => request.text = Some(generator.generate_text_query(index)),
            Kind::Sentence => {
                request.text = Some(generator.generate_sentence(index, random.random_range(5..=9)))
            }
            Kind::Paragraph => request.text = Some(generator.generate_sentence(index, 200)),
            Kind::Phrase => {
                let mut ids = random.random_range(0..self.row_count)..;
                let id = ids.find(|&id| !self.deleted_rows.contains(id));
                request.phrase = id.map(|id| generator.generate_phrase(id));
            }
            Kind::FrequentPhrase => {
                let words =
                    [(); 2].map(|()| generator.get_frequent_word(random.random_range(0..4)));
                request.phrase = Some(words.join(" "));
            }
            _ => {}
        }
        if kind == Kind::Hybrid || (request.text.is_none() && request.phrase.is_none()) {
            request.vector = Some(generator.generate_vector_query(index));
        }
        let filter = self.create_filter(kind, random);
        let terms = Vec::from_iter(filter.iter().map(FilterTerm::format_sql));
        request.filter = (!terms.is_empty()).then(|| terms.join(" OR "));
        request.columns = self
            .returns_text
            .then(|| vec!["title".into(), "body".into()]);
        let matches_limit =
            |term: &FilterTerm| term.estimate_match_count(self.row_count) >= SUFFICIENT_MATCH_COUNT;
        let min_row_count = if request.vector.is_some()
            && (filter.is_empty() || filter.iter().any(matches_limit))
        {
            LIMIT.min(self.row_count as usize)
        } else {
            usize::from(kind == Kind::Phrase)
        };
        Query {
            kind,
            repeated_index: (index < REPEATED_QUERY_COUNT).then_some(index),
            request,
            filter,
            min_row_count,
        }
    }

    fn create_filter(&self, kind: Kind, random: &mut SmallRng) -> Vec<FilterTerm> {
        let term_count = match kind {
            Kind::Equality | Kind::Range | Kind::Compound | Kind::Rare => 1,
            Kind::OrTerms => 1300,
            Kind::IlikeTerms => 300,
            _ => 0,
        };
        Vec::from_iter((0..term_count).map(|_| self.create_filter_term(kind, random)))
    }

    fn create_filter_term(&self, kind: Kind, random: &mut SmallRng) -> FilterTerm {
        let first = match kind {
            Kind::IlikeTerms => {
                let text = self.generator.generate_text_query(random.random());
                return FilterTerm::TitleSubstring(text);
            }
            Kind::Rare | Kind::OrTerms => random.random_range(200..CATEGORY_COUNT),
            // Half of the categories are those of random rows, and half are uniform, so mostly rare.
            _ if random.random() => self.generator.generate_category(random.random()),
            _ => random.random_range(0..CATEGORY_COUNT),
        };
        let width = match kind {
            Kind::Range => 1 << random.random_range(0..10),
            Kind::Compound => random.random_range(0..4),
            _ => 0,
        };
        // From half of the rows to 0.1%.
        let id_count = self.row_count >> random.random_range(1..=10);
        let first_id =
            (kind == Kind::Compound).then(|| random.random_range(0..self.row_count - id_count));
        FilterTerm::Ranges {
            categories: first..=(first + width).min(CATEGORY_COUNT - 1),
            ids: first_id.map(|first_id| first_id..=first_id + id_count),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};

    use stagedex_generator::GeneratorOptions;

    use super::*;

    #[test]
    fn half_of_the_queries_never_repeat_and_filters_use_rare_categories() {
        let generator = Arc::new(Generator::new(GeneratorOptions::default()).unwrap());
        let mix = Mix::new(
            generator,
            1_000_000,
            DeletedRows::default(),
            MixName::Standard,
            &[],
        )
        .unwrap();
        let random = &mut SmallRng::seed_from_u64(1);
        let (mut counts, mut filters) = (HashMap::<_, usize>::new(), HashSet::new());
        for _ in 0..20_000 {
            let request = mix.choose_query(random).request;
            *counts.entry(format!("{request:?}")).or_default() += 1;
            filters.extend(request.filter);
        }
        assert!(counts.values().filter(|count| **count == 1).count() > 10_000);
        assert!(counts.values().max() > Some(&500));
        assert!(filters.len() > 500);
    }
}
