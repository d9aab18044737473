//! Highlights under each tokenizer's normalization.

use stagedex_text::{Highlighter, MatchMode, TextQuery};

use crate::common::*;

#[test]
fn ranges_are_code_points_of_the_stored_text() {
    use MatchMode::{Phrase, Words};
    for (tokenizer, mode, query, expected) in [
        ("default", Words, "usb strasse", "😀 [ＵＳＢ]-C, [Straße] 7"),
        ("default", Words, "café file", "[Cafe\u{301}] [ﬁle] [CAFÉ]."),
        (
            "default",
            Words,
            "acme warning",
            "[Acme]™ ⚠️[War\u{AD}ning]",
        ),
        ("default", Words, "note h2o", "a [note¹] on [H₂O]"),
        ("default", Words, "كتب", "هو [كَتَبَ] لك"),
        ("default", Phrase, "ガス", "ス[ｶﾞｽ]ガ"),
        (
            "default",
            Words,
            "학교",
            "서울 대[학교]에 [\u{1112}\u{1161}\u{11A8}교]",
        ),
        ("default", Phrase, "ผัด", "ข้าว[ผัด]ไก่"),
        ("chinese", Words, "大学", "他在北京[大学]读书"),
        ("english", Words, "the runs", "The [Running] man"),
        (
            "english",
            Phrase,
            "state of art",
            "[State] of [arts], state art",
        ),
        ("french+ascii_folding", Words, "eleve", "Les [Élèves] là"),
        ("turkish", Words, "ışık", "İyi [IŞIK] isik"),
        ("whitespace", Words, "é-b", "é [e\u{301}-b] É-b"),
        (
            "default",
            Words,
            "16gb 5",
            "[16 GB], 8 GB, [16GB¹], 5.5 mm, [5]mm",
        ),
        ("default", Words, "kg 5.5", "5[㎏] or [５.５] [kg]"),
        ("english", Phrase, "16gb drives", "[16-GB] [drive], 16 GB"),
        ("default", Words, "👍 👩‍💻", "a[👍🏽]b 👩 [👩🏽‍💻] [👍️]"),
        ("default", Words, "カメラ", "デジタル[カメラ] カメ"),
        ("ngram3", Phrase, "k44", "é X[K-44]71 k 44"),
        ("ngram3", Phrase, "71-B", "XK-44[71-B] x"),
        ("ngram3", Words, "16gb", "ssd [16 GB] 8"),
        ("ngram3", Phrase, "rill", "D[rill] bit, ril"),
        ("ngram3+ascii_folding", Words, "sar", "Cæ[sar] [sar]s"),
    ] {
        let kind = create_spec(&COLUMNS, Some(tokenizer), true).kind;
        let query = TextQuery::new(&kind, mode, query, None).unwrap();
        let text = expected.replace(['[', ']'], "");
        let ranges = Highlighter::new(&kind, &query)
            .unwrap()
            .find_ranges(&text, &Segments::default())
            .unwrap();
        let mut characters = Vec::from_iter(text.chars());
        for [start, end] in ranges.into_iter().rev() {
            characters.insert(end as usize, ']');
            characters.insert(start as usize, '[');
        }
        assert_eq!(String::from_iter(characters), expected, "{tokenizer}");
    }
}
