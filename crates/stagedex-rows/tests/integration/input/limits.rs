use std::sync::Arc;

use arrow_array::*;
use arrow_ipc::CompressionType;
use arrow_ipc::writer::IpcWriteOptions;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::WriterVersion;
use stagedex_core::ErrorKind;
use stagedex_rows::InputSpool;

use super::*;

#[track_caller]
fn assert_too_large(input: &Input) {
    let error = load_first(input).map(drop).unwrap_err();
    assert_eq!(error.kind, ErrorKind::TooLarge, "{error}");
}

fn create_text_batch(texts: ArrayRef) -> RecordBatch {
    let ids = Int64Array::from_iter_values(0..texts.len() as i64);
    create_batch([("id", Arc::new(ids)), ("text", texts)])
}

#[test]
fn decompression_bombs_are_refused() {
    let text = "\0".repeat(270 << 20);
    let batch = create_text_batch(Arc::new(StringArray::from(vec![text])));
    let options = IpcWriteOptions::default().try_with_compression(Some(CompressionType::ZSTD));
    let mut writer =
        StreamWriter::try_new_with_options(Vec::new(), &batch.schema(), options.unwrap()).unwrap();
    writer.write(&batch).unwrap();
    let mut inputs = vec![create_input(
        InputFormat::ArrowStream,
        writer.into_inner().unwrap(),
    )];
    for codec in [Compression::ZSTD(Default::default()), Compression::LZ4_RAW] {
        let properties = WriterProperties::builder()
            .set_compression(codec)
            .set_dictionary_enabled(false);
        inputs.push(create_input(
            InputFormat::Parquet,
            encode_parquet(&batch, Some(properties.build())),
        ));
    }
    for input in inputs {
        let error = load_first(&input).map(drop).unwrap_err();
        assert!(
            error.kind == ErrorKind::TooLarge && error.message.contains("decodes to more"),
            "{error}"
        );
    }
}

/// Returns a file of one row, whose column `texts` lists `texts` in `encoding`.
fn encode_text_list(texts: &[Option<&str>], encoding: Encoding, version: WriterVersion) -> Vec<u8> {
    let mut lists =
        builder::ListBuilder::new(builder::StringViewBuilder::new().with_deduplicate_strings());
    lists.append_value(texts.iter().copied());
    let batch = create_batch([
        ("id", Arc::new(Int64Array::from(vec![1]))),
        ("texts", Arc::new(lists.finish())),
    ]);
    let path = ["texts", "list", "item"].map(String::from).to_vec();
    let properties = WriterProperties::builder()
        .set_writer_version(version)
        .set_dictionary_enabled(false)
        .set_column_encoding(path.into(), encoding);
    encode_parquet(&batch, Some(properties.build()))
}

#[test]
fn delta_encoded_strings_in_a_list_are_charged_their_decoded_size() {
    let urls: Vec<_> = (0..700)
        .map(|index| format!("https://example.com/{}{index}", "x".repeat(index * 7 % 300)))
        .collect();
    let urls: Vec<_> = urls.iter().map(|url| Some(&**url)).chain([None]).collect();
    let long_text = "x".repeat(100_000);
    for version in [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0] {
        let create = |texts: &[_], encoding| {
            create_input(
                InputFormat::Parquet,
                encode_text_list(texts, encoding, version),
            )
        };
        for encoding in [
            Encoding::DELTA_BYTE_ARRAY,
            Encoding::DELTA_LENGTH_BYTE_ARRAY,
        ] {
            for texts in [&urls[..], &urls[..1], &[None], &[]] {
                let (_, rows) = load_first(&create(texts, encoding)).unwrap();
                assert_eq!(rows[0]["texts"], json!(texts));
            }
        }
        let bomb = create(&vec![Some(&*long_text); 3000], Encoding::DELTA_BYTE_ARRAY);
        assert!(bomb.size_bytes() < 1 << 20);
        let error = load_first(&bomb).unwrap_err();
        assert!(error.message.contains("decodes to more"), "{error}");
    }
}

