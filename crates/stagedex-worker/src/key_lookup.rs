//! Writes one key lookup for some fragments, or several on a worker that is smaller than planned.

use stagedex_build::Lease;
use stagedex_core::{Result, TaskOutput};
use stagedex_index::{describe_key_lookup, encode_key_lookup};
use stagedex_storage::EncodedFile;

use crate::context::{AttemptFiles, FragmentFiles};

pub(crate) fn run_key_lookup_task(lease: &Lease, files: &AttemptFiles) -> Result<TaskOutput> {
    let (schema, slices) = (&lease.assignment.schema, &lease.assignment.slices);
    let fragments = Vec::from_iter(slices.iter().map(|slice| slice.fragment.clone()));
    let fragment_files = FragmentFiles(files);
    let reader = fragment_files
        .create_reader(schema.clone())
        .with_deleted_rows();
    let key_id = schema.find_column(&schema.key)?.1.id;
    let mut output = TaskOutput {
        rows: fragments.iter().map(|it| it.compute_live_checksum()).sum(),
        ..TaskOutput::default()
    };
    let mut groups = vec![&fragments[..]];
    while let Some(group) = groups.pop() {
        let row_count: u64 = group.iter().map(|it| u64::from(it.row_count)).sum();
        match files
            .memory
            .check_task_bytes(row_count * size_of::<u64>() as u64)
        {
            Err(_) if group.len() > 1 => {
                let (first, second) = group.split_at(group.len() / 2);
                groups.extend([second, first]);
                continue;
            }
            result => result?,
        }
        files.resume_computing()?;
        let content = encode_key_lookup(group, &schema.key, &reader, false)?;
        let name = match output.files.len() {
            0 => "keys".into(),
            index => format!("{index}.keys"),
        };
        let path = files.get_file_path(lease, &name);
        let file = files.upload_file(EncodedFile::encode(&path, vec![content], 0))?;
        output
            .derived_files
            .extend(describe_key_lookup(&file, key_id, group));
        output.files.push(file);
    }
    Ok(output)
}
