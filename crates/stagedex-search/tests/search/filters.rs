//! What filters read on a loaded node, whose blocks have many fragments.

use rand::prelude::*;
use serde_json::json;

use crate::brute_force::decode_ids;
use crate::common::*;
use crate::fixture::*;

type RowModel<'a> = &'a dyn Fn(&Row) -> bool;

#[test]
fn loaded_filters_read_no_more_than_the_keys_of_their_matches() {
    let (mut fixture, mut rows) = (Fixture::new(), generate_rows(0..64_000));
    rows.shuffle(&mut StdRng::seed_from_u64(1));
    fixture.append_rows(&rows, 100);
    fixture
        .table
        .build_indexes(&[create_scalar_spec("brand")], 1);
    fixture.delete_rows(|row| row.id % 7 == 1);
    let node = TestNode::create_warm(&fixture.table);
    let cases: [(_, RowModel<'_>); 4] = [
        ("brand = 'Brand3' AND category = 5", &|row| {
            row.brand == "Brand3" && row.category == 5
        }),
        ("price < 0.1 OR brand = 'absent'", &|row| {
            row.price.is_some_and(|it| it < 0.1)
        }),
        (
            "brand LIKE '%29' AND price IS NULL AND category < 20",
            &|row| row.brand == "Brand29" && row.price.is_none() && row.category < 20,
        ),
        ("id IN (7, 8, 30000, 63999, 64000)", &|row| {
            [7, 8, 30_000, 63_999].contains(&row.id)
        }),
    ];
    for (filter, is_match) in cases {
        let matches = fixture.iterate_live_rows().filter(|row| is_match(row));
        let mut expected: Vec<_> = matches.map(|row| row.id).collect();
        expected.sort_unstable();
        assert!(!expected.is_empty(), "{filter}");
        let response = node.run_query(&json!({"filter": filter, "limit": 1000, "profile": true}));
        assert_eq!(decode_ids(&response), expected, "{filter}");
        let steps = response.profile.unwrap().steps;
        let read_bytes: u64 = steps.iter().map(|step| step.read_bytes).sum();
        // A read spans the keys between two matches of one fragment.
        assert!(
            read_bytes <= 100 * expected.len() as u64,
            "{filter} read {read_bytes} bytes"
        );
    }
}

#[test]
fn excluded_keys_are_looked_up_instead_of_scanned() {
    let (mut fixture, mut rows) = (Fixture::new(), generate_rows(0..64_000));
    rows.shuffle(&mut StdRng::seed_from_u64(1));
    fixture.append_rows(&rows, 4000);
    fixture.delete_rows(|row| row.id % 7 == 1);
    let node = TestNode::create_warm(&fixture.table);
    for keys in [&[2][..], &[0, 1, 30_000, 63_999, 64_000]] {
        let filter = format!("id NOT IN {keys:?}")
            .replace('[', "(")
            .replace(']', ")");
        let request = json!({"filter": filter, "count": true, "limit": 0, "profile": true});
        let response = node.run_query(&request);
        let matches = fixture
            .iterate_live_rows()
            .filter(|row| !keys.contains(&row.id));
        assert_eq!(response.match_count, Some(matches.count() as u64));
        let steps = response.profile.unwrap().steps;
        let read_bytes: u64 = steps.iter().map(|step| step.read_bytes).sum();
        assert!(
            read_bytes <= 100 * keys.len() as u64,
            "{filter} read {read_bytes} bytes"
        );
    }
}
