//! `stagedex table`.

use anyhow::{Context, Result};

use super::ClientArgs;
use super::idempotency::IdempotencyArgs;
use super::output::{format_count, format_size, format_table};
use crate::api::{
    ColumnDescription, CreateTableRequest, IndexDescription, RepairRequest, RepairResponse,
    TableDescription, TableList, VersionList,
};
use crate::client::Client;

const INDEX_OPTION_NAMES: [&str; 6] = [
    "metric",
    "partition_count",
    "quantizer",
    "target_recall",
    "tokenizer",
    "positions",
];

#[derive(Debug, clap::Args)]
pub(crate) struct TableArgs {
    #[command(subcommand)]
    command: TableCommand,
    #[command(flatten)]
    idempotency: IdempotencyArgs,
    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Debug, clap::Subcommand)]
enum TableCommand {
    /// Create an empty table
    Create {
        table: String,
        /// The key column, which holds integers or strings
        #[arg(long, value_name = "COLUMN", default_value = "id")]
        key: String,
        /// A column, such as id=Int64, title=string, `embedding=vector[768]` or "sizes=List(Float64)".
        /// Repeat it for every column [default: those of the first append]
        #[arg(long = "column", value_name = "NAME=TYPE", value_parser = parse_column)]
        columns: Vec<ColumnDescription>,
        /// Whether new rows are indexed as they are written
        #[arg(long, value_name = "BOOL", default_value_t = true, action = clap::ArgAction::Set)]
        auto_index: bool,
        /// The least number of query nodes that hold each shard [default: 2]
        #[arg(long, value_name = "N")]
        replica_count: Option<u32>,
    },
    /// List the tables
    List,
    /// Show a table's schema and indexes
    Show {
        table: String,
        /// Show this version instead of the latest
        #[arg(long)]
        version: Option<u64>,
    },
    /// Add a column, which is null in the existing rows
    AddColumn {
        table: String,
        /// Such as stock=Int64 or `embedding_2=vector[768]`
        #[arg(value_name = "NAME=TYPE", value_parser = parse_column)]
        column: ColumnDescription,
    },
    /// Delete a table and abort its builds
    Drop { table: String },
    /// Commit a version without an index; a running build of it ends in a conflict
    DropIndex {
        table: String,
        index: String,
        /// The index that inherits its age; required if queries would move to another column, metric or
        /// tokenizer
        #[arg(long, value_name = "INDEX")]
        next_default: Option<String>,
    },
    /// List a table's retained versions
    Versions { table: String },
    /// Commit a new version that equals an old one
    Restore {
        table: String,
        /// The version to restore
        #[arg(long)]
        version: u64,
        /// Restore only its indexes, and keep the current rows
        #[arg(long)]
        indexes_only: bool,
    },
    /// Replace a table's damaged or missing head, or its damaged archive
    Repair {
        table: String,
        /// Show what a repair would do, and change nothing
        #[arg(long)]
        dry_run: bool,
        /// The manifest whose content the table gets, among those that --dry-run lists
        #[arg(long, value_name = "ID")]
        manifest: Option<String>,
    },
}

pub(crate) async fn run(args: TableArgs) -> Result<()> {
    use TableCommand::{List, Repair, Show, Versions};
    if matches!(
        args.command,
        List | Show { .. } | Versions { .. } | Repair { .. }
    ) {
        return run_command(args.command, &args.client.create_client()?, &args.client).await;
    }
    let write =
        async |client: &Client, _: &str| run_command(args.command, client, &args.client).await;
    args.idempotency.run_write(&args.client, write).await
}

async fn run_command(command: TableCommand, client: &Client, args: &ClientArgs) -> Result<()> {
    match command {
        TableCommand::Create {
            table,
            key,
            columns,
            auto_index,
            replica_count,
        } => {
            let request = CreateTableRequest {
                name: table,
                key,
                auto_index,
                replica_count,
                schema: columns,
            };
            let table = client.create_table(&request).await?;
            args.print_response(&table, |table| format!("Created table {}", table.name))
        }
        TableCommand::List => args.print_response(&client.list_tables().await?, format_tables),
        TableCommand::Show { table, version } => args.print_response(
            &client.get_table(&table, version).await?,
            format_description,
        ),
        TableCommand::AddColumn { table, column } => {
            args.print_response(&client.add_column(&table, &column).await?, |response| {
                format!(
                    "Added column {} in version {}",
                    column.name, response.version
                )
            })
        }
        TableCommand::Drop { table } => {
            client.drop_table(&table).await?;
            args.print_response(&serde_json::json!({}), |_| format!("Dropped table {table}"))
        }
        TableCommand::DropIndex {
            table,
            index,
            next_default,
        } => args.print_response(
            &client
                .drop_index(&table, &index, next_default.as_deref())
                .await?,
            |response| format!("Dropped index {index} in version {}", response.version),
        ),
        TableCommand::Versions { table } => {
            args.print_response(&client.list_versions(&table).await?, format_versions)
        }
        TableCommand::Repair {
            table,
            dry_run,
            manifest,
        } => {
            let request = RepairRequest { dry_run, manifest };
            args.print_response(&client.repair_table(&table, &request).await?, format_repair)
        }
        TableCommand::Restore {
            table,
            version,
            indexes_only,
        } => {
            let response = client.restore(&table, version, indexes_only).await?;
            let subject = if indexes_only {
                "the indexes of version"
            } else {
                "version"
            };
            args.print_response(&response, |response| {
                let undone = match response.undone_version_count {
                    0 => String::new(),
                    1 => ", which undid the row writes of 1 version".into(),
                    count => format!(", which undid the row writes of {count} versions"),
                };
                format!(
                    "Restored {subject} {version} as version {}{undone}",
                    response.version
                )
            })
        }
    }
}

