//! The lookups that precede a search: the vector of `vector_key`, and the alternatives of the text's terms.

use std::sync::Arc;

use stagedex_core::{Error, Result};
use stagedex_table::Manifest;
use stagedex_text::MAX_ALTERNATIVE_COUNT;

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
        let (mut vectors, mut counts) = (Vec::new(), Vec::new());
        for output in outputs {
            match output {
                ShardOutput::Vectors(shard_vectors) => vectors.extend(shard_vectors),
                ShardOutput::Alternatives(lists) => counts.push(lists),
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
                self.results.alternatives = plan
                    .find_expansion()
                    .and_then(|it| it.choose_alternatives(&counts));
                if self.results.alternatives.is_none() {
                    return Ok(self.start_lookup(Operation::CountAlternatives(
                        plan,
                        limit.saturating_mul(LIST_GROWTH_FACTOR),
                    )));
                }
            }
            _ => {}
        }
        let plan = Plan::new(manifest, request, &self.results)?;
        Ok(match plan.find_expansion() {
            Some(_) => self.start_lookup(Operation::CountAlternatives(
                Arc::new(plan),
                FIRST_LIST_LENGTH,
            )),
            None => Prepared::Plan(plan.into()),
        })
    }

    fn start_lookup(&mut self, operation: Operation) -> Prepared {
        Prepared::Lookup(self.operation.insert(operation).clone())
    }
}
