//! Small self-checking objects, and conditional writes with three outcomes.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use futures::future::BoxFuture;
use object_store::{GetOptions, PutMode, UpdateVersion};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stagedex_core::{Error, FORMAT_VERSION, Result, codec};
use twox_hash::XxHash3_64;

use crate::Store;
use crate::checksum::check_format_version;
use crate::confirmation::{confirm_absence, confirm_damage};
use crate::listing::get_modified_time;
use crate::retry::{Failure, Retry, SMALL_REQUEST_TIMEOUT};
use crate::store::Location;

const MAGIC: &[u8; 4] = b"SDXR";
const HEADER_LENGTH: usize = 22;
const CHECKSUM_LENGTH: usize = 8;
const PATH_HASH_LENGTH: usize = 8;
/// From this format on, a record has the hash of its path, and is valid at no other.
const FIRST_BOUND_FORMAT_VERSION: u16 = 3;

/// Identifies one write of an object: its ETag, and on GCS its generation.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObjectVersion {
    pub(crate) etag: Option<String>,
    pub(crate) generation: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record<T> {
    pub value: T,
    pub version: ObjectVersion,
    /// Unix time on the store's clock, which may be rounded down to a second.
    pub modified_time: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RecordChange<T> {
    Unchanged,
    Changed(Record<T>),
    Missing,
}

/// The outcome of a conditional write, after retries and a read-back.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum WriteOutcome {
    /// This write was applied. Another may have replaced it since.
    Applied(ObjectVersion),
    /// Another write won. This one was not applied, and cannot be unless the object is deleted.
    Refused,
    /// This write may have been applied, or may still be, however much later.
    Unknown(Error),
}

/// The encoded value of a record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payload {
    pub format_version: u16,
    pub bytes: Bytes,
}

impl Payload {
    /// Compresses the stored encoding of `value`, in which every element of a list repeats the names
    /// of its fields.
    pub fn encode<T: Serialize + ?Sized>(value: &T) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            bytes: lz4_flex::block::compress_prepend_size(&codec::encode_stored(value)).into(),
        }
    }

    /// Fails for format 1.
    pub fn decode<T: DeserializeOwned>(&self) -> Result<T> {
        if self.format_version == 1 {
            let type_name = std::any::type_name::<T>();
            return Err(Error::internal(format!(
                "this release does not read a {type_name} of format 1"
            )));
        }
        let content = lz4_flex::block::decompress_size_prepended(&self.bytes);
        codec::decode_stored(&content.map_err(Error::internal)?)
    }

    /// Like [`Self::decode`], for a value that format 1 stored as a `Format1`.
    pub fn decode_versioned<Format1, T>(&self) -> Result<T>
    where
        Format1: DeserializeOwned + Into<T>,
        T: DeserializeOwned,
    {
        if self.format_version == 1 {
            return codec::decode::<Format1>(&self.bytes).map(Into::into);
        }
        self.decode()
    }
}

/// A record as stored.
struct Envelope {
    /// Random, so that a writer recognizes its own write and content-based ETags never repeat.
    write_id: u64,
    /// The hash of the write's condition. Of the writes with one condition, only one is applied.
    condition_hash: u64,
    payload: Payload,
}

impl Envelope {
    fn encode(&self, path: &str) -> Bytes {
        let overhead = HEADER_LENGTH + PATH_HASH_LENGTH + CHECKSUM_LENGTH;
        let mut bytes = Vec::with_capacity(overhead + self.payload.bytes.len());
        bytes.put_slice(MAGIC);
        bytes.put_u16_le(self.payload.format_version);
        bytes.put_u64_le(self.write_id);
        bytes.put_u64_le(self.condition_hash);
        if self.payload.format_version >= FIRST_BOUND_FORMAT_VERSION {
            bytes.put_u64_le(XxHash3_64::oneshot(path.as_bytes()));
        }
        bytes.put_slice(&self.payload.bytes);
        bytes.put_u64_le(XxHash3_64::oneshot(&bytes));
        bytes.into()
    }

