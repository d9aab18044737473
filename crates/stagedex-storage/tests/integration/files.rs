//! Checksummed files and records against an in-memory store.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use object_store::memory::InMemory;
use object_store::{ObjectStoreExt, PutPayload};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngCore, SeedableRng};
use stagedex_core::{BUFFER_ALIGNMENT, ErrorKind, FileSource, SystemEnvironment};
use stagedex_storage::{
    CHECKSUM_BLOCK_SIZE as BLOCK, EncodedFile, MAX_OBJECT_SIZE, Store, decode_record, verify_object,
};

/// Returns an offset up to `limit`, often at or next to a block boundary.
fn draw_offset(random: &mut SmallRng, limit: u64) -> u64 {
    let offset = random.random_range(0..=limit);
    let boundary = offset / BLOCK * BLOCK;
    let candidates = [
        offset,
        boundary,
        boundary + 1,
        boundary.saturating_sub(1),
        limit,
    ];
    limit.min(*candidates.choose(random).unwrap())
}

fn draw_range(random: &mut SmallRng, limit: u64) -> Range<u64> {
    let start = draw_offset(random, limit);
    let max_length = *[100, BLOCK, limit].choose(random).unwrap();
    start..limit.min(start + draw_offset(random, max_length))
}

/// Returns random content, and its encoding from random chunks with a random footer.
fn generate_file(random: &mut SmallRng, path: &str) -> (Bytes, EncodedFile) {
    let length = draw_offset(random, 14 * BLOCK);
    let mut content = vec![0; length as usize];
    random.fill_bytes(&mut content);
    let content = Bytes::from(content);
    let mut cuts: Vec<_> = (0..5).map(|_| draw_offset(random, length)).collect();
    cuts.extend([0, length]);
    cuts.sort_unstable();
    let chunks = cuts
        .windows(2)
        .map(|cut| slice(&content, &(cut[0]..cut[1])));
    let encoded = EncodedFile::encode(path, chunks.collect(), length - draw_offset(random, length));
    (content, encoded)
}

fn slice(content: &Bytes, range: &Range<u64>) -> Bytes {
    content.slice(range.start as usize..range.end as usize)
}

#[tokio::test]
async fn ranges_equal_the_content_and_are_aligned() {
    let random = &mut SmallRng::seed_from_u64(1);
    for _ in 0..200 {
        let store = Store::new_in_memory();
        let files = ["a", "b"].map(|path| generate_file(random, path));
        let (mut requests, mut expected) = (Vec::new(), Vec::new());
        for (content, encoded) in &files {
            let file = store.upload_file(encoded.clone()).await.unwrap();
            let object = Bytes::from(encoded.chunks.concat());
            assert!(verify_object(&file, &object).unwrap() == content);
            assert!(object.ends_with(&content[file.checksum_offset as usize..]));
        }
        for _ in 0..5 {
            let (content, EncodedFile { file, .. }) = files.choose(random).unwrap();
            let range = draw_range(random, file.content_length);
            expected.push(slice(content, &range));
            requests.push((file, range));
        }
        let unverified = store
            .read_unverified_ranges(&requests, || ())
            .await
            .unwrap();
        assert!(unverified == expected, "{requests:?}");
        let buffers = store.read_ranges(&requests).await.unwrap();
        assert!(buffers == expected, "{requests:?}");
        for ((_, range), buffer) in requests.iter().zip(&buffers) {
            let start_address = (buffer.as_ptr() as usize).wrapping_sub(range.start as usize);
            assert!(buffer.is_empty() || start_address.is_multiple_of(BUFFER_ALIGNMENT));
        }
    }
}

#[tokio::test]
async fn unverified_range_after_the_table_is_one_request_of_its_length() {
    let store = Store::new_in_memory();
    let content = vec![Bytes::from(vec![1; 4 * BLOCK as usize])];
    let file = store.upload_file(EncodedFile::encode("a", content, 4 * BLOCK));
    let requests = [(&file.await.unwrap(), 2 * BLOCK + 5..2 * BLOCK + 105)];
    store
        .read_unverified_ranges(&requests, || ())
        .await
        .unwrap();
    let counters = store.get_counters();
    assert_eq!((counters.get_count, counters.read_bytes), (1, 100));
}

