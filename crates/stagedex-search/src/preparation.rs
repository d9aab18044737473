//! The lookups that precede a search: the vector of `vector_key`, and the alternatives of the text's terms.

use stagedex_core::{Error, Result};
use stagedex_table::Manifest;
use stagedex_text::{CompletionLookup, MAX_ALTERNATIVE_COUNT};

use crate::api::QueryRequest;
use crate::plan::{LookupResults, Plan, choose_vector_column};
use crate::task::{Operation, ShardOutput};
use crate::vector_key::VectorLookup;

/// The number of alternatives of a term that each task first lists. Under Zipf's law, that decides the
/// first [`MAX_ALTERNATIVE_COUNT`].
const FIRST_LIST_LENGTH: usize = 4 * MAX_ALTERNATIVE_COUNT;
const LIST_GROWTH_FACTOR: usize = 8;

#[derive(Default)]
pub(crate) struct Preparation {
    /// The lookup that the query waits for.
    operation: Option<Operation>,
    /// Those that have yet to run.
    completion_lookups: Vec<CompletionLookup>,
    pub results: LookupResults,
}

pub(crate) enum Prepared {
    /// All shards must run this first.
    Lookup(Operation),
    Plan(Box<Plan>),
}

impl Preparation {
    /// Takes the `outputs` of the previous lookup, if there was one. It sets the `vector` of a `request`
    /// with `vector_key`.
    pub fn advance_lookups(
        &mut self,
        manifest: &Manifest,
        request: &mut QueryRequest,
        outputs: Vec<ShardOutput>,
    ) -> Result<Prepared> {
        let (mut vectors, mut counts, mut completions) = (Vec::new(), Vec::new(), Vec::new());
        for output in outputs {
            match output {
                ShardOutput::Vectors(shard_vectors) => vectors.extend(shard_vectors),
                ShardOutput::Alternatives(lists) => counts.push(lists),
                ShardOutput::Completions(counts) => completions.push(counts),
                _ => return Err(Error::internal("a lookup got the result of a search")),
            }
        }
        match (self.operation.take(), &request.vector_key) {
            (None, Some(key)) => {
                let lookup = VectorLookup::new(
                    &manifest.schema,
                    key,
                    choose_vector_column(manifest, request)?,
                )?;
                return Ok(self.start_lookup(Operation::ReadVectors(lookup.into())));
            }
            (Some(Operation::ReadVectors(lookup)), Some(key)) => {
                let (address, vector) = lookup.choose_vector(key, vectors)?;
                (self.results.key_row, request.vector) = (Some(address), Some(vector));
                request.vector_column = Some(lookup.column.clone());
            }
            (Some(Operation::CountAlternatives(plan, limit)), _) => {
                let chosen = (plan.find_expansion()).and_then(|expansion| {
                    Some((expansion, expansion.choose_alternatives(&counts)?))
                });
                let Some((expansion, alternatives)) = chosen else {
                    let limit = limit.saturating_mul(LIST_GROWTH_FACTOR);
                    return Ok(self.start_lookup(Operation::CountAlternatives(plan, limit)));
                };
                let query = plan.get_text_sources()[0].request.query();
                if plan.source.filter.is_some() || query.has_required_tokens() {
                    self.completion_lookups = expansion.list_completion_lookups(&alternatives);
                }
                self.results.alternatives = Some(alternatives);
            }
            (Some(Operation::CountCompletions(plan, lookup, limit)), _) => {
                let alternatives = self.results.alternatives.as_mut();
                if alternatives.is_some_and(|it| !lookup.add_completions(&completions, it)) {
                    let limit = limit.saturating_mul(LIST_GROWTH_FACTOR);
                    return Ok(self.start_lookup(Operation::CountCompletions(plan, lookup, limit)));
                }
            }
            _ => {}
        }
        let plan = Plan::new(manifest, request, &self.results)?;
        let operation = if plan.find_expansion().is_some() {
            Operation::CountAlternatives(plan.into(), FIRST_LIST_LENGTH)
        } else if let Some(lookup) = self.completion_lookups.pop() {
            Operation::CountCompletions(plan.into(), lookup.into(), FIRST_LIST_LENGTH)
        } else {
            return Ok(Prepared::Plan(plan.into()));
        };
        Ok(self.start_lookup(operation))
    }

    fn start_lookup(&mut self, operation: Operation) -> Prepared {
        Prepared::Lookup(self.operation.insert(operation).clone())
    }
}