    fn decode(path: &str, mut bytes: Bytes) -> Result<Self> {
        if bytes.len() < HEADER_LENGTH + CHECKSUM_LENGTH || !bytes.starts_with(MAGIC) {
            return Err(Error::damaged_file(path, "it is not a Stagedex record"));
        }
        let checksum = bytes.split_off(bytes.len() - CHECKSUM_LENGTH).get_u64_le();
        if checksum != XxHash3_64::oneshot(&bytes) {
            return Err(Error::damaged_file(path, "its checksum does not match"));
        }
        bytes.advance(MAGIC.len());
        let format_version = bytes.get_u16_le();
        check_format_version(path, format_version)?;
        let (write_id, condition_hash) = (bytes.get_u64_le(), bytes.get_u64_le());
        if format_version >= FIRST_BOUND_FORMAT_VERSION
            && bytes.try_get_u64_le().ok() != Some(XxHash3_64::oneshot(path.as_bytes()))
        {
            let cause = "it has the content of an object with another key";
            return Err(Error::damaged_file(path, cause));
        }
        Ok(Self {
            write_id,
            condition_hash,
            payload: Payload {
                format_version,
                bytes,
            },
        })
    }
}

impl Record<Envelope> {
    fn into_payload(self) -> Record<Payload> {
        Record {
            value: self.value.payload,
            version: self.version,
            modified_time: self.modified_time,
        }
    }
}

impl Record<Payload> {
    fn decode_value<T>(self, path: &str, decode: fn(&Payload) -> Result<T>) -> Result<Record<T>> {
        Ok(Record {
            value: decode(&self.value).map_err(|error| error.with_context(path))?,
            version: self.version,
            modified_time: self.modified_time,
        })
    }
}

/// Verifies the stored bytes of the record at `path`, and returns the id of the write that stored them.
pub(crate) fn decode_write_id(path: &str, object: Bytes) -> Result<u64> {
    Ok(Envelope::decode(path, object)?.write_id)
}

/// Verifies and decodes the stored bytes of the record at `path`.
pub fn decode_record<T: DeserializeOwned>(path: &str, object: &Bytes) -> Result<T> {
    let payload = Envelope::decode(path, object.clone())?.payload;
    payload.decode().map_err(|error| error.with_context(path))
}

impl Store {
    /// Returns the record at `path`, or `None` if there is none. Fails for a record of format 1.
    pub async fn read_record<T: DeserializeOwned>(&self, path: &str) -> Result<Option<Record<T>>> {
        let record = self.read_payload(path).await?;
        record
            .map(|record| record.decode_value(path, Payload::decode))
            .transpose()
    }

    /// Like [`Self::read_record`], for a value that format 1 stored as a `Format1`.
    pub async fn read_versioned_record<Format1, T>(&self, path: &str) -> Result<Option<Record<T>>>
    where
        Format1: DeserializeOwned + Into<T>,
        T: DeserializeOwned,
    {
        let record = self.read_payload(path).await?;
        let decode = Payload::decode_versioned::<Format1, T>;
        record
            .map(|record| record.decode_value(path, decode))
            .transpose()
    }

    /// Like [`Self::read_record`], but leaves the value encoded.
    pub async fn read_payload(&self, path: &str) -> Result<Option<Record<Payload>>> {
        self.read_payload_at(&self.locate(path)?).await
    }

    /// Like [`Self::read_payload`], but transfers nothing if the record is still at `version`.
    pub async fn read_payload_if_changed(
        &self,
        path: &str,
        version: &ObjectVersion,
    ) -> Result<RecordChange<Payload>> {
        let change = self.read_envelope(&self.locate(path)?, Some(version)).await;
        Ok(match change? {
            RecordChange::Changed(record) => RecordChange::Changed(record.into_payload()),
            RecordChange::Unchanged => RecordChange::Unchanged,
            RecordChange::Missing => RecordChange::Missing,
        })
    }

    /// Returns the condition for replacing the object at `path`, which may be damaged, or `None` if
    /// there is none.
    pub async fn read_object_version(&self, path: &str) -> Result<Option<ObjectVersion>> {
        self.read_object_version_at(&self.locate(path)?).await
    }

    pub(crate) async fn read_object_version_at(
        &self,
        location: &Location<'_>,
    ) -> Result<Option<ObjectVersion>> {
        let metadata = confirm_absence(|| self.read_object_metadata(location)).await?;
        Ok(metadata.map(|metadata| ObjectVersion {
            etag: metadata.e_tag,
            generation: metadata.version,
        }))
    }