#[tokio::test]
async fn a_flipped_bit_never_gives_wrong_content() {
    let random = &mut SmallRng::seed_from_u64(2);
    let damaged = ErrorKind::DamagedFile { path: "a".into() };
    for _ in 0..200 {
        let (content, EncodedFile { file, chunks }) = generate_file(random, "a");
        let mut object = chunks.concat();
        let table_end = file.checksum_offset + file.size_bytes - file.content_length;
        let region = [0..file.size_bytes, file.checksum_offset..table_end];
        let region = region.choose(random).unwrap().clone();
        object[random.random_range(region) as usize] ^= 1 << random.random_range(0..8);
        let object = Bytes::from(object);
        assert_eq!(verify_object(&file, &object).unwrap_err().kind, damaged);

        let client = Arc::new(InMemory::new());
        client
            .put(&"a".into(), PutPayload::from(object))
            .await
            .unwrap();
        let store = Store::new(client, Arc::new(SystemEnvironment));
        assert_eq!(store.read_file(&file).await.unwrap_err().kind, damaged);
        let range = draw_range(random, file.content_length);
        match store.read_range(&file, range.clone()).await {
            Ok(buffer) => assert!(buffer == slice(&content, &range)),
            Err(error) => assert_eq!(error.kind, damaged),
        }
    }
}

#[tokio::test]
async fn any_damage_of_a_record_is_detected() {
    let client = Arc::new(InMemory::new());
    let store = Store::new(client.clone(), Arc::new(SystemEnvironment));
    store.put_record("head", "value").await.unwrap();
    let object = client
        .get(&"head".into())
        .await
        .unwrap()
        .bytes()
        .await
        .unwrap();
    let decode = |object: &[u8]| decode_record::<String>("head", &Bytes::copy_from_slice(object));
    assert_eq!(decode(&object).unwrap(), "value");
    for offset in 0..object.len() {
        let mut flipped = object.to_vec();
        flipped[offset] ^= 1;
        for damaged in [&flipped, &object[..offset]] {
            let path = "head".into();
            assert_eq!(
                decode(damaged).unwrap_err().kind,
                ErrorKind::DamagedFile { path }
            );
        }
    }
}

#[test]
fn reads_coalesce_and_fetch_a_table_once() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let store = Store::new_in_memory();
    let write = store.write_file("a", vec![vec![1; 64 * BLOCK as usize].into()]);
    let file = runtime.block_on(write).unwrap();
    let source = store.create_file_source(runtime.handle().clone());
    let count_requests = |ranges: &[(u64, u64)]| {
        let requests: Vec<_> = ranges
            .iter()
            .map(|&(start, end)| (&file, start..end))
            .collect();
        let previous_count = store.get_counters().get_count;
        source.read_ranges(&requests).unwrap();
        store.get_counters().get_count - previous_count
    };
    assert_eq!(count_requests(&[(0, 64 * BLOCK)]), 1);
    let distant_ranges = [(0, 1), (30 * BLOCK, 31 * BLOCK)];
    assert_eq!(count_requests(&distant_ranges), 3);
    assert_eq!(count_requests(&distant_ranges), 2);
    assert_eq!(count_requests(&[(3 * BLOCK, 4 * BLOCK), (5, 9), (0, 7)]), 1);
    assert!(source.read_range(&file, 0..64 * BLOCK + 1).is_err());
}

#[tokio::test]
async fn oversized_objects_and_invalid_paths_are_refused_without_a_request() {
    let store = Store::new_in_memory();
    let mut encoded = EncodedFile::encode("a", Vec::new(), 0);
    let chunk = Bytes::from(vec![0; 1 << 20]);
    encoded
        .chunks
        .extend(vec![chunk; (MAX_OBJECT_SIZE >> 20) as usize]);
    assert_eq!(
        store.upload_file(encoded).await.unwrap_err().kind,
        ErrorKind::TooLarge
    );
    for path in ["../a", "a//b", "a\nb"] {
        let error = store.put_record(path, &0_u8).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidInput);
    }
    assert_eq!(store.get_counters().request_count(), 0);
}
