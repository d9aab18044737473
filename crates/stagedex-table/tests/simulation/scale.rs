//! Bytes and requests, which must not grow with a table's size or history.

use futures::future::join_all;
use stagedex_table::*;

use crate::cluster::*;

fn get_size(cluster: &Cluster, path: &str) -> usize {
    let objects = cluster.simulation.object_store();
    objects.get_object(path).unwrap().len()
}

fn sum_metadata_bytes(cluster: &Cluster) -> usize {
    let paths = cluster.list_paths().into_iter();
    let metadata = paths.filter(|path| path.contains("/metadata/"));
    metadata.map(|path| get_size(cluster, &path)).sum()
}

#[test]
fn ten_thousand_appends_keep_the_head_flat() {
    run_seed(1, async |cluster| {
        let mut max_head_bytes = 0;
        for _ in 0..10_000 {
            cluster.append_rows(1).await;
            max_head_bytes =
                max_head_bytes.max(get_size(&cluster, &cluster.layout.get_head_path()));
        }
        let bytes_per_append = sum_metadata_bytes(&cluster) / 10_000;
        println!("head: {max_head_bytes} bytes; metadata per append: {bytes_per_append} bytes");
        assert!(max_head_bytes < 4096 && bytes_per_append < 4096);

        let (_, reader) = cluster.start_reader();
        let versions = reader.list_versions(TABLE).await.unwrap();
        assert!(versions.iter().map(|v| v.id.number).eq(1..=10_001));
        cluster.check_retained_versions().await;
        cluster.run_cleanup_for(HOUR * 3).await;
        assert_eq!(cluster.load_latest().await.count_live_rows(), 10_000);
        let needed = cluster.check_retained_versions().await;
        let unneeded_count = cluster.list_paths().difference(&needed).count();
        assert!(unneeded_count <= 2, "{unneeded_count} objects are left");
    });
}

#[test]
fn append_to_two_billion_rows_shares_the_chunks() {
    run_seed(1, async |cluster| {
        let mut request = cluster.prepare_append(100_000).await;
        if let Change::Append(rows) = &mut request.change {
            rows.fragments = vec![rows.fragments[0].clone(); 20_000];
        }
        cluster.commit_transaction(request).await.unwrap();
        cluster
            .build_index("index", &Vec::from_iter(0..20_000))
            .await;
        let initial_bytes = sum_metadata_bytes(&cluster);
        cluster.append_rows(1).await;
        let append_bytes = sum_metadata_bytes(&cluster) - initial_bytes;
        println!("table: {initial_bytes} bytes; one more append: {append_bytes} bytes");
        assert!(append_bytes < 2048);
        assert_eq!(cluster.load_latest().await.count_live_rows(), 2_000_000_001);
    });
}

#[test]
fn concurrent_commits_share_swaps() {
    run_seed(1, async |cluster| {
        join_all((0..500).map(|_| cluster.append_rows(1))).await;
        let head = cluster.get_head();
        println!("500 appends: {} swaps", head.sequence);
        assert_eq!(head.latest.unwrap().id.number, 501);
        assert!(head.sequence < 20);
    });
}