    /// Writes `value` if `path` does not exist. An error means that nothing was written.
    pub async fn create_record<T: Serialize + ?Sized>(
        &self,
        path: &str,
        value: &T,
    ) -> Result<WriteOutcome> {
        self.write_conditionally(&self.locate(path)?, Payload::encode(value), None)
            .await
    }

    /// Writes `value` if the record is at `expected`. An error means that nothing was written.
    ///
    /// Never delete a record that may still be updated: MinIO applies an update of a missing key.
    pub async fn update_record<T: Serialize + ?Sized>(
        &self,
        path: &str,
        value: &T,
        expected: &ObjectVersion,
    ) -> Result<WriteOutcome> {
        self.update_payload(path, Payload::encode(value), expected)
            .await
    }

    /// Like [`Self::update_record`], for an encoded value.
    pub async fn update_payload(
        &self,
        path: &str,
        payload: Payload,
        expected: &ObjectVersion,
    ) -> Result<WriteOutcome> {
        let location = self.locate(path)?;
        let outcome = self.write_conditionally(&location, payload, Some(expected));
        let outcome = outcome.await?;
        if matches!(outcome, WriteOutcome::Applied(_)) {
            // The box keeps the futures of all writers small.
            Box::pin(self.mark_volume_as_used(path)).await;
        }
        Ok(outcome)
    }

    /// Tries to write `value` over `expected`, or to a missing `path`. Only a read shows the outcome.
    ///
    /// Each attempt has other bytes, so the version that it writes exists during at most one interval,
    /// even if the condition holds again when a delayed attempt arrives.
    pub async fn write_unique_record<T: Serialize + ?Sized>(
        &self,
        path: &str,
        value: &T,
        expected: Option<&ObjectVersion>,
    ) -> Result<()> {
        let (location, payload) = (&self.locate(path)?, Payload::encode(value));
        let attempt = |timeout| {
            let object = self.create_envelope(payload.clone(), expected).encode(path);
            self.send_put(location, object.into(), create_put_mode(expected), timeout)
        };
        match self.retry(SMALL_REQUEST_TIMEOUT, attempt).await {
            Ok(_) | Err(Failure::ConditionFailed) => Ok(()),
            Err(failure) => Err(failure.into_error("write", path)),
        }
    }

    /// Writes `value` unconditionally. A delayed attempt may overwrite a later write.
    pub async fn put_record<T: Serialize + ?Sized>(&self, path: &str, value: &T) -> Result<()> {
        self.put_payload(path, Payload::encode(value)).await
    }

    /// Like [`Self::put_record`], for an encoded value.
    pub async fn put_payload(&self, path: &str, payload: Payload) -> Result<()> {
        let object = self.encode_unconditional(path, payload);
        self.upload(&self.locate(path)?, object.into()).await
    }

    /// Like [`Self::put_payload`], but reads the stored copy, and writes the record again if that
    /// copy differs. No other content may ever be written to `path`.
    pub async fn put_verified_payload(&self, path: &str, payload: Payload) -> Result<()> {
        let object = self.encode_unconditional(path, payload);
        self.upload_verified_object(&self.locate(path)?, object.into())
            .await
    }

    /// Writes an empty record to renew its timestamp. A throttled renewal may be skipped.
    pub async fn touch_record(&self, path: &str) -> Result<()> {
        let object = self.encode_unconditional(path, Payload::encode(&()));
        self.touch_object(&self.locate(path)?, object).await
    }

    pub(crate) fn encode_unconditional(&self, path: &str, payload: Payload) -> Bytes {
        let envelope = Envelope {
            write_id: self.environment().generate_random(),
            condition_hash: 0,
            payload,
        };
        envelope.encode(path)
    }

    fn create_envelope(&self, payload: Payload, expected: Option<&ObjectVersion>) -> Envelope {
        let expected_etag = expected.map(|version| &version.etag);
        Envelope {
            write_id: self.environment().generate_random(),
            condition_hash: XxHash3_64::oneshot(&codec::encode(&expected_etag)),
            payload,
        }
    }

    pub(crate) async fn read_payload_at(
        &self,
        location: &Location<'_>,
    ) -> Result<Option<Record<Payload>>> {
        let record = self.read_payload_and_write_id(location).await?;
        Ok(record.map(|(record, _)| record))
    }