#[test]
fn a_page_that_declares_more_lengths_than_values_is_refused() {
    let texts = [Some("a"); 200];
    let mut content = encode_text_list(
        &texts,
        Encoding::DELTA_BYTE_ARRAY,
        WriterVersion::PARQUET_1_0,
    );
    // Blocks of 128 lengths, in 4 miniblocks, and 200 lengths in all.
    let header = [0x80, 0x01, 0x04, 0xC8, 0x01];
    let offset = content.windows(5).position(|bytes| bytes == header);
    content[offset.unwrap() + 4] = 0x7F;
    let input = create_input(InputFormat::Parquet, content);
    assert_refused(load_first(&input), "corrupt list of lengths");
}

#[test]
fn a_repeated_dictionary_entry_yields_small_batches_up_to_the_total_limit() {
    let entries = Arc::new(StringArray::from(vec!["x".repeat(1 << 20)]));
    let texts = DictionaryArray::new(Int8Array::from(vec![0; 3000]), entries);
    let input = create_input(
        InputFormat::ArrowStream,
        encode_stream(&create_text_batch(Arc::new(texts))),
    );
    let schema = input.infer_schema("id").unwrap().unwrap();
    let mut batches: Vec<_> = input
        .read_part(&input.split_parts(1).unwrap()[0], &schema)
        .unwrap()
        .collect();
    assert_eq!(
        batches.pop().unwrap().unwrap_err().kind,
        ErrorKind::TooLarge
    );
    assert!(
        batches
            .into_iter()
            .all(|batch| batch.unwrap().num_rows() <= 8)
    );
}

