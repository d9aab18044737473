//! What each named tokenizer finds, through a build and a search.

use crate::common::{Build, create_spec, create_table, search_all};
use stagedex_core::{IndexKind, TOKENIZER_VERSION};
use stagedex_text::MatchMode::{self, Phrase, Words};
use stagedex_text::TextQuery;

/// One tokenizer of each kind that normalizes text.
pub const TOKENIZERS: [&str; 8] = [
    "default",
    "default+ascii_folding",
    "english",
    "german_stem",
    "french+ascii_folding",
    "ngram2",
    "ngram3",
    "chinese",
];

pub fn find_rows(tokenizer: &str, texts: &[&str], mode: MatchMode, query: &str) -> Vec<u32> {
    find_rows_in_version(TOKENIZER_VERSION, tokenizer, texts, mode, query)
}

/// Asserts that `query` finds `text`, and no unrelated row, as words and as a phrase.
pub fn assert_found(tokenizer: &str, text: &str, query: &str) {
    for mode in [Words, Phrase] {
        let rows = find_rows(tokenizer, &["zzz", text], mode, query);
        assert_eq!(rows, [1], "{tokenizer}, {mode:?}: {query:?} in {text:?}");
    }
}

pub fn find_rows_in_version(
    version: u32,
    tokenizer: &str,
    texts: &[&str],
    mode: MatchMode,
    query: &str,
) -> Vec<u32> {
    let rows: Vec<_> = texts
        .iter()
        .map(|&text| [Some(text.into()), None])
        .collect();
    let table = create_table(&rows, rows.len());
    let mut build = Build::new(&table);
    build.spec = create_spec(&["title"], Some(tokenizer), true);
    if let IndexKind::Text {
        tokenizer_version, ..
    } = &mut build.spec.kind
    {
        *tokenizer_version = version;
    }
    let query = TextQuery::new(&build.spec.kind, mode, query, None).unwrap();
    let hits = search_all(&build.build_parts(), &query, 10);
    let mut offsets: Vec<_> = hits.iter().map(|hit| hit.address.offset()).collect();
    offsets.sort_unstable();
    offsets
}

#[test]
fn languages_stem_words_and_drop_stop_words() {
    let texts = ["The Running Shoes", "run to the shoe shop", "the end"];
    assert_eq!(find_rows("english", &texts, Words, "the runs"), [0, 1]);
    assert_eq!(find_rows("english", &texts, Phrase, "the run shoe"), [0]);
    assert_eq!(find_rows("english", &texts, Phrase, "run to a shoe"), [1]);
    assert_eq!(find_rows("english", &texts, Words, "the"), [0u32; 0]);
    assert_eq!(find_rows("english_stem", &texts, Words, "the"), [0, 1, 2]);
    assert_eq!(
        find_rows("german", &["Die Häuser", "die Maus"], Words, "die Haus"),
        [0]
    );
    assert_eq!(
        find_rows("russian", &["красные книги", "стол"], Words, "книга"),
        [0]
    );
}

#[test]
fn ascii_folding_ignores_accents() {
    let texts = ["Cafe\u{301} Zürich", "cafe", "tea"];
    assert_eq!(find_rows("default", &texts, Words, "café"), [0]);
    assert_eq!(
        find_rows("default+ascii_folding", &texts, Words, "café"),
        [0, 1]
    );
    assert_eq!(
        find_rows("default+ascii_folding", &texts, Words, "zurich"),
        [0]
    );
}

#[test]
fn ngram_phrase_matches_a_substring_of_a_word() {
    let texts = ["Waterproof boots", "pro roo", "an ox"];
    assert_eq!(find_rows("ngram3", &texts, Phrase, "proo"), [0]);
    assert_eq!(find_rows("ngram3", &texts, Phrase, "proof boo"), [0]);
    assert_eq!(find_rows("ngram3", &texts, Words, "proo"), [0, 1]);
    assert_eq!(find_rows("ngram3", &texts, Words, "ox"), [2]);
}