    pub(crate) async fn read_payload_and_write_id(
        &self,
        location: &Location<'_>,
    ) -> Result<Option<(Record<Payload>, u64)>> {
        match self.read_envelope(location, None).await? {
            RecordChange::Changed(record) => {
                let write_id = record.value.write_id;
                Ok(Some((record.into_payload(), write_id)))
            }
            RecordChange::Unchanged | RecordChange::Missing => Ok(None),
        }
    }

    async fn read_envelope(
        &self,
        location: &Location<'_>,
        known_version: Option<&ObjectVersion>,
    ) -> Result<RecordChange<Envelope>> {
        // The boxes keep the futures of all readers within the compiler's limit on depth.
        if self.reports_unreadable_records {
            return self.read_envelope_or_damage(location, known_version).await;
        }
        Box::pin(confirm_damage(|| {
            self.download_envelope(location, known_version)
        }))
        .await
    }

    fn read_envelope_or_damage<'a>(
        &'a self,
        location: &'a Location<'a>,
        known_version: Option<&'a ObjectVersion>,
    ) -> BoxFuture<'a, Result<RecordChange<Envelope>>> {
        let read = move |store: Self| async move {
            confirm_damage(|| store.download_envelope(location, known_version)).await
        };
        let has_metadata = move |store: Self| async move {
            matches!(store.read_object_metadata(location).await, Ok(Some(_)))
        };
        Box::pin(self.detect_unreadable_object(location.path, read, has_metadata))
    }

    async fn download_envelope(
        &self,
        location: &Location<'_>,
        known_version: Option<&ObjectVersion>,
    ) -> Result<RecordChange<Envelope>> {
        let etag = known_version.and_then(|version| version.etag.clone());
        let mut options = GetOptions::new().with_if_none_match(etag);
        let response = loop {
            match self
                .download(location, &options, SMALL_REQUEST_TIMEOUT, None)
                .await
            {
                // The ETag may have been damaged in transit, and a store may refuse a malformed one.
                // The status may be damaged too.
                Err(
                    Failure::Permanent(_)
                    | Failure::ConditionFailed
                    | Failure::NotFound
                    | Failure::RangeNotSatisfiable,
                ) if options.if_none_match.is_some() => {
                    options.if_none_match = None;
                }
                response => break response,
            }
        };
        match response {
            Ok((metadata, body)) => Ok(RecordChange::Changed(Record {
                value: Envelope::decode(location.path, body.into_bytes())?,
                modified_time: get_modified_time(&metadata),
                version: ObjectVersion {
                    etag: metadata.e_tag,
                    generation: metadata.version,
                },
            })),
            Err(Failure::NotModified) if known_version.is_some() => Ok(RecordChange::Unchanged),
            Err(Failure::NotFound) => Ok(RecordChange::Missing),
            Err(Failure::RangeNotSatisfiable) => {
                Err(Error::damaged_file(location.path, "it is truncated"))
            }
            Err(failure) => Err(failure.into_error("read", location.path)),
        }
    }

    /// Repeats one conditional PUT until its outcome is known or the retries run out.
    ///
    /// A failed condition does not prove that the write lost:
    ///
    /// ```text
    /// attempt 1: applied, response lost | attempt 2: 412, caused by attempt 1
    /// ```
    ///
    /// So the record is read back. It is ours if it has our write id, and it beat ours if it was
    /// written under the same condition. Any later record may have replaced either.
    ///
    /// Other refusals are read back too: their status, or `expected`, may have been damaged in transit.
    pub(crate) async fn write_conditionally(
        &self,
        location: &Location<'_>,
        payload: Payload,
        expected: Option<&ObjectVersion>,
    ) -> Result<WriteOutcome> {
        let expected_etag = expected.map(|version| &version.etag);
        let envelope = self.create_envelope(payload, expected);
        let object = envelope.encode(location.path);
        let mut mode = create_put_mode(expected);
        let mut retry = Retry::new(self, SMALL_REQUEST_TIMEOUT);
        let mut may_be_applied = false;
        let failure = loop {
            let response = self.send_checked_put(
                location,
                object.clone().into(),
                mode.clone(),
                retry.timeout(),
            );
            let failure = match response.await {
                Ok(result) => {
                    return Ok(WriteOutcome::Applied(ObjectVersion {
                        etag: result.e_tag,
                        generation: result.version,
                    }));
                }
                Err(failure @ (Failure::ConditionFailed | Failure::Permanent(_))) => {
                    // Only for this read-back: an unchanged record shows that the attempt was not applied.
                    let may_be_applied =
                        may_be_applied || !matches!(failure, Failure::ConditionFailed);
                    let current = match self.read_envelope(location, None).await {
                        Ok(RecordChange::Changed(record)) => Some(record),
                        Ok(_) => None,
                        Err(error) => return Ok(WriteOutcome::Unknown(error)),
                    };
                    if current.as_ref().map(|record| &record.version.etag) != expected_etag {
                        return Ok(decide_outcome(location, &envelope, current, may_be_applied));
                    }
                    // On GCS, a copy of the record onto itself changes only its generation.
                    if let Some(record) = current.filter(|it| it.version.etag.is_some()) {
                        mode = create_put_mode(Some(&record.version));
                    }
                    match failure {
                        // S3 answers 409 to concurrent writes, possibly without applying any of them.
                        Failure::ConditionFailed => {
                            Failure::Transient("it conflicted with a concurrent request".into())
                        }
                        failure => failure,
                    }
                }
                Err(failure) => {
                    may_be_applied |= failure.is_transient();
                    failure
                }
            };
            if let Err(failure) = retry.back_off(failure).await {
                break failure;
            }
        };
        let error = failure.into_error("write", location.path);
        if may_be_applied {
            Ok(WriteOutcome::Unknown(error))
        } else {
            Err(error)
        }
    }
}

