//! Numbers the distinct terms of all columns in order of first occurrence.

use bytemuck::Zeroable;
use stagedex_core::{Error, Result, memory};
use twox_hash::XxHash3_64;

use crate::format::byte_coding::read_term;
use crate::instruction_set::run_kernel;
use crate::memory::{allocate_zeroed, prefetch_offset};
use crate::tokenizer::ShortTerm;

/// A term id shifted left by one bit, which is [`SAME_POSITION`]. Term ids start at 1.
pub type Token = u32;

/// Set in a token that has the position of the token before it.
pub const SAME_POSITION: Token = 1;

/// Occupies the position of a token that the tokenizer removed.
pub const GAP_TOKEN: Token = 0;

/// Separates the elements of a list, and occupies [`crate::tokenizer::ELEMENT_GAP`] positions.
pub const ELEMENT_END_TOKEN: Token = 1;

/// This many lookups are queued, so that the cache misses of their buckets overlap.
const QUEUE_LENGTH: usize = 256;

/// From this size on, memory matters more than short probes.
const LARGE_BUCKET_COUNT: usize = 1 << 19;

const BUCKET_SLOT_COUNT: usize = 4;

/// Marks the slot of a term that is no [`ShortTerm`]. These bytes never occur in UTF-8.
const LONG_TERM_MARKER: u32 = u32::MAX;

/// One cache line of slots, which fill in order. A lookup compares all of them without a branch.
#[derive(Clone, Copy, Zeroable)]
#[repr(C, align(64))]
struct Bucket {
    /// A short term's `low`, or a long term's offset in the term list above 24 bits of its hash.
    lows: [u64; BUCKET_SLOT_COUNT],
    highs: [u32; BUCKET_SLOT_COUNT],
    /// Zero in an empty slot.
    term_ids: [u32; BUCKET_SLOT_COUNT],
}

impl Bucket {
    /// Returns the id of `term`, or zero.
    #[inline(always)]
    fn find_term(&self, term: ShortTerm) -> u32 {
        let mut term_id = 0;
        for slot in 0..BUCKET_SLOT_COUNT {
            let is_equal = (self.lows[slot] == term.low) & (self.highs[slot] == term.high);
            term_id |= self.term_ids[slot] & u32::from(is_equal).wrapping_neg();
        }
        term_id
    }

    #[inline(always)]
    fn count_terms(&self) -> usize {
        self.term_ids.iter().map(|&id| usize::from(id != 0)).sum()
    }

    /// Returns false if the bucket is full.
    #[inline(always)]
    fn try_insert(&mut self, key: ShortTerm, term_id: u32) -> bool {
        let slot = self.count_terms();
        if slot < BUCKET_SLOT_COUNT {
            (self.lows[slot], self.highs[slot], self.term_ids[slot]) = (key.low, key.high, term_id);
        }
        slot < BUCKET_SLOT_COUNT
    }
}

#[derive(Clone, Copy)]
struct Lookup {
    term: ShortTerm,
    hash: u32,
    token_index: u32,
}

/// Terms in order of id, each after a byte with its length.
#[derive(Default)]
pub struct TermList {
    pub bytes: Vec<u8>,
    pub term_count: u32,
}

impl TermList {
    /// Appends `term` and returns its id.
    #[inline]
    fn push_term(&mut self, term: &[u8]) -> u32 {
        self.bytes.push(term.len() as u8);
        self.bytes.extend_from_slice(term);
        self.term_count += 1;
        self.term_count
    }

    /// Copies a fixed length, which needs no call of `memcpy`.
    #[inline]
    fn push_short_term(&mut self, term: ShortTerm) -> u32 {
        let (bytes, length) = term.to_bytes();
        let term_id = self.push_term(&bytes);
        let start = self.bytes.len() - bytes.len();
        self.bytes[start - 1] = length as u8;
        self.bytes.truncate(start + length);
        term_id
    }
}

/// Returns the terms in the bytes of a [`TermList`].
pub fn split_terms(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || read_term(&mut bytes))
}

/// A hash table with linear probing of buckets. It is at most half full, or three quarters if large.
pub struct Vocabulary {
    seed: u64,
    buckets: Vec<Bucket>,
    terms: TermList,
    queue: Vec<Lookup>,
    /// Set once the job may not grow. Later tokens get no ids, and [`Self::into_terms`] fails.
    error: Option<Error>,
}

impl Vocabulary {
    pub fn new(table_bytes: usize, seed: u64) -> Self {
        let bucket_count = (table_bytes / size_of::<Bucket>()).max(QUEUE_LENGTH);
        Self {
            seed,
            buckets: allocate_zeroed(1 << bucket_count.ilog2()),
            terms: TermList::default(),
            queue: Vec::with_capacity(2 * QUEUE_LENGTH),
            error: None,
        }
    }

    pub fn terms(&self) -> &TermList {
        &self.terms
    }

    #[inline]
    pub fn get_status(&self) -> Result<()> {
        self.error
            .as_ref()
            .map_or(Ok(()), |error| Err(error.clone()))
    }

    pub fn get_table_bytes(&self) -> usize {
        size_of_val(self.buckets.as_slice())
    }

    /// Appends `flags` to `tokens` for each of `terms`, which are fewer than [`QUEUE_LENGTH`]. Their
    /// ids are added by [`Self::resolve_queue`] at the latest, which must get the same `tokens`.
    #[inline(always)]
    pub fn push_short_terms(&mut self, terms: &[ShortTerm], flags: Token, tokens: &mut Vec<Token>) {
        let (buckets, seed, first_index) = (&self.buckets[..], self.seed, tokens.len());
        self.queue
            .extend(terms.iter().enumerate().map(move |(index, &term)| {
                let hash = hash_short_term(term, seed);
                prefetch_offset(buckets, hash & (buckets.len() - 1));
                Lookup {
                    term,
                    hash: hash as u32,
                    token_index: (first_index + index) as u32,
                }
            }));
        tokens.resize(first_index + terms.len(), flags);
        if self.queue.len() >= QUEUE_LENGTH {
            self.resolve_queue(tokens);
        }
    }

