//! The rules of tokenizer versions 4 and 5: decimal numbers, units, part numbers, emoji and katakana.

use icu_segmenter::WordSegmenter;
use stagedex_text::MatchMode::{AllWords, Phrase, Words};
use stagedex_text::TextQuery;

use crate::common::{Build, create_spec, create_table, search_all};
use crate::tokenizers::{TOKENIZERS, assert_found, find_rows, find_rows_in_version};

#[test]
fn exact_size_ranks_first() {
    let sizes = ["5 mm", "5.5 mm", "5,5 mm", "5.25mm", "55 mm"];
    let rows = sizes.map(|size| [Some(format!("drill bit {size}")), None]);
    let table = create_table(&rows, rows.len());
    for tokenizer in TOKENIZERS {
        let mut build = Build::new(&table);
        build.spec = create_spec(&["title"], Some(tokenizer), true);
        let segments = build.build_parts();
        for (offset, [title, _]) in (0..).zip(&rows) {
            let title = title.as_deref().unwrap();
            let query = TextQuery::new(&build.spec.kind, Words, title, None).unwrap();
            let hits = search_all(&segments, &query, 2);
            assert_eq!(hits[0].address.offset(), offset, "{tokenizer}: {title}");
            assert!(hits[0].value > hits[1].value, "{tokenizer}: {title}");
        }
    }
}

#[test]
fn point_joins_only_digits() {
    let texts = ["size 5. 5 left", "5.5", "v5.x", "1.5.5"];
    assert_eq!(find_rows("default", &texts, Words, "5"), [0]);
    assert_eq!(find_rows("default", &texts, Words, "５.５"), [1]);
    assert_eq!(find_rows("default", &texts, Words, "v5"), [2]);
}

#[test]
fn spellings_of_a_quantity_find_each_other() {
    let groups: [&[&str]; 5] = [
        &["16GB", "16 GB", "16-gb", "16\u{A0}GB", "１６ＧＢ", "16 ㎇"],
        &["5.5mm", "5.5 mm", "５.５㎜"],
        &["20m²", "20 m2", "20m2"],
        &["512ГБ", "512 гб"],
        &["10000000000mAh", "10000000000 mAh"],
    ];
    for (tokenizer, spellings) in TOKENIZERS
        .iter()
        .flat_map(|it| groups.map(|group| (it, group)))
    {
        let texts = Vec::from_iter(spellings.iter().map(|it| format!("new {it} box")));
        let texts = Vec::from_iter(texts.iter().map(String::as_str));
        for (query, text) in spellings.iter().zip(&texts) {
            // With n-grams, the other spelling is not adjacent to the row's words.
            let phrase = if tokenizer.starts_with("ngram") {
                query
            } else {
                text
            };
            for (mode, query) in [(AllWords, text), (Phrase, phrase)] {
                let rows = find_rows(tokenizer, &texts, mode, query);
                assert_eq!(rows.len(), texts.len(), "{tokenizer}, {mode:?}: {query}");
            }
        }
    }
}

#[test]
fn quantity_does_not_match_its_scattered_parts() {
    let texts = [
        "8 GB 16 inch",
        "16, GB",
        "16 GB¹ ram",
        "16GB¹ ram",
        "16 ram",
    ];
    for tokenizer in ["default", "english", "french+ascii_folding"] {
        assert_eq!(find_rows(tokenizer, &texts, Words, "16GB"), [2, 3]);
        assert_eq!(find_rows(tokenizer, &texts, Phrase, "16GB ram"), [2, 3]);
        assert_eq!(find_rows(tokenizer, &texts, Phrase, "16 ram"), [4]);
    }
    // `in` is a stop word.
    assert_eq!(
        find_rows("english", &["27 in", "27 cm"], Phrase, "27in"),
        [0]
    );
}

#[test]
fn word_with_digits_but_no_unit_stays_whole() {
    let texts = ["3D w12 12ab x16gb 1990s"];
    assert!(find_rows("default", &texts, Words, "3 d w 12 ab 16gb gb 1990").is_empty());
}

#[test]
fn ngram_phrase_finds_every_substring_of_a_part_number() {
    let texts = [
        "pump XK-4471-B7\u{2011}ZQ seal",
        "xk 447 1b",
        "b7 zq-xk",
        "Q4 seal",
    ];
    let characters = Vec::from_iter("XK-4471-B7-ZQ".chars());
    for length in 2..=5 {
        let tokenizer = &format!("ngram{length}");
        for window in (1..=characters.len()).flat_map(|length| characters.windows(length)) {
            let spelling = String::from_iter(window);
            let joined = spelling.replace('-', "");
            for query in [&spelling, &joined]
                .into_iter()
                .filter(|_| joined.len() >= length)
            {
                let rows = find_rows(tokenizer, &[texts[0], texts[3]], Phrase, query);
                assert_eq!(rows, [0], "{tokenizer}: {query}");
            }
        }
        for query in ["xk 4471 b7", "pump xk-4471-b7-zq seal", "xk4471b7zq"] {
            assert_eq!(find_rows(tokenizer, &texts, Phrase, query), [0], "{query}");
        }
        // The joined spellings are adjacent neither to the last word nor to each other.
        for query in ["seal xk4471b7zq", "abcde fghij"] {
            let texts = [texts[0], "abc-de x fg-hij"];
            assert!(find_rows(tokenizer, &texts, Phrase, query).is_empty());
        }
    }
    assert_found("ngram3", "XK4471", "XK-4471");
}

