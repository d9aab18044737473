//! Forward steps of the store's clock, alone or with that of a running leader.

use stagedex_table::*;

use crate::cluster::*;

/// Calls `scenario` with each function that steps the store's clock forward by 8 days.
fn run_with_steps(scenario: impl AsyncFn(&Cluster, &(dyn Fn() + Sync)) + Sync) {
    for has_new_leader in [false, true] {
        run_scenario(async |cluster| {
            cluster.start_leader(Settings::default());
            let step_clock = || {
                let step = HOUR * 24 * 8;
                cluster.simulation.object_store().set_clock_offset(step);
                if has_new_leader {
                    cluster.start_leader(Settings::default());
                } else {
                    // The leader shares its machine with the store.
                    let node = cluster.get_coordinator().node;
                    node.shift_wall_clock(step.as_secs() as i64);
                }
            };
            scenario(&cluster, &step_clock).await;
        });
    }
}

#[test]
fn forward_step_frees_no_idempotency_key() {
    run_with_steps(async |cluster, step_clock| {
        cluster.append_keys(0..40).await;
        step_clock();
        cluster.run_cleanup_for(HOUR).await;
        cluster.append_keys(0..40).await;
        assert_eq!(cluster.load_latest().await.count_live_rows(), 40);
        cluster.run_cleanup_for(MINUTE * 70).await;
        assert_eq!(cluster.get_archive().other_outcomes, []);
    });
}

#[test]
fn forward_step_expires_no_version_early() {
    run_with_steps(async |cluster, step_clock| {
        let version = cluster.append_rows(1).await;
        cluster.replace_rows().await;
        cluster.run_cleanup().await;
        step_clock();
        cluster.run_cleanup_for(HOUR).await;
        assert!(cluster.is_retained(version));
        cluster.simulation.sleep(HOUR * 24 * 7).await;
        cluster.run_cleanup().await;
        assert!(!cluster.is_retained(version));
    });
}

#[test]
fn forward_step_aborts_no_writer() {
    run_with_steps(async |cluster, step_clock| {
        let request = cluster.prepare_append(1).await;
        cluster.run_cleanup().await;
        step_clock();
        cluster.run_cleanup_for(MINUTE * 20).await;
        cluster.commit_transaction(request).await.unwrap();
    });
}

#[test]
fn forward_step_frees_no_idempotency_key_in_a_repair() {
    run_with_steps(async |cluster, step_clock| {
        cluster.append_keys(0..2).await;
        cluster.simulation.object_store().set_clock_offset(HOUR * 3);
        cluster.append_keys(2..4).await;
        step_clock();
        let latest = cluster.damage_head().latest.unwrap();
        cluster.repair_table(Some(latest.manifest)).await;
        cluster.append_keys(0..4).await;
        assert_eq!(cluster.load_latest().await.count_live_rows(), 4);
    });
}

#[test]
fn forward_step_ends_no_lease_on_a_dropped_table() {
    run_with_steps(async |cluster, step_clock| {
        let reader = cluster.start_reader().1;
        let measure = async || {
            reader
                .measure_lease_after_drop(TABLE)
                .await
                .unwrap()
                .unwrap()
                .1
        };
        cluster.client.drop_table(TABLE, None).await.unwrap();
        step_clock();
        assert!(measure().await > MINUTE * 4);
        cluster.simulation.sleep(MINUTE * 6).await;
        assert!(measure().await.is_zero());
    });
}