fn parse_column(text: &str) -> Result<ColumnDescription> {
    let (name, column_type) = text.split_once('=').context("expected NAME=TYPE")?;
    Ok(ColumnDescription {
        name: name.into(),
        column_type: column_type.into(),
        dimension: None,
    })
}

fn format_tables(list: &TableList) -> String {
    let rows = list.tables.iter().map(|table| {
        let indexes = table.indexes.iter().map(|index| index.name.as_str());
        [
            table.name.clone(),
            table.version.to_string(),
            format_count(table.row_count),
            indexes.collect::<Vec<_>>().join(", "),
        ]
    });
    let damaged_rows = list
        .damaged_tables
        .iter()
        .map(|table| [&table.name, "damaged", "unknown", "unknown"].map(String::from));
    let rows = rows.chain(damaged_rows);
    let mut lines = vec![format_table(&["TABLE", "VERSION", "ROWS", "INDEXES"], rows)];
    let damaged_tables = list.damaged_tables.iter();
    lines.extend(damaged_tables.map(|table| format!("Table {:?}: {:?}", table.name, table.error)));
    lines.join("\n")
}

fn format_description(table: &TableDescription) -> String {
    let mut sections = vec![format!(
        "Table {}: version {}, {} rows, key {:?}",
        table.name,
        table.version,
        format_count(table.row_count),
        table.key
    )];
    if !table.schema.is_empty() {
        let rows = table.schema.iter().map(|column| {
            let dimension = column.dimension.map(|dimension| format!("[{dimension}]"));
            let column_type = column.column_type.clone() + &dimension.unwrap_or_default();
            [column.name.clone(), column_type]
        });
        sections.push(format_table(&["COLUMN", "TYPE"], rows));
    }
    if !table.indexes.is_empty() {
        let rows = table.indexes.iter().map(|index| {
            [
                index.name.clone(),
                index.index_type.clone(),
                if index.is_default { "yes" } else { "no" }.into(),
                index.build_id.clone(),
                format_count(index.indexed_row_count),
                format_count(index.unindexed_row_count),
                format_size(index.size_bytes),
                format_definition(index),
            ]
        });
        let header = [
            "INDEX",
            "TYPE",
            "DEFAULT",
            "BUILD",
            "INDEXED",
            "UNINDEXED",
            "SIZE",
            "DEFINITION",
        ];
        sections.push(format_table(&header, rows));
    }
    sections.extend(table.indexes.iter().filter_map(format_recall));
    sections.join("\n\n")
}

fn format_recall(index: &IndexDescription) -> Option<String> {
    let mut text = format!(
        "Recall@10 of {}: {:.3} on held-out rows",
        index.name, index.measured_recall??
    );
    if let Some(recall) = index.measured_query_recall.flatten() {
        text += &format!(", {recall:.3} on sampled queries");
    }
    Some(text)
}

/// Returns the columns of `index` and each option that it has.
fn format_definition(index: &IndexDescription) -> String {
    let fields = serde_json::json!(index);
    let mut text = index.columns.join(",");
    for name in INDEX_OPTION_NAMES {
        match fields.get(name) {
            Some(serde_json::Value::String(value)) => text += &format!(" {name}={value}"),
            Some(value) => text += &format!(" {name}={value}"),
            None => {}
        }
    }
    text
}

fn format_versions(list: &VersionList) -> String {
    let rows = list.versions.iter().map(|version| {
        [
            version.version.to_string(),
            version.operation.clone(),
            version.timestamp.clone(),
            version.build_id.clone().unwrap_or_default(),
        ]
    });
    format_table(&["VERSION", "OPERATION", "TIME", "BUILD"], rows)
}

fn format_repair(response: &RepairResponse) -> String {
    let mut lines = Vec::from_iter(
        response
            .errors
            .iter()
            .map(|error| format!("Found: {error}")),
    );
    if !response.candidates.is_empty() {
        let rows = response.candidates.iter().map(|candidate| {
            [
                candidate.manifest.clone(),
                candidate.version.to_string(),
                candidate.operation.clone().unwrap_or_default(),
                candidate.timestamp.clone(),
                format_count(candidate.row_count),
                if candidate.is_committed {
                    "yes"
                } else {
                    "unknown"
                }
                .into(),
                format_count(candidate.missing_file_count),
            ]
        });
        let header = [
            "MANIFEST",
            "VERSION",
            "OPERATION",
            "TIME",
            "ROWS",
            "COMMITTED",
            "MISSING FILES",
        ];
        lines.push(format_table(&header, rows));
    }
    lines.extend(
        response
            .losses
            .iter()
            .map(|loss| format!("Not recoverable: {loss}")),
    );
    let result = response
        .version
        .map_or("as a dropped table".into(), |version| {
            format!("at version {version}")
        });
    lines.push(match response.state.as_str() {
        "intact" => "The head and the archive are intact; `stagedex verify` checks the rest".into(),
        "needs_manifest" => "The last commit is not certain; choose one with --manifest".into(),
        "repairable" => format!("Would repair the table {result}"),
        _ => format!("Repaired the table {result}"),
    });
    lines.join("\n")
}