#[test]
fn chinese_matches_words_and_the_words_inside_compounds() {
    let texts = [
        "我在北京大学买了iPhone手机",
        "大家都在学习",
        "北京的大学很多",
    ];
    assert_eq!(find_rows("default", &texts, Words, "大学"), [0, 1, 2]);
    assert_eq!(find_rows("chinese", &texts, Words, "大学"), [0, 2]);
    assert_eq!(find_rows("chinese", &texts, Phrase, "北京大学"), [0]);
    assert_eq!(find_rows("chinese", &texts, Phrase, "iphone 手机"), [0]);
}

#[test]
fn phrase_does_not_match_across_a_removed_long_token() {
    let separated = format!("red {} hat", "y".repeat(256));
    for tokenizer in ["default", "whitespace", "english", "ngram3", "chinese"] {
        let rows = find_rows(tokenizer, &[&separated, "red hat"], Phrase, "red hat");
        assert_eq!(rows, [1], "{tokenizer}");
    }
}

#[test]
fn equivalent_spellings_find_each_other() {
    let pairs = [
        ("⚠\u{FE0F}Warning sign", "⚠ warning sign"),
        ("ℹ\u{FE0F}Info", "ℹ info"),
        ("1\u{FE0F}\u{20E3}First", "1 first"),
        ("Große Straße", "GROSSE STRASSE"),
        ("ＵＳＢ\u{3000}３", "usb 3"),
        ("o\u{FB03}ce 𝐁𝐨𝐥𝐝", "office bold"),
        ("5㎏ 20m²", "5kg 20m2"),
        ("hy\u{AD}phen\u{2060}ation", "hyphenation"),
        ("\u{FEFF}\u{200F}red\u{200B}shoes", "red shoes"),
        ("rock´n roll", "rock'n roll"),
        ("İstanbul", "istanbul"),
        ("ΟΔΟΣ", "οδοσ"),
        ("ПРИВЕТ МИР", "привет мир"),
        ("ｶﾞｲﾄﾞ", "ガイド"),
        ("\u{1112}\u{1161}\u{11AB}글", "한글"),
        ("كَتَبَ الكتـــاب", "كتب الكتاب"),
        ("\u{FEB3}\u{FEFC}\u{FEE1}", "سلام"),
        ("می\u{200C}خواهم", "میخواهم"),
        ("שָׁלוֹם עוֹלָם", "שלום עולם"),
        ("\u{95B}िन्\u{200D}दगी", "ज\u{93C}िन्दगी"),
        ("Vie\u{323}\u{302}t Nam", "VIỆT NAM"),
    ];
    for tokenizer in TOKENIZERS {
        for (left, right) in pairs {
            assert_found(tokenizer, left, right);
            assert_found(tokenizer, right, left);
        }
    }
}

#[test]
fn symbol_does_not_join_the_adjacent_word() {
    for (text, query) in [("Acme™ tools", "acme"), ("№5", "5"), ("2½ cups", "2")] {
        assert_found("default", text, query);
    }
}

#[test]
fn words_are_found_in_scripts_without_spaces() {
    let cases: [(&str, &[&str]); 9] = [
        (
            "ฉันชอบกินข้าวผัดและดื่มน้ำส้มทุกวัน",
            &["ข้าว", "ข้าวผัด", "น้ำ", "ชอบกิน"],
        ),
        ("ซื้อiPhone15ราคา๕๐๐บาท", &["iphone15", "ราคา", "๕๐๐"]),
        ("ຂ້ອຍມັກກິນເຂົ້າໜຽວ", &["ກິນ", "ເຂົ້າ"]),
        ("ខ្ញុំចូលចិត្តភាសាខ្មែរ", &["ភាសា", "ខ្មែរ"]),
        ("ကျွန်တော်မြန်မာစာလေ့လာနေသည်", &["မြန်မာ"]),
        (
            "서울대학교에서 소설책을 iPhone으로 읽었다",
            &["서울", "대학교", "책", "iphone", "대학교에서 소설책"],
        ),
        ("東京タワーへ行きました", &["東京", "タワー"]),
        ("我喜欢小猫和向量数据库", &["猫", "数据库", "喜欢小猫"]),
        ("བོད་སྐད་སློབ་པ", &["སྐད"]),
    ];
    for tokenizer in TOKENIZERS {
        for (text, queries) in cases {
            queries
                .iter()
                .for_each(|query| assert_found(tokenizer, text, query));
        }
    }
}

