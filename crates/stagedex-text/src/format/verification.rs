//! Decodes all of a part and checks that it is consistent.

use super::document_list::DocumentList;
use super::part::{KeysLocation, TextPart};
use super::positions::PositionBytes;
use super::postings::{PayloadReader, Postings};
use crate::tokenizer::find_skip_term;

/// Returns `None` if `part` or its `positions` are invalid.
pub fn verify_part(part: &TextPart, positions: Option<&PositionBytes>) -> Option<()> {
    let document_count = part.header.document_count;
    let mut has_document = vec![false; document_count as usize];
    for document in 0..document_count {
        let row = part.get_row(document);
        has_document[row as usize] = true;
        if let KeysLocation::Consecutive(first_keys) = &part.header.sections.keys {
            part.header.addresses.compute_key(first_keys, row)?;
        }
    }
    let mut token_counts = vec![0; part.header.columns.len()];
    let (mut reader, mut columns, mut buffers) =
        (PayloadReader::default(), Vec::new(), Default::default());
    let mut verify_term = |payload, is_token: bool| {
        reader.visit_postings(payload, document_count, |postings| columns.push(postings))?;
        for postings in columns.drain(..) {
            verify_postings(&postings, document_count, &mut buffers)?;
            let header = postings.header;
            *token_counts.get_mut(header.column_index as usize)? +=
                u64::from(header.occurrence_count) * u64::from(is_token);
            // Any bits are a valid position, so it is enough to read the last.
            if header.last_width > 0 {
                positions?.decode_positions(
                    &postings,
                    header.occurrence_count - 1..header.occurrence_count,
                    &mut buffers[2],
                )?;
            }
        }
        Some(())
    };
    part.dictionary
        .visit_terms(|term, payload| verify_term(payload, find_skip_term(term).is_none()))?;
    if let Some(dictionary) = &part.word_pairs {
        dictionary.visit_terms(|_, payload| verify_term(payload, false))?;
    }
    let expected_counts = part.header.columns.iter().map(|totals| totals.token_count);
    (expected_counts.eq(token_counts) && !has_document.contains(&false)).then_some(())
}

fn verify_postings(
    postings: &Postings<'_>,
    document_count: u32,
    [documents, repeats, _]: &mut [Vec<u32>; 3],
) -> Option<()> {
    let mut documents = decode_list(&postings.documents, document_count, documents)?
        .iter()
        .enumerate();
    let mut extra_count = 0u32;
    if let Some(list) = &postings.repeats {
        for (&document, rank) in decode_list(list, document_count, repeats)?.iter().zip(0..) {
            let (document_rank, _) = documents.find(|&(_, &other)| other == document)?;
            let frequency = postings.get_repeat_frequency(rank);
            let has_samples = postings.header.last_width > 0;
            let start = extra_count.checked_add(document_rank as u32)?;
            if frequency > postings.header.max_frequency
                || has_samples
                    && postings
                        .find_occurrences(postings.find_ranks(document))
                        .start
                        != start
            {
                return None;
            }
            extra_count = extra_count.checked_add(frequency - 1)?;
        }
    }
    (extra_count == postings.header.occurrence_count - postings.header.document_frequency)
        .then_some(())
}

/// Returns the documents of `list` if they ascend and agree with its rank samples.
fn decode_list<'a>(
    list: &DocumentList<'_>,
    document_count: u32,
    buffer: &'a mut Vec<u32>,
) -> Option<&'a [u32]> {
    /// A sample interval has about this many documents, or more.
    const LOOKUP_INTERVAL: usize = 16;
    (list.decode_range(0..document_count, buffer) == (0..list.length())).then_some(())?;
    let documents = &buffer[..list.length() as usize];
    let mut lookups = documents.iter().zip(0..).step_by(LOOKUP_INTERVAL);
    let is_valid = documents.is_sorted_by(|left, right| left < right)
        && *documents.last()? < document_count
        && lookups.all(|(&document, rank)| list.locate_document(document) == (rank, true));
    is_valid.then_some(documents)
}
