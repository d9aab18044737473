//! Compares the inverter's postings, positions and norms with those of tantivy's own writer.

use std::sync::Arc;

use arrow_array::{Int64Array, StringViewArray};
use rand::prelude::*;
use stagedex_core::{FileSource, MemoryFiles, RowAddress};
use stagedex_index::RowBatch;
use tantivy::postings::Postings;
use tantivy::schema::{Field, IndexRecordOption, Schema, TEXT};
use tantivy::tokenizer::{PreTokenizedString, Token};
use tantivy::{DocSet, Index, SegmentReader, TERMINATED, TantivyDocument};

use super::document_buffer::DocumentBuffer;
use super::inverter::Inverter;
use super::run::{Run, encode_run};
use crate::format::container::Container;
use crate::format::dictionary::find_payloads;
use crate::format::loading::load_part;
use crate::format::positions::PositionBytes;
use crate::format::postings::PayloadReader;
use crate::format::verification::verify_part;
use crate::tokenizer::{TextRole, Tokenizer};

/// Pieces that meet at every boundary of the fast path and of NFC.
const PIECES: &[&str] = &[
    " ",
    " ",
    " ",
    " ",
    ", ",
    "\n",
    "\0",
    "@",
    "[",
    "`",
    "{",
    "/",
    ":",
    "<",
    "=",
    "a",
    "Z",
    "09",
    "the",
    "The",
    "twelve0bytes",
    "é",
    "E\u{301}",
    "\u{338}",
    "J\u{30C}",
    "İ",
    "ΟΣ",
    "中文",
    "かー",
    "\u{3099}",
    "\u{1112}\u{1161}",
    "\u{212A}",
    "—",
    "🙂",
    "\u{AD}",
    "™",
    "ภาษา",
    "\u{A0}",
    ".",
    "-",
    "GB",
    " mm",
    "５",
];

fn generate_text(random: &mut StdRng) -> Option<String> {
    let piece_count = *[0, 1, 3, 20, 60, 300].choose(random).unwrap();
    let pieces = (0..piece_count).map(|_| match random.random_range(0..100) {
        0 => "x".repeat(*[13, 63, 64, 65, 128, 255, 256].choose(random).unwrap()),
        1..20 => format!(" w{} ", random.random_range(0..3000)),
        _ => PIECES.choose(random).unwrap().to_string(),
    });
    Some(pieces.collect()).filter(|_| random.random_ratio(9, 10))
}

fn create_buffer(texts: &[Option<String>], tokenizer: &Tokenizer) -> DocumentBuffer {
    let keys = Int64Array::from_iter_values(0..texts.len() as i64);
    let batch = RowBatch {
        addresses: (0..texts.len() as u64).map(RowAddress).collect(),
        columns: vec![Arc::new(keys), Arc::new(StringViewArray::from_iter(texts))],
    };
    let mut buffer = DocumentBuffer::new(&[0], 0, 7);
    let result = buffer.push_rows(&batch, 0..texts.len(), &mut tokenizer.clone());
    result.map(|()| buffer).unwrap()
}

fn merge_runs(texts: &[Option<String>], tokenizer: &Tokenizer) -> DocumentBuffer {
    let (files, mut merged) = (MemoryFiles::default(), DocumentBuffer::new(&[0], 0, 8));
    for texts in texts.chunks(texts.len().div_ceil(7)) {
        let file = &files.insert("run", &encode_run(create_buffer(texts, tokenizer)).unwrap());
        let content = files.read_file(file).unwrap();
        let run = Run::open(Container { file, content }).unwrap();
        run.append_to(&mut merged).unwrap();
    }
    merged
}

fn invert_with_tantivy(texts: &[Option<String>], tokenizer: &Tokenizer) -> (SegmentReader, Field) {
    let mut schema = Schema::builder();
    let field = schema.add_text_field("body", TEXT);
    let index = Index::create_in_ram(schema.build());
    let mut writer = index.writer_with_num_threads(1, 100 << 20).unwrap();
    for text in texts {
        let mut document = TantivyDocument::new();
        let (text, mut tokens) = (text.clone().unwrap_or_default(), Vec::new());
        tokenizer
            .clone()
            .visit_tokens(&text, TextRole::Document, &mut |token| {
                tokens.push(Token {
                    text: token.term.into(),
                    position: token.position as usize,
                    ..Token::default()
                });
                Ok(())
            })
            .unwrap();
        document.add_pre_tokenized_text(field, PreTokenizedString { text, tokens });
        writer.add_document(document).unwrap();
    }
    writer.commit().unwrap();
    let searcher = index.reader().unwrap().searcher();
    (searcher.segment_reader(0).clone(), field)
}