    /// Like [`Self::push_short_terms`], for any term of at most 255 bytes.
    pub fn push_term(&mut self, term: &[u8], flags: Token, tokens: &mut Vec<Token>) {
        match ShortTerm::from_bytes(term) {
            Some(term) => self.push_short_terms(&[term], flags, tokens),
            None => tokens.push(self.intern_long_term(term) << 1 | flags),
        }
    }

    #[inline(never)]
    pub fn resolve_queue(&mut self, tokens: &mut [Token]) {
        if !self.reserve_terms(self.queue.len(), size_of::<ShortTerm>()) {
            return self.queue.clear();
        }
        let mask = self.buckets.len() - 1;
        let (buckets, terms, queue) =
            (&mut self.buckets[..=mask], &mut self.terms, &self.queue[..]);
        run_kernel(
            #[inline(always)]
            move || {
                for &Lookup {
                    term,
                    hash,
                    token_index,
                } in queue
                {
                    let mut index = hash as usize;
                    let term_id = loop {
                        let bucket = &mut buckets[index & mask];
                        match bucket.find_term(term) {
                            0 if bucket.try_insert(term, terms.term_count + 1) => {
                                break terms.push_short_term(term);
                            }
                            0 => index += 1,
                            term_id => break term_id,
                        }
                    };
                    tokens[token_index as usize] |= term_id << 1;
                }
            },
        );
        self.queue.clear();
    }

    /// Frees the table. The queue must be resolved.
    pub fn into_terms(self) -> Result<TermList> {
        self.error.map_or(Ok(self.terms), Err)
    }

    /// Returns the hash and the key of `term`, which is at `offset` of the term list.
    fn create_key(&self, term: &[u8], offset: usize) -> (usize, ShortTerm) {
        if let Some(term) = ShortTerm::from_bytes(term) {
            return (hash_short_term(term, self.seed), term);
        }
        let hash = XxHash3_64::oneshot_with_seed(self.seed, term);
        let (low, high) = ((offset as u64) << 24 | hash >> 40, LONG_TERM_MARKER);
        (hash as usize, ShortTerm { low, high })
    }

    fn intern_long_term(&mut self, term: &[u8]) -> u32 {
        if !self.reserve_terms(1, term.len()) {
            return 0;
        }
        let (mut index, key) = self.create_key(term, self.terms.bytes.len());
        let mask = self.buckets.len() - 1;
        loop {
            let bucket = &mut self.buckets[index & mask];
            let holds_term = |&slot: &usize| {
                let low = bucket.lows[slot];
                bucket.highs[slot] == LONG_TERM_MARKER
                    && (low ^ key.low) << 40 == 0
                    && split_terms(&self.terms.bytes[(low >> 24) as usize..]).next() == Some(term)
            };
            if let Some(slot) = (0..BUCKET_SLOT_COUNT).find(holds_term) {
                return bucket.term_ids[slot];
            }
            if bucket.try_insert(key, self.terms.term_count + 1) {
                return self.terms.push_term(term);
            }
            index = index.wrapping_add(1);
        }
    }

    /// Returns whether there is room for `count` more terms of up to `term_bytes` each.
    fn reserve_terms(&mut self, count: usize, term_bytes: usize) -> bool {
        if self.error.is_none() {
            let result = memory::try_reserve(&mut self.terms.bytes, count * (1 + term_bytes));
            self.error = result.and_then(|()| self.reserve_slots(count)).err();
        }
        self.error.is_none()
    }

    /// Doubles the table unless it has room for `count` more terms.
    ///
    /// Terms are inserted again in order of id, which leaves frequent terms in their first bucket.
    fn reserve_slots(&mut self, count: usize) -> Result<()> {
        let max_term_count = match self.buckets.len() {
            bucket_count @ ..LARGE_BUCKET_COUNT => bucket_count * BUCKET_SLOT_COUNT / 2,
            bucket_count => bucket_count * BUCKET_SLOT_COUNT / 4 * 3,
        };
        if self.terms.term_count as usize + count <= max_term_count {
            return Ok(());
        }
        memory::try_grow(self.get_table_bytes() as u64)?;
        let bucket_count = std::mem::take(&mut self.buckets).len() * 2;
        self.buckets = allocate_zeroed(bucket_count);
        let mut terms = split_terms(&self.terms.bytes).zip(1..);
        let (mut insertions, mut offset) = (Vec::with_capacity(QUEUE_LENGTH), 0);
        for _ in (0..self.terms.term_count).step_by(QUEUE_LENGTH) {
            for (term, term_id) in terms.by_ref().take(QUEUE_LENGTH) {
                let (index, key) = self.create_key(term, offset);
                prefetch_offset(&self.buckets, index & (bucket_count - 1));
                insertions.push((index, key, term_id));
                offset += 1 + term.len();
            }
            for (mut index, key, term_id) in insertions.drain(..) {
                while !self.buckets[index & (bucket_count - 1)].try_insert(key, term_id) {
                    index = index.wrapping_add(1);
                }
            }
        }
        Ok(())
    }
}

#[inline(always)]
fn hash_short_term(term: ShortTerm, seed: u64) -> usize {
    let factor = u64::from(term.high) ^ 0x9E37_79B9_7F4A_7C15;
    let product = u128::from(term.low ^ seed) * u128::from(factor);
    (product as u64 ^ (product >> 64) as u64) as usize
}
