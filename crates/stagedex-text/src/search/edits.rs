//! Finds the terms within an optimal string alignment distance of a word.

use super::vocabulary::Vocabulary;

/// Passes the index and the distance of each term within `max_distance` of `word` to `visit`.
///
/// Consecutive terms share the rows of their common prefix in the table of distances, and all terms with
/// a prefix that is too distant are skipped.
pub fn visit_near_terms(
    vocabulary: &Vocabulary,
    word: &str,
    max_distance: u8,
    mut visit: impl FnMut(usize, u8),
) {
    let mut table = DistanceTable::new(word);
    let mut index = 0;
    while index < vocabulary.term_count() {
        let term = str::from_utf8(vocabulary.get_term(index)).unwrap_or_default();
        match table.compute_distance(term, max_distance) {
            Ok(distance) => {
                if distance <= max_distance {
                    visit(index, distance);
                }
                index += 1;
            }
            Err(prefix) => {
                index = vocabulary.skip_terms(index + 1, |other| other.starts_with(prefix))
            }
        }
    }
}

struct DistanceTable {
    word: Vec<char>,
    /// A prefix of the last term.
    prefix: Vec<char>,
    /// For each prefix of `prefix`, its distance from each prefix of `word`.
    distances: Vec<u8>,
}

impl DistanceTable {
    fn new(word: &str) -> Self {
        let word = Vec::from_iter(word.chars());
        let distances = (0..=word.len()).map(|length| length.try_into().unwrap_or(u8::MAX));
        Self {
            distances: distances.collect(),
            prefix: Vec::new(),
            word,
        }
    }

    /// The error is a prefix of `term` with which no term is within `max_distance`.
    fn compute_distance<'a>(&mut self, term: &'a str, max_distance: u8) -> Result<u8, &'a [u8]> {
        let pairs = self.prefix.iter().zip(term.chars());
        let shared_length = pairs.take_while(|&(&left, right)| left == right).count();
        self.prefix.truncate(shared_length);
        self.distances
            .truncate((shared_length + 1) * (self.word.len() + 1));
        for (offset, character) in term.char_indices().skip(shared_length) {
            if self.push_character(character) > max_distance {
                return Err(&term.as_bytes()[..offset + character.len_utf8()]);
            }
        }
        Ok(self.distances[self.distances.len() - 1])
    }

    /// Appends a row, and returns its least distance.
    fn push_character(&mut self, character: char) -> u8 {
        let (width, start) = (self.word.len() + 1, self.distances.len());
        let previous_character = self.prefix.last().copied();
        self.prefix.push(character);
        self.distances.resize(start + width, 0);
        let (earlier, row) = self.distances.split_at_mut(start);
        let above = &earlier[start - width..];
        row[0] = above[0].saturating_add(1);
        let mut min_distance = row[0];
        for (index, &expected) in self.word.iter().enumerate() {
            let mut distance = above[index + 1].min(row[index]).saturating_add(1);
            distance = distance.min(above[index].saturating_add((expected != character).into()));
            if index > 0
                && previous_character == Some(expected)
                && character == self.word[index - 1]
            {
                distance = distance.min(earlier[start - 2 * width + index - 1].saturating_add(1));
            }
            row[index + 1] = distance;
            min_distance = min_distance.min(distance);
        }
        min_distance
    }
}
