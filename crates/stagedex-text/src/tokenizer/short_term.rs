//! Terms that fit in two registers.

const MAX_BYTES: usize = 12;

/// For each length, the mask of that many low bytes.
const LENGTH_MASKS: [u128; MAX_BYTES + 1] = {
    let mut masks = [0; MAX_BYTES + 1];
    let mut length = 1;
    while length <= MAX_BYTES {
        masks[length] = (1 << (8 * length)) - 1;
        length += 1;
    }
    masks
};

/// A term of 1 to 12 bytes that does not end with NUL, in little-endian order, padded with zeros.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct ShortTerm {
    pub low: u64,
    pub high: u32,
}

impl ShortTerm {
    fn from_bits(bits: u128) -> Self {
        Self {
            low: bits as u64,
            high: (bits >> 64) as u32,
        }
    }

    #[inline]
    pub fn from_bytes(term: &[u8]) -> Option<Self> {
        if term.len() > MAX_BYTES || *term.last()? == 0 {
            return None;
        }
        // Overlapping loads. A copy into a padded array would stall the load that follows it.
        let bits = match term.len().checked_sub(4) {
            Some(last) => [0, last.min(4), last].iter().try_fold(0, |bits, &offset| {
                let word = u32::from_le_bytes(*term[offset..].first_chunk()?);
                Some(bits | u128::from(word) << (8 * offset))
            })?,
            None => term
                .iter()
                .rfold(0, |bits, &byte| bits << 8 | u128::from(byte)),
        };
        Some(Self::from_bits(bits))
    }

    /// Lowercases the first `length` of `bytes`, which are letters, digits, punctuation from ` `
    /// to `.`, or not ASCII. Returns `None` if the word is too long or is not ASCII.
    #[inline]
    pub fn from_ascii_word(bytes: &[u8; 16], length: usize) -> Option<Self> {
        // Digits and that punctuation already have the bit that distinguishes lowercase letters.
        let lowercase = u128::from_le_bytes(*bytes) | u128::from_le_bytes([0x20; 16]);
        let term = Self::from_bits(lowercase & LENGTH_MASKS.get(length)?);
        ((term.low | u64::from(term.high)) & u64::from_le_bytes([0x80; 8]) == 0).then_some(term)
    }

    /// Both must together be short.
    pub fn append_term(self, suffix: Self) -> Self {
        let ((bytes, length), (suffix, _)) = (self.to_bytes(), suffix.to_bytes());
        Self::from_bits(u128::from_le_bytes(bytes) | u128::from_le_bytes(suffix) << (8 * length))
    }

    /// Returns the padded bytes and the term's length.
    pub fn to_bytes(self) -> ([u8; 16], usize) {
        let bits = u128::from(self.high) << 64 | u128::from(self.low);
        (bits.to_le_bytes(), 16 - bits.leading_zeros() as usize / 8)
    }
}