#[test]
fn unspaced_word_does_not_match_rows_that_only_share_letters() {
    let thai = ["ฉันชอบกินข้าวผัด", "เขาวิ่งข้ามถนนทุกวัน"];
    assert_eq!(find_rows("default", &thai, Words, "ข้าว"), [0]);
    assert_eq!(
        find_rows("default", &["학교에 간다", "학생과 교수"], Words, "학교"),
        [0]
    );
}

#[test]
fn every_substring_of_an_unspaced_run_is_a_matching_phrase() {
    // The spaces separate clusters, and are removed.
    let texts = [
        "ร อ ง เ ท้ า ผ้ า ใ บ ไ น กี้ สี ข า ว ต า ก ล ม ฮ ฟ ฝ",
        "서 울 대 학 교 에 서",
        "研 究 生 命 的 起 源",
    ];
    for clusters in texts.map(|text| Vec::from_iter(text.split(' '))) {
        for query in (1..=clusters.len()).flat_map(|length| clusters.windows(length)) {
            let rows = find_rows("chinese", &[&clusters.concat()], Phrase, &query.concat());
            assert_eq!(rows, [0], "{query:?}");
        }
    }
}

#[test]
fn folding_keeps_both_accents_and_inflections_insignificant() {
    let cases = [
        ("french", "l'université", "l'universite"),
        ("french", "thé à la menthe", "the a la menthe"),
        ("french", "bien aimées", "bien aimer"),
        ("german", "Schuhe für Männer", "schuhe fur manner"),
        ("portuguese", "informações úteis", "informacoes uteis"),
        ("portuguese", "novas informações", "nova informação"),
        ("spanish", "canción", "canciones"),
        ("turkish", "ÇALIŞMALARI", "calismalari"),
        ("default", "οδός ёлка أحمد", "ΟΔΟΣ елка احمد"),
        ("ngram3", "encyclopædia", "encyclopaedia"),
    ];
    for (base, left, right) in cases {
        assert_found(&format!("{base}+ascii_folding"), left, right);
        assert_found(&format!("{base}+ascii_folding"), right, left);
    }
}

#[test]
fn words_without_a_stem_match_each_other_only_before_version_5() {
    let texts = ["ιστός", "όταν", "έως", "ίδιο"];
    for tokenizer in ["greek", "greek+ascii_folding"] {
        for query in ["ιστός", "ΙΣΤΟΣ"] {
            assert_eq!(find_rows(tokenizer, &texts, Words, query), [0]);
        }
    }
    let rows = find_rows_in_version(4, "greek", &texts, Words, "ιστός");
    assert_eq!(rows, [0, 1, 2, 3]);
}

#[test]
fn stemmers_accept_case_folded_words() {
    assert_found("turkish", "IRMAK İZMİR'de", "ırmak izmir");
    assert_found("turkish_stem", "ırmaklar", "IRMAK");
    assert_found("greek", "ΟΙ ΔΡΟΜΟΙ", "δρόμος");
    assert_found("german", "Straßen", "STRASSE");
    assert_found("arabic", "الْكِتَاب", "كتاب");
}

#[test]
fn ngrams_cover_a_run_of_any_length() {
    let text = format!("{}needle{}", "x".repeat(150), "é".repeat(150));
    assert_found("ngram3", &text, "needle");
}

