//! The terms of a part's second dictionary, which has the occurrences of two consecutive words.

/// The most bytes of each word of a pair.
pub const MAX_PAIRED_WORD_BYTES: usize = 127;

/// Returns the length of the first word, and both words. Returns `None` if one is too long.
pub fn encode_pair_term(words: [&[u8]; 2]) -> Option<Vec<u8>> {
    let is_short = words.iter().all(|word| word.len() <= MAX_PAIRED_WORD_BYTES);
    is_short.then(|| [&[words[0].len() as u8], words[0], words[1]].concat())
}