fn create_put_mode(expected: Option<&ObjectVersion>) -> PutMode {
    expected.map_or(PutMode::Create, |version| {
        PutMode::Update(UpdateVersion {
            e_tag: version.etag.clone(),
            version: version.generation.clone(),
        })
    })
}

/// Decides the outcome of `written` from the record that was read after its condition failed.
fn decide_outcome(
    location: &Location<'_>,
    written: &Envelope,
    current: Option<Record<Envelope>>,
    may_be_applied: bool,
) -> WriteOutcome {
    match current {
        Some(record) if record.value.write_id == written.write_id => {
            WriteOutcome::Applied(record.version)
        }
        Some(record) if record.value.condition_hash == written.condition_hash => {
            WriteOutcome::Refused
        }
        None if !may_be_applied => WriteOutcome::Refused,
        // A status has no checksum, so not even a 412 shows that the write was not applied.
        _ => WriteOutcome::Unknown(Error::unavailable(format!(
            "a write of {:?} was not confirmed, and the record has been replaced since",
            location.path
        ))),
    }
}

#[cfg(test)]
mod tests {
    use stagedex_core::ErrorKind;

    use super::*;
    use crate::{EncodedFile, verify_object};

    /// Returns every truncation of `object`, and `object` with each single bit flipped.
    fn list_mutations(object: &[u8]) -> impl Iterator<Item = Bytes> {
        let truncations = (0..object.len()).map(|length| object[..length].to_vec());
        let flips = (0..object.len() * 8).map(|bit| {
            let mut damaged = object.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            damaged
        });
        truncations.chain(flips).map(Bytes::from)
    }

    #[test]
    fn every_mutation_of_a_record_or_file_is_detected() {
        let expected = ErrorKind::DamagedFile {
            path: "path".into(),
        };
        let payload = Payload::encode("value");
        let record = Envelope {
            write_id: 1,
            condition_hash: 2,
            payload,
        }
        .encode("path");
        let error = decode_record::<String>("other", &record).unwrap_err();
        assert!(error.message.contains("another key"), "{error}");
        assert_eq!(decode_record::<String>("path", &record).unwrap(), "value");
        for damaged in list_mutations(&record) {
            assert_eq!(
                decode_record::<String>("path", &damaged).unwrap_err().kind,
                expected
            );
        }
        let EncodedFile { file, chunks } =
            EncodedFile::encode("path", vec!["body, footer".into()], 6);
        for damaged in list_mutations(&chunks.concat()) {
            assert_eq!(verify_object(&file, &damaged).unwrap_err().kind, expected);
        }
    }
}