#[test]
fn whitespace_tokenizer_splits_at_unicode_spaces_and_keeps_case() {
    assert_found("whitespace", "A-1\u{A0}cafe\u{301}\u{3000}x", "A-1 café");
    assert!(find_rows("whitespace", &["A-1"], Words, "a-1").is_empty());
}

#[test]
fn index_of_version_1_keeps_its_tokens() {
    let texts = ["Straße", "strasse", "학교에", "학교"];
    assert_eq!(
        find_rows_in_version(1, "default", &texts, Words, "straße"),
        [0]
    );
    assert_eq!(
        find_rows_in_version(1, "default", &texts, Words, "학교"),
        [3]
    );
}

#[test]
fn ngram_phrase_matches_word_boundaries_exactly() {
    let texts = [
        "the end",
        "Southend",
        "the x end",
        "thexend",
        "the hen x end",
    ];
    assert_eq!(find_rows("ngram3", &texts, Phrase, "the end"), [0]);
    assert_eq!(find_rows("ngram3", &texts, Phrase, "thend"), [1]);
    assert_eq!(
        find_rows("ngram2", &["into", "in to"], Phrase, "in to"),
        [1]
    );
}

#[test]
fn ngram_phrase_matches_across_attached_symbols() {
    let texts = ["see ²footnote¹ here", "see footnotes here"];
    for tokenizer in ["ngram2", "ngram3", "ngram5"] {
        for query in ["see footnote here", "see 2footnote1 here", texts[0]] {
            assert_eq!(find_rows(tokenizer, &texts, Phrase, query), [0], "{query}");
        }
        assert!(find_rows(tokenizer, &texts, Phrase, "here see").is_empty());
    }
}

#[test]
fn long_folded_phrase_needs_one_stem_of_each_word() {
    let prefix = "première détaillée ".repeat(4);
    let suffixes = [
        "première détaillée",
        "premiere détaillé",
        "détaillé premiere",
        "premiere édition",
        "premiere",
    ];
    let texts = suffixes.map(|suffix| format!("{prefix}{suffix}"));
    let texts = texts.each_ref().map(String::as_str);
    assert_eq!(
        find_rows("french+ascii_folding", &texts, Phrase, texts[0]),
        [0, 1]
    );
}

#[test]
fn accented_query_finds_the_unaccented_stop_word() {
    let tokenizer = "spanish+ascii_folding";
    let texts = ["té verde", "te verde", "limón verde", "como"];
    assert_eq!(find_rows(tokenizer, &texts, Phrase, "té verde"), [0, 1]);
    assert_eq!(find_rows(tokenizer, &texts, Words, "té"), [0, 1]);
    // `comer` has the stem of the stop word `como`.
    assert!(find_rows(tokenizer, &texts, Words, "te como comer").is_empty());
}

#[test]
fn whitespace_tokenizer_splits_at_a_vertical_tab() {
    assert_found("whitespace", "red\u{B}shoes", "red shoes");
}

#[test]
fn word_is_found_with_and_without_its_attached_symbol() {
    let cases = [
        ("see footnote¹", "see footnote"),
        ("see footnote¹", "footnote1"),
        ("step① step", "step"),
        ("❶step", "step"),
        ("price₨", "price"),
        ("₨500", "500"),
        ("chapterⅣ", "chapter"),
        ("noteᵃ", "note"),
        ("5¹⁰ 1¹", "5"),
        ("H₂O", "h2o"),
        ("北京⼤学", "大学"),
    ];
    for tokenizer in TOKENIZERS {
        for (text, query) in cases {
            assert_found(tokenizer, text, query);
            assert_found(tokenizer, text, text);
        }
    }
    assert_found("default", "footnote¹ here", "footnote here");
}

