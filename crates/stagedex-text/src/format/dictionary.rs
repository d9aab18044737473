//! A dictionary: groups of terms in ascending order, and a sorted index of the groups.
//!
//! Both are searched as they are stored, so opening a dictionary reads none of it.

use bytes::Bytes;

use super::container::{Container, Section};
use super::record::{Record, iterate_records};
use super::term_group::{GroupReader, Payload};
use crate::memory::{prefetch_bytes, prefetch_offset};
use stagedex_core::Result;

/// Covers the entries of most groups.
const GROUP_PREFETCH_BYTES: usize = 128;

/// Covers the headers of most payloads.
const HEADER_PREFETCH_BYTES: usize = 24;

/// Each step of a lookup waits for memory once, and divides its range by this.
const FANOUT: usize = 4;

/// The cache misses of this many lookups overlap.
const BATCH_LOOKUP_COUNT: usize = 64;

/// The result of [`compute_prefix`] for the first term of a group, and the offset of its record.
type IndexEntry = [u8; 12];

/// Returns the first 8 bytes of `term` as a number that does not contradict the order of terms.
#[inline(always)]
pub fn compute_prefix(term: &[u8]) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| {
        term.get(index).copied().unwrap_or(0)
    }))
}

/// Returns the index of the groups in `records`.
pub fn encode_group_index(records: &[u8]) -> Vec<u8> {
    let mut index = Vec::new();
    for (offset, record) in iterate_records(records) {
        index.extend(compute_prefix(record.term).to_le_bytes());
        index.extend((offset as u32).to_le_bytes());
    }
    index
}

pub struct Dictionary {
    records: Bytes,
    index: Bytes,
}

impl Dictionary {
    pub fn open(container: &Container<'_>, records: &Section, index: &Section) -> Result<Self> {
        Ok(Self {
            records: container.get_section(records)?,
            index: container.get_section(index)?,
        })
    }

    /// Passes each term and its payload to `visit`, in order. Returns `None` if `visit` does, or if
    /// the dictionary is invalid.
    pub fn visit_terms<'a>(
        &'a self,
        mut visit: impl FnMut(&[u8], Payload<'a>) -> Option<()>,
    ) -> Option<()> {
        let (mut previous_term, mut end) = (None, 0);
        for (offset, record) in iterate_records(&self.records) {
            GroupReader::open(&record)?.visit_terms(&mut previous_term, &mut visit)?;
            end = offset + record.size_bytes;
        }
        let is_complete = self.records.get(end..)?.iter().all(|&byte| byte == 0);
        (is_complete && self.index == encode_group_index(&self.records)).then_some(())
    }

    /// Returns the records from the last group that does not start after `term`.
    pub fn find_records(&self, term: &[u8]) -> &[u8] {
        let index = self.index.as_chunks().0;
        let count = index.partition_point(|entry| {
            Record::decode(get_group_bytes(&self.records, entry))
                .is_some_and(|group| group.term <= term)
        });
        index
            .get(count.saturating_sub(1))
            .map_or(&[], |entry| get_group_bytes(&self.records, entry))
    }
}

#[inline(always)]
fn get_group_bytes<'a>(records: &'a [u8], entry: &IndexEntry) -> &'a [u8] {
    let offset = u32::from_le_bytes(entry.as_chunks().0[2]);
    records.get(offset as usize..).unwrap_or_default()
}

/// Passes each term of `records` that starts with `prefix`, and its payload, to `visit`. Returns `None` if
/// `visit` does, or if a group is invalid.
pub fn visit_prefixed_terms<'a>(
    records: &'a [u8],
    prefix: &[u8],
    mut visit: impl FnMut(&[u8], Payload<'a>) -> Option<()>,
) -> Option<()> {
    let mut previous_term = None;
    let groups = iterate_records(records).map(|(_, group)| group);
    for group in groups.take_while(|group| group.term < prefix || group.term.starts_with(prefix)) {
        GroupReader::open(&group)?.visit_terms(&mut previous_term, |term, payload| {
            if term.starts_with(prefix) {
                visit(term, payload)
            } else {
                Some(())
            }
        })?;
    }
    Some(())
}

/// The state of a search for the last group that does not start after a term.
struct Lookup<'a, 'b> {
    records: &'a [u8],
    index: &'a [IndexEntry],
    term: &'b [u8],
    prefix: u64,
    start: usize,
    length: usize,
}

impl<'a> Lookup<'a, '_> {
    #[inline(always)]
    fn narrow_range(&mut self) {
        self.length = self.length.div_ceil(FANOUT);
        let mut count = 0;
        for multiple in 1..FANOUT {
            if let Some(&[prefix @ .., _, _, _, _]) =
                self.index.get(self.start + multiple * self.length)
            {
                count += usize::from(u64::from_le_bytes(prefix) <= self.prefix);
            }
        }
        self.start += count * self.length;
        for multiple in 1..FANOUT {
            prefetch_offset(
                self.index,
                self.start + multiple * self.length.div_ceil(FANOUT),
            );
        }
    }

    #[inline(always)]
    fn get_group_bytes(&self, entry: &IndexEntry) -> &'a [u8] {
        get_group_bytes(self.records, entry)
    }

    #[inline(always)]
    fn find_payload(&self) -> Option<Payload<'a>> {
        let decode_group = |entry| Record::decode(self.get_group_bytes(entry));
        let entry = self.index.get(self.start)?;
        let mut group = decode_group(entry)?;
        // The prefix does not order the terms that share it.
        if entry[..8] == self.prefix.to_le_bytes() && group.term > self.term {
            let count = self.index[..self.start].partition_point(|entry| {
                Record::decode(self.get_group_bytes(entry))
                    .is_some_and(|group| group.term <= self.term)
            });
            group = decode_group(&self.index[count.checked_sub(1)?])?;
        }
        GroupReader::open(&group)?.find_payload(self.term)
    }
}