fn assert_same_index(buffer: DocumentBuffer, (reader, field): &(SegmentReader, Field)) {
    let inverter = Inverter {
        has_positions: true,
        has_word_pairs: true,
        report_progress: &|| Ok(()),
    };
    let files = MemoryFiles::default();
    let content = buffer.encode_part(&inverter).unwrap();
    let part = load_part(&files.insert("0.postings", &content.part), &files).unwrap();
    let positions = content
        .positions
        .map(|bytes| PositionBytes { offset: 0, bytes });
    let positions = positions.or(part.positions.clone()).unwrap_or_default();
    let mut row_documents = Vec::from_iter(0..part.header.document_count);
    row_documents.sort_by_key(|&document| part.get_row(document));
    let norms = reader.get_fieldnorms_reader(*field).unwrap();

    // With equal totals, the part has no posting that tantivy lacks.
    let index = reader.inverted_index(*field).unwrap();
    assert_eq!(part.header.columns[0].token_count, index.total_num_tokens());
    verify_part(&part, Some(&positions)).unwrap();

    let (mut actual, mut expected) = (Vec::new(), Vec::new());
    let mut terms = index.terms().stream().unwrap();
    while let Some((term, info)) = terms.next() {
        let term = str::from_utf8(term).unwrap();
        let payload = find_payloads([&part.dictionary].into_iter(), &[term])[0];
        let mut list = None;
        PayloadReader::default().visit_postings(
            payload.expect(term),
            part.header.document_count,
            |postings| list = Some(postings),
        );
        let list = list.unwrap();
        assert_eq!(list.header.document_frequency, info.doc_freq, "{term:?}");
        let option = IndexRecordOption::WithFreqsAndPositions;
        let mut postings = index.read_postings_from_terminfo(info, option).unwrap();
        while postings.doc() != TERMINATED {
            let document = row_documents[postings.doc() as usize];
            assert!(list.documents.locate_document(document).1);
            assert_eq!(list.find_repeat_frequency(document), postings.term_freq());
            assert_eq!(
                part.header.norms.find_norms(document).unwrap(),
                [norms.fieldnorm_id(postings.doc())]
            );
            positions
                .decode_positions(
                    &list,
                    list.find_occurrences(list.find_ranks(document)),
                    &mut actual,
                )
                .unwrap();
            postings.positions(&mut expected);
            assert_eq!(actual, expected, "{term:?} in {}", postings.doc());
            postings.advance();
        }
    }
}

fn assert_same_postings(texts: &[Option<String>], tokenizer: &Tokenizer) {
    let expected = invert_with_tantivy(texts, tokenizer);
    assert_same_index(create_buffer(texts, tokenizer), &expected);
    assert_same_index(merge_runs(texts, tokenizer), &expected);
}

#[test]
fn postings_equal_those_of_tantivy() {
    let names = [
        "default",
        "whitespace",
        "english+ascii_folding",
        "ngram3",
        "chinese",
    ];
    let tokenizers =
        [1, 2, 4].map(|version| names.map(|name| Tokenizer::new(Some(name), version).unwrap()));
    for (seed, row_count) in (0..).zip([1, 2, 127, 128, 129, 700, 2000]) {
        let random = &mut StdRng::seed_from_u64(seed);
        let texts: Vec<_> = (0..row_count).map(|_| generate_text(random)).collect();
        for tokenizer in tokenizers.as_flattened() {
            assert_same_postings(&texts, tokenizer);
        }
    }
}

#[test]
fn lists_that_end_at_a_block_boundary_are_complete() {
    for row_count in [127, 128, 129, 255, 256, 257] {
        let texts = vec![Some("one two two".into()); row_count];
        assert_same_postings(&texts, &Tokenizer::new(None, 2).unwrap());
    }
}

#[test]
fn occurrences_wider_than_32_bits_are_complete() {
    let mut texts = vec![Some("short text".into()); 70_000];
    texts[69_000] = Some("a long text ".repeat(30_000));
    assert_same_postings(&texts, &Tokenizer::new(None, 2).unwrap());
}