#[test]
fn phrase_does_not_match_a_symbol_or_an_inner_part_as_a_word() {
    // The row, a phrase that it has, and one that it lacks
    let cases = [
        ("table CO₂ emissions", "table co2 emissions", "table 2"),
        ("see figure below¹", "figure below", "figure 1"),
        ("a 5 m² room", "5 m2 room", "5 2"),
        ("pure H₂O flows", "pure h2o flows", "pure o"),
        ("pure H₂O flows", "pure h2o flows", "h flows"),
        ("pure ₁H₂O₃ flows", "1h2o3 flows", "pure o"),
        ("price ₨5 only", "price rs5 only", "rs only"),
        ("rice 5㎏ bag", "rice 5kg bag", "rice kg"),
        ("fast 5㎮ spin", "fast 5rad/s spin", "fast rad"),
        ("see ¹b² here", "see b", "see 2"),
    ];
    for tokenizer in TOKENIZERS {
        for (text, present, absent) in cases {
            for (query, expected) in [(present, 1), (absent, 0)] {
                let rows = find_rows(tokenizer, &[text], Phrase, query);
                assert_eq!(rows.len(), expected, "{tokenizer}: {query:?} in {text:?}");
            }
        }
    }
}

#[test]
fn chinese_name_does_not_match_another_with_the_same_start() {
    let texts = ["李小龙的电影", "李小福是主任"];
    assert_eq!(find_rows("chinese", &texts, Words, "李小福"), [1]);
}

#[test]
fn phrase_matches_exactly_the_rows_with_its_characters() {
    let texts = [
        "กินข้าวที่นี่",
        "กินขาวทีนี",
        "မြန်မာစာ",
        "ភាសាខ្មែរ",
        "배송ㅋㅋㅠㅠ가ㄳ",
        "큐갃",
        "ຂ້າວຫນົມຫວານ",
        "ຫມາກຫມີ້",
        "ມີນົມ",
    ];
    for characters in texts.map(|text| Vec::from_iter(text.chars())) {
        for window in (1..=characters.len()).flat_map(|length| characters.windows(length)) {
            let query = String::from_iter(window);
            let expected = (0..).zip(texts).filter(|(_, text)| text.contains(&query));
            let expected: Vec<u32> = expected.map(|(row, _)| row).collect();
            assert_eq!(
                find_rows("default", &texts, Phrase, &query),
                expected,
                "{query}"
            );
        }
    }
}

#[test]
fn chinese_finds_every_substring_as_words() {
    for text in [
        "正品格力大号加厚",
        "智能大疆壳包邮",
        "我买了倍思很好用",
        "李小福是研究生命的",
    ] {
        let characters = Vec::from_iter(text.chars());
        for window in (1..=characters.len()).flat_map(|length| characters.windows(length)) {
            let query = String::from_iter(window);
            assert_eq!(find_rows("chinese", &[text], Words, &query), [0], "{query}");
        }
    }
    assert!(find_rows("chinese", &["价格和力量"], Words, "格力").is_empty());
}

#[test]
fn index_of_version_2_keeps_its_tokens() {
    let cases = [
        ("ngram3", "Southend", Phrase, "the end", true),
        (
            "spanish+ascii_folding",
            "te verde",
            Phrase,
            "té verde",
            false,
        ),
        ("whitespace", "red\u{B}shoes", Words, "shoes", false),
        ("default", "footnote¹", Words, "footnote", false),
        ("default", "กินข้าว", Phrase, "กินข", false),
        ("default", "ㅋㅋㅠㅠ", Phrase, "큐", true),
        ("chinese", "正品格力大号加厚", Words, "格力", false),
    ];
    for (tokenizer, text, mode, query, is_found) in cases {
        for (version, expected) in [(2, is_found), (3, !is_found)] {
            let rows = find_rows_in_version(version, tokenizer, &[text], mode, query);
            assert_eq!(!rows.is_empty(), expected, "version {version}: {query:?}");
        }
    }
}