/// Returns for each of `dictionaries` the payload of each of `terms`.
pub fn find_payloads<'a>(
    dictionaries: impl Iterator<Item = &'a Dictionary>,
    terms: &[impl AsRef<[u8]>],
) -> Vec<Option<Payload<'a>>> {
    let lookup_count = dictionaries.size_hint().0 * terms.len();
    let terms = terms.iter().map(AsRef::as_ref);
    let terms = Vec::from_iter(terms.map(|term| (term, compute_prefix(term))));
    let mut payloads = Vec::with_capacity(lookup_count);
    let mut batch = Vec::with_capacity(BATCH_LOOKUP_COUNT);
    for dictionary in dictionaries {
        let index = dictionary.index.as_chunks().0;
        for &(term, prefix) in &terms {
            batch.push(Lookup {
                records: &dictionary.records,
                index,
                term,
                prefix,
                start: 0,
                length: index.len(),
            });
            if batch.len() == BATCH_LOOKUP_COUNT {
                finish_lookups(&mut batch, &mut payloads);
            }
        }
    }
    finish_lookups(&mut batch, &mut payloads);
    payloads
}

/// Runs each step for all of `batch` before the next, so that no lookup waits for memory.
fn finish_lookups<'a>(batch: &mut Vec<Lookup<'a, '_>>, payloads: &mut Vec<Option<Payload<'a>>>) {
    while batch.iter().any(|lookup| lookup.length > 1) {
        batch.iter_mut().for_each(Lookup::narrow_range);
    }
    for lookup in &*batch {
        if let Some(entry) = lookup.index.get(lookup.start) {
            prefetch_bytes(lookup.get_group_bytes(entry), 0, GROUP_PREFETCH_BYTES);
        }
    }
    payloads.extend(batch.drain(..).map(|lookup| {
        let payload = lookup.find_payload();
        payload.inspect(|payload| prefetch_bytes(payload.bytes, 0, HEADER_PREFETCH_BYTES))
    }));
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;
    use crate::format::term_group::GroupWriter;

    /// Terms share long prefixes, are prefixes of each other, and contain zero bytes.
    fn generate_term(random: &mut StdRng) -> String {
        let prefix = "p".repeat(*[0, 0, 7, 14, 200].choose(random).unwrap());
        let length = *[0, 1, 2, 3, 5, 15, 55].choose(random).unwrap();
        let suffix = (0..length).map(|_| *['\0', 'a', 'z'].choose(random).unwrap());
        prefix.chars().chain(suffix).collect()
    }

    #[test]
    fn lookups_and_iteration_equal_those_of_a_sorted_map() {
        let random = &mut StdRng::seed_from_u64(1);
        let describe =
            |it: Payload<'_>| (it.bytes[..it.length as usize].to_vec(), it.positions_offset);
        for term_count in [0, 1, 2, 16, 17, 300, 5000] {
            let terms = (0..term_count).map(|_| (generate_term(random), (Vec::new(), 0)));
            let mut expected = BTreeMap::from_iter(terms);
            let (mut writer, mut positions_offset) = (GroupWriter::default(), 0);
            for (term, (payload, offset)) in &mut expected {
                payload.resize(1 + (4000 >> random.random_range(0..30)), 0);
                random.fill_bytes(payload);
                let position_bytes = *[0, 1, 2, 3, 4, 70_000].choose(random).unwrap();
                writer.add_term(term.as_bytes(), payload.split_at(1).into(), position_bytes);
                *offset = positions_offset;
                positions_offset += position_bytes;
            }
            let records = Bytes::from(writer.finish_records());
            let index = encode_group_index(&records).into();
            let (dictionary, mut visited) = (Dictionary { records, index }, BTreeMap::new());
            let result = dictionary.visit_terms(|term, payload| {
                visited.insert(String::from_utf8(term.into()).ok()?, describe(payload));
                Some(())
            });
            assert!(result.is_some() && visited == expected);
            let other_terms = (0..2000).map(|_| generate_term(random));
            let terms = Vec::from_iter(other_terms.chain(expected.keys().cloned()));
            let payloads = find_payloads([&dictionary].into_iter(), &terms);
            assert_eq!(payloads.len(), terms.len());
            for (term, payload) in terms.iter().zip(payloads) {
                assert_eq!(
                    payload.map(describe).as_ref(),
                    expected.get(term),
                    "{term:?}"
                );
            }
        }
    }
}
