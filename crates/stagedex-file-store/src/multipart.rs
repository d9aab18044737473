//! Multipart uploads in progress. Their parts are temporary files, so a restart discards them.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use s3s::dto::{self, CompletedPart, ETag};
use s3s::{S3Result, s3_error};

use crate::bucket::{Bucket, WriteCondition};
use crate::directory::TemporaryPath;
use crate::error::convert_io_error;
use crate::object::{Attributes, Object, ObjectMetadata, generate_etag};
use crate::upload::ReceivedBody;

const MAX_PART_NUMBER: i32 = 10_000;
const MIN_PART_SIZE: u64 = 5 << 20;

struct Part {
    path: TemporaryPath,
    size_bytes: u64,
    etag: String,
}

#[derive(Clone)]
struct Upload {
    key: String,
    attributes: Attributes,
    start_time: SystemTime,
    last_use_time: Instant,
    parts: BTreeMap<i32, Arc<Part>>,
}

/// Keyed by upload id.
#[derive(Default)]
pub(crate) struct Uploads(Mutex<BTreeMap<String, Upload>>);

impl Uploads {
    /// Returns the new upload's id.
    pub fn create(&self, key: String, attributes: Attributes) -> String {
        let upload_id = format!("{:032x}", rand::random::<u128>());
        let upload = Upload {
            key,
            attributes,
            start_time: SystemTime::now(),
            last_use_time: Instant::now(),
            parts: BTreeMap::new(),
        };
        self.0.lock().insert(upload_id.clone(), upload);
        upload_id
    }

    pub fn add_part(
        &self,
        upload_id: &str,
        key: &str,
        part_number: i32,
        body: ReceivedBody,
    ) -> S3Result<()> {
        if !(1..=MAX_PART_NUMBER).contains(&part_number) {
            return Err(s3_error!(
                InvalidArgument,
                "partNumber is {part_number}; it must be from 1 to {MAX_PART_NUMBER}"
            ));
        }
        let part = Arc::new(Part {
            path: body.file.path,
            size_bytes: body.size_bytes,
            etag: body.etag,
        });
        self.use_upload(upload_id, key)?
            .parts
            .insert(part_number, part);
        Ok(())
    }

    /// Concatenates the listed parts and commits the result. It blocks.
    pub fn complete(
        &self,
        bucket: &Bucket,
        upload_id: &str,
        key: &str,
        listed_parts: &[CompletedPart],
        condition: &WriteCondition,
    ) -> S3Result<Arc<Object>> {
        let upload = self.use_upload(upload_id, key)?.clone();
        let parts = select_parts(&upload, listed_parts)?;
        let size_bytes = parts.iter().map(|part| part.size_bytes).sum();
        let concatenate = || -> io::Result<_> {
            let mut body = bucket.create_file(key, size_bytes)?;
            for part in &parts {
                io::copy(&mut part.path.open()?, &mut body.file)?;
            }
            Ok(body)
        };
        let body = concatenate().map_err(convert_io_error)?;
        let metadata = ObjectMetadata {
            key: key.into(),
            size_bytes,
            etag: generate_etag(parts.len()),
            modified_time: SystemTime::now(),
            attributes: upload.attributes.clone(),
        };
        let object = bucket.commit(body, metadata, condition)?;
        self.0.lock().remove(upload_id);
        Ok(object)
    }

    pub fn abort(&self, upload_id: &str, key: &str) -> S3Result<()> {
        drop(self.use_upload(upload_id, key)?);
        self.0.lock().remove(upload_id);
        Ok(())
    }

    pub fn remove_idle(&self, idle_timeout: Duration) {
        self.0
            .lock()
            .retain(|_, upload| upload.last_use_time.elapsed() < idle_timeout);
    }

    /// Returns all uploads whose key starts with `prefix`, ordered by key.
    pub fn list(&self, prefix: &str) -> Vec<dto::MultipartUpload> {
        let mut uploads: Vec<_> = self
            .0
            .lock()
            .iter()
            .filter(|(_, upload)| upload.key.starts_with(prefix))
            .map(|(upload_id, upload)| dto::MultipartUpload {
                key: Some(upload.key.clone()),
                upload_id: Some(upload_id.clone()),
                initiated: Some(upload.start_time.into()),
                ..dto::MultipartUpload::default()
            })
            .collect();
        uploads.sort_by(|left, right| left.key.cmp(&right.key));
        uploads
    }

    pub fn list_parts(&self, upload_id: &str, key: &str) -> S3Result<Vec<dto::Part>> {
        let upload = self.use_upload(upload_id, key)?;
        let parts = upload.parts.iter().map(|(&part_number, part)| dto::Part {
            part_number: Some(part_number),
            size: Some(part.size_bytes as i64),
            e_tag: Some(ETag::Strong(part.etag.clone())),
            ..dto::Part::default()
        });
        Ok(parts.collect())
    }

    fn use_upload(&self, upload_id: &str, key: &str) -> S3Result<MappedMutexGuard<'_, Upload>> {
        let upload = MutexGuard::try_map(self.0.lock(), |uploads| {
            uploads
                .get_mut(upload_id)
                .filter(|upload| upload.key == key)
        });
        let mut upload = upload.map_err(|_| s3_error!(NoSuchUpload))?;
        upload.last_use_time = Instant::now();
        Ok(upload)
    }
}

fn select_parts<'a>(upload: &'a Upload, listed_parts: &[CompletedPart]) -> S3Result<Vec<&'a Part>> {
    if listed_parts.is_empty() {
        return Err(s3_error!(InvalidRequest, "the request lists no part"));
    }
    if !listed_parts.is_sorted_by(|left, right| left.part_number < right.part_number) {
        return Err(s3_error!(InvalidPartOrder));
    }
    let mut parts = Vec::new();
    for listed in listed_parts {
        let part_number = listed.part_number.unwrap_or_default();
        let part = upload
            .parts
            .get(&part_number)
            .filter(|part| listed.e_tag.as_ref().map(ETag::value) == Some(&part.etag))
            .ok_or_else(|| s3_error!(InvalidPart, "no part {part_number} has the listed ETag"))?;
        if part.size_bytes < MIN_PART_SIZE && parts.len() + 1 < listed_parts.len() {
            return Err(s3_error!(
                EntityTooSmall,
                "part {part_number} has fewer than {MIN_PART_SIZE} bytes"
            ));
        }
        parts.push(&**part);
    }
    Ok(parts)
}