#[test]
fn oversized_rows_lines_and_nesting_are_refused() {
    let text = "x".repeat(33 << 20);
    assert_too_large(&create_input(
        InputFormat::JsonLines,
        format!(r#"{{"id": 1, "text": "{text}"}}"#),
    ));
    let batch = create_text_batch(Arc::new(StringArray::from(vec![text])));
    assert_too_large(&create_input(
        InputFormat::ArrowStream,
        encode_stream(&batch),
    ));
    for depth in [20, 100_000] {
        let text = format!(
            r#"{{"id": 1, "deep": {}true{}}}"#,
            "[".repeat(depth),
            "]".repeat(depth)
        );
        assert_refused(
            load_first(&create_input(InputFormat::JsonLines, text)),
            "column \"deep\"",
        );
    }
}

/// Returns a Parquet file without rows whose schema is a chain of `depth` groups.
fn create_nested_parquet(depth: usize) -> Vec<u8> {
    let mut footer = vec![0x15, 0x02, 0x19, 0xFC];
    let element_count = depth + 1;
    footer.extend([
        element_count as u8 | 0x80,
        (element_count >> 7) as u8 | 0x80,
        (element_count >> 14) as u8,
    ]);
    footer.extend([0x35, 0x02, 0x18, 0x01, b'g', 0x15, 0x02, 0x00].repeat(depth));
    footer.extend([0x15, 0x02, 0x25, 0x02, 0x18, 0x01, b'x', 0x00]);
    footer.extend([0x16, 0x00, 0x19, 0x0C, 0x00]);
    [
        b"PAR1",
        &footer[..],
        &(footer.len() as u32).to_le_bytes(),
        b"PAR1",
    ]
    .concat()
}

#[test]
fn a_deeply_nested_parquet_schema_does_not_overflow_the_stack() {
    let infer =
        |depth| create_input(InputFormat::Parquet, create_nested_parquet(depth)).infer_schema("id");
    assert_eq!(infer(3).unwrap(), None);
    assert_refused(infer(16_000), "nested");
    assert_refused(infer(100_000), "nested");
}

#[test]
fn a_corrupt_or_truncated_file_is_an_input_error() {
    for original in damage::create_samples() {
        assert_eq!(damage::read_sample(&original), Ok(3));
        for offset in 0..original.len() {
            for mask in [0x01, 0x40, 0xFF] {
                let mut content = original.clone();
                content[offset] ^= mask;
                damage::read_sample(&content).ok();
            }
            // JSON Lines and CSV may end after any line.
            let content = &original[..offset];
            if let Ok(row_count) = damage::read_sample(content) {
                let has_lines = damage::detect_format(&original).is_text();
                assert!(
                    has_lines || content.is_empty(),
                    "{row_count} rows in {offset} bytes"
                );
            }
        }
    }
}

#[test]
fn a_spooled_body_equals_one_in_memory() {
    let texts = (0..400).map(|row| format!("{row:03}").repeat(30_000));
    let batch = create_text_batch(Arc::new(StringArray::from_iter_values(texts)));
    for (format, content) in [
        (InputFormat::ArrowStream, encode_stream(&batch)),
        (InputFormat::Parquet, encode_parquet(&batch, None)),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let mut spool = InputSpool::new(directory.path());
        content
            .chunks(999_983)
            .for_each(|chunk| spool.push_bytes(chunk).unwrap());
        let (spooled, in_memory) = (spool.finish("input", format), create_input(format, content));
        assert_eq!(spooled.fingerprint(), in_memory.fingerprint());
        assert!(load_first(&spooled).unwrap() == load_first(&in_memory).unwrap());
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }
}

#[test]
fn the_page_budget_does_not_limit_a_large_compressible_row_group() {
    let texts = (0..3000).map(|_| "x".repeat(100_000));
    let batch = create_text_batch(Arc::new(StringArray::from_iter_values(texts)));
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_dictionary_enabled(false)
        .set_write_batch_size(10);
    let input = create_input(
        InputFormat::Parquet,
        encode_parquet(&batch, Some(properties.build())),
    );
    let schema = input.infer_schema("id").unwrap().unwrap();
    let part = &input.split_parts(1).unwrap()[0];
    let batches = input.read_part(part, &schema).unwrap();
    assert_eq!(
        batches
            .map(|batch| batch.unwrap().num_rows())
            .sum::<usize>(),
        3000
    );
}

#[test]
fn quotes_in_a_declared_type_do_not_hide_its_depth() {
    for name in [r#"'"'"#, r#"'\'"'"#, r#"'('"#] {
        let parse = |depth| {
            let lists = format!("{}Int64{}", "List(".repeat(depth), ")".repeat(depth));
            let type_name = format!(r#"Struct("a'": List(Int64, field: {name}), "b": {lists})"#);
            stagedex_rows::parse_column_type("value", &type_name, None)
        };
        parse(15).unwrap();
        assert_eq!(parse(50_000).unwrap_err().kind, ErrorKind::InvalidInput);
    }
}

#[test]
fn csv_counts_as_its_json_lines_and_stops_at_its_cancellation() {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use stagedex_core::{Cancellation, Error};

    const MAX_BYTES: u64 = 1 << 20;
    let text = format!("id,{}\n{}", "n".repeat(1000), "1,\n".repeat(10_000));
    let input = Input::from_bytes("rows.csv", InputFormat::Csv, text.into());
    assert!(input.work_bytes() < MAX_BYTES);
    assert!(input.clone().measure_work(MAX_BYTES).work_bytes() > MAX_BYTES);
    let check_count = std::sync::Arc::new(AtomicU64::new(0));
    let counter = check_count.clone();
    let input = input.with_cancellation(Cancellation::new(move || {
        match counter.fetch_add(1, Relaxed) {
            ..100 => Ok(()),
            _ => Err(Error::unavailable("cancelled")),
        }
    }));
    assert!(
        input
            .infer_schema("id")
            .unwrap_err()
            .message
            .contains("cancelled")
    );
    assert_eq!(check_count.load(Relaxed), 101);
}