#[test]
fn words_equal_those_of_unicode() {
    let words = [
        "👩",
        "💻",
        "👩‍💻",
        "👨‍👩‍👧",
        "❤️",
        "❤️‍🔥",
        "🔥",
        "🇩🇪",
        "🇪🇸",
        "🇸🇪",
        "🏴",
        "🏴\u{E0067}\u{E0062}\u{E0073}\u{E0063}\u{E0074}\u{E007F}",
        "sale",
        "5.5",
        "1,000",
        "v1.2",
    ];
    let segmenter = WordSegmenter::new_for_non_complex_scripts(Default::default());
    let pairs = words
        .iter()
        .flat_map(|left| words.map(|right| [left, right].concat()));
    let texts = Vec::from_iter(pairs);
    let rows = Vec::from_iter(texts.iter().map(|text| [Some(text.clone()), None]));
    let table = create_table(&rows, rows.len());
    let build = Build::new(&table);
    let segments = build.build_parts();
    for word in words {
        let has_word = |&offset: &u32| {
            let text = &texts[offset as usize];
            let boundaries = Vec::from_iter(segmenter.segment_str(text));
            boundaries
                .array_windows()
                .any(|&[start, end]| &text[start..end] == word)
        };
        let query = TextQuery::new(&build.spec.kind, Words, word, None).unwrap();
        let hits = search_all(&segments, &query, rows.len());
        let mut offsets = Vec::from_iter(hits.iter().map(|hit| hit.address.offset()));
        offsets.sort_unstable();
        let expected = Vec::from_iter((0..rows.len() as u32).filter(has_word));
        assert_eq!(offsets, expected, "{word}");
    }
}

#[test]
fn emoji_ignores_skin_tone_and_presentation() {
    for tokenizer in TOKENIZERS {
        for (left, right) in [("👍🏽great", "👍 great"), ("👩🏿‍💻", "👩‍💻"), ("❤️", "❤")]
        {
            assert_found(tokenizer, left, right);
            assert_found(tokenizer, right, left);
        }
        assert_found(tokenizer, "Acme® tools©", "acme tools");
    }
}

#[test]
fn katakana_word_is_found_whole_and_inside_compounds() {
    let texts = [
        "カメラを買う",
        "デジタルカメラケース",
        "ラーメン カメ",
        "メラミン",
        "らーめん",
    ];
    for tokenizer in TOKENIZERS {
        for mode in [Words, Phrase] {
            assert_eq!(find_rows(tokenizer, &texts, mode, "カメラ"), [0, 1]);
            assert_eq!(find_rows(tokenizer, &texts, mode, "ﾗｰﾒﾝ"), [2]);
            assert_eq!(find_rows(tokenizer, &texts, mode, texts[1]), [1]);
        }
        assert_eq!(find_rows(tokenizer, &texts, Phrase, "ラを買"), [0]);
        assert_eq!(find_rows(tokenizer, &texts, Phrase, "ーめん"), [4]);
    }
}

#[test]
fn index_of_version_3_keeps_its_tokens() {
    let cases = [
        ("default", "5.5 mm", Words, "5", true),
        ("default", "16 GB", Words, "16GB", false),
        ("default", "16GB", Words, "16", false),
        ("ngram3", "XK-4471", Phrase, "K-44", false),
        ("default", "🔥", Words, "🔥", false),
        ("default", "hot 🔥 sale", Phrase, "hot sale", true),
        ("default", "ラーメン", Words, "カメラ", true),
    ];
    for (tokenizer, text, mode, query, is_found) in cases {
        for (version, expected) in [(3, is_found), (4, !is_found)] {
            let rows = find_rows_in_version(version, tokenizer, &[text], mode, query);
            assert_eq!(!rows.is_empty(), expected, "version {version}: {query:?}");
        }
    }
}

#[test]
fn quantity_does_not_find_the_end_of_a_fraction() {
    let texts = [
        "2in",
        "pipe 1/2in",
        "1/2 in",
        "½in",
        "lead .5mm",
        "no.5mm",
        "8/256GB",
        "3/32GB",
    ];
    for tokenizer in ["default", "english_stem", "chinese"] {
        let find = |mode, query| find_rows(tokenizer, &texts, mode, query);
        assert_eq!(find(Words, "2in"), [0], "{tokenizer}");
        assert_eq!(find(Words, "5mm"), [5], "{tokenizer}");
        assert_eq!(find(Words, "0.5mm"), [4], "{tokenizer}");
        assert_eq!(find(Words, "256GB 32GB"), [6, 7], "{tokenizer}");
        for mode in [AllWords, Phrase] {
            for query in ["1/2in", "1/2 in", "1/2", "½in"] {
                assert_eq!(find(mode, query), [1, 2, 3], "{tokenizer}: {query}");
            }
            assert_eq!(find(mode, "lead .5mm"), [4], "{tokenizer}");
        }
    }
    let rows = find_rows_in_version(4, "default", &texts, Words, "2in");
    assert_eq!(rows, [0, 1, 2, 3]);
}

#[test]
fn last_of_several_sizes_is_no_fraction() {
    for (text, query) in [
        ("1/2/3in", "3in"),
        ("0.5/1/2l", "2l"),
        ("1.5/16oz", "16oz"),
        ("13/16A", "16A"),
        ("rope (black).5m", "5m"),
    ] {
        assert_found("default", text, query);
    }
}

#[test]
fn ngrams_find_a_quantity_in_a_hyphenated_word() {
    for text in ["5-m-Kabel", "Kabel-5-m", "USB-5-m-Kabel"] {
        assert_found("ngram3", text, "5m");
        assert!(find_rows_in_version(4, "ngram3", &[text], Words, "5m").is_empty());
    }
}
