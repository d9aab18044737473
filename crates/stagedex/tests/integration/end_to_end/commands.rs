//! Commands, run as a user runs them. `make test-install` runs those of the README.

use tokio::process::Command;

use crate::end_to_end::cluster::{EXECUTABLE, TestCluster};

async fn run_command(command: &mut Command) -> String {
    let output = command.output().await.unwrap();
    let stdout = String::from_utf8(output.stdout).unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{command:?}\n{stdout}\n{stderr}");
    stdout
}

#[tokio::test]
async fn demo_survives_its_faults_and_checks_its_result() {
    let mut command = Command::new(EXECUTABLE);
    command.args(["demo", "--rows", "200000"]);
    // The key of another cluster must not reach the demo's processes.
    command.env("STAGEDEX_API_KEY", "0123456789abcdef0123456789abcdef");
    let output = run_command(&mut command).await;
    for expected in [
        "was killed while",
        "was paused while",
        " 0 failed or wrong",
        "Verified",
    ] {
        assert!(output.contains(expected), "{output}");
    }
}

#[tokio::test]
async fn dry_run_plans_the_tasks_of_the_build_and_starts_none() {
    let cluster = TestCluster::start(|_| ()).await;
    let create_command = |arguments: &str| {
        let mut command = Command::new(EXECUTABLE);
        command
            .args(arguments.split(' '))
            .arg("--json")
            .current_dir(cluster.directory.path())
            .env("STAGEDEX_URL", cluster.processes.get_url());
        command
    };
    let run_json = async |arguments: &str| -> serde_json::Value {
        serde_json::from_str(&run_command(&mut create_command(arguments)).await).unwrap()
    };
    let build = "build products --vector embedding --text title,body --scalar category";
    assert_eq!(
        run_json(&format!("{build} --dry-run")).await["row_count"],
        0
    );
    run_json("generate rows --rows 20000").await;
    run_json("append products rows").await;

    let build = format!("{build} --task-row-count 1000");
    let plan = run_json(&format!("{build} --dry-run --fleet-threads 400")).await;
    assert_eq!(plan["row_count"], 20_000);
    assert_eq!(plan["thread_count"], 400);
    assert_eq!(plan["bottleneck"], "workers");
    assert!(plan["store_limits"]["gets_per_second"].is_null());
    let flags = "--dry-run --store-get-rate 1 --store-put-rate 900";
    let throttled_plan = run_json(&format!("{build} {flags}")).await;
    assert_eq!(throttled_plan["bottleneck"], "store_get_rate");
    assert_eq!(throttled_plan["store_limits"]["puts_per_second"], 900);
    for (flags, expected) in [
        ("--dry-run --scalar missing", "missing"),
        ("--dry-run --store-throughput 0", "--store-throughput"),
        ("--dry-run --store-get-rate 0", "--store-get-rate"),
        ("--fleet-threads 400", "--dry-run"),
    ] {
        let output = create_command(&format!("{build} {flags}"))
            .output()
            .await
            .unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && stderr.contains(expected),
            "{stderr}"
        );
    }
    assert_eq!(
        cluster.client.list_builds("products").await.unwrap().builds,
        []
    );

    let count_tasks = |response: &serde_json::Value, name: &str| {
        let mut stages = response["stages"].as_array().unwrap().iter();
        stages.find(|stage| stage["name"] == name).unwrap()["task_count"].as_u64()
    };
    let status = run_json(&build).await;
    for stage in ["shuffle", "text", "scalar"] {
        assert_eq!(
            count_tasks(&plan, stage),
            count_tasks(&status, stage),
            "{stage}"
        );
    }
}
