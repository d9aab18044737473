//! The S3 operations. `s3s` parses and authenticates requests, and refuses all other operations.

use std::io::{self, Read};
use std::sync::Arc;
use std::time::SystemTime;

use async_trait::async_trait;
use s3s::access::{S3Access, S3AccessContext};
use s3s::dto::*;
use s3s::{S3, S3Request, S3Response, S3Result, s3_error};

use crate::BUCKET_NAME;
use crate::anonymous::ConnectionPermit;
use crate::bucket::{Bucket, WriteCondition};
use crate::download::{ReadRequest, read_object};
use crate::error::convert_io_error;
use crate::listing::list_objects;
use crate::multipart::Uploads;
use crate::object::{Attributes, ObjectMetadata, generate_etag};
use crate::upload::receive_body;

const MAX_DELETED_KEY_COUNT: usize = 1000;

/// Headers that change what a request means. Ignoring one would give a wrong result.
const UNSUPPORTED_HEADERS: [&str; 6] = [
    "x-amz-write-offset-bytes",
    "x-amz-server-side-encryption-customer-key",
    "x-amz-copy-source-if-match",
    "x-amz-copy-source-if-none-match",
    "x-amz-copy-source-if-modified-since",
    "x-amz-copy-source-if-unmodified-since",
];

type Response<T> = S3Result<S3Response<T>>;

/// The checks that every operation shares.
pub(crate) struct AccessCheck;

#[async_trait]
impl S3Access for AccessCheck {
    async fn check(&self, context: &mut S3AccessContext<'_>) -> S3Result<()> {
        if context.credentials().is_none() {
            return Err(s3_error!(AccessDenied, "the request is not signed"));
        }
        if let Some(permit) = context.extensions_mut().get::<Arc<ConnectionPermit>>() {
            permit.release_connection();
        }
        context
            .s3_path()
            .get_bucket_name()
            .map_or(Ok(()), check_bucket_name)?;
        let has_header = |name: &&str| context.headers().contains_key(*name);
        match UNSUPPORTED_HEADERS.into_iter().find(has_header) {
            Some(name) => Err(s3_error!(NotImplemented, "{name} is not supported")),
            None => Ok(()),
        }
    }
}

fn check_bucket_name(name: &str) -> S3Result<()> {
    if name == BUCKET_NAME {
        return Ok(());
    }
    Err(s3_error!(NoSuchBucket, "the only bucket is {BUCKET_NAME}"))
}

#[derive(Clone)]
pub(crate) struct Api {
    pub bucket: Arc<Bucket>,
    pub uploads: Arc<Uploads>,
}

impl Api {
    async fn delete(&self, targets: &[ObjectIdentifier]) -> S3Result<()> {
        if targets.len() > MAX_DELETED_KEY_COUNT {
            return Err(s3_error!(
                MalformedXML,
                "the request lists more than {MAX_DELETED_KEY_COUNT} keys"
            ));
        }
        if targets.iter().any(|target| target.e_tag.is_some()) {
            return Err(s3_error!(
                NotImplemented,
                "conditional deletes are not supported"
            ));
        }
        let keys: Vec<_> = targets.iter().map(|target| target.key.clone()).collect();
        let delete = move |bucket: &Bucket| bucket.delete(&keys).map_err(convert_io_error);
        self.bucket.run_blocking(delete).await
    }
}

#[async_trait]
impl S3 for Api {
    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Response<GetObjectOutput> {
        if request.input.part_number.is_some() {
            return Err(s3_error!(NotImplemented, "partNumber is not supported"));
        }
        let connection = request.extensions.get().cloned();
        let output = read_object(&self.bucket, request.input.into(), connection).await?;
        Ok(S3Response::new(output))
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Response<HeadObjectOutput> {
        let input = request.input;
        let object = self.bucket.get_object(&input.key)?;
        let request = ReadRequest {
            key: input.key,
            range: input.range,
            if_match: input.if_match,
            if_none_match: input.if_none_match,
            if_modified_since: input.if_modified_since,
            if_unmodified_since: input.if_unmodified_since,
        };
        let output = request.describe(&object, &request.resolve_range(&object)?);
        Ok(S3Response::new(HeadObjectOutput {
            accept_ranges: output.accept_ranges,
            content_length: output.content_length,
            content_range: output.content_range,
            content_type: output.content_type,
            e_tag: output.e_tag,
            last_modified: output.last_modified,
            metadata: output.metadata,
            ..HeadObjectOutput::default()
        }))
    }

    async fn put_object(
        &self,
        mut request: S3Request<PutObjectInput>,
    ) -> Response<PutObjectOutput> {
        let (body, content_length) = (request.input.body.take(), request.input.content_length);
        let key = request.input.key.clone();
        let body = receive_body(&self.bucket, &key, &mut request, body, content_length).await?;
        let input = request.input;
        let metadata = ObjectMetadata {
            key: input.key,
            size_bytes: body.size_bytes,
            etag: body.etag,
            modified_time: SystemTime::now(),
            attributes: Attributes::new(input.content_type, input.metadata),
        };
        let condition = WriteCondition {
            if_match: input.if_match,
            if_none_match: input.if_none_match,
        };
        let commit = move |bucket: &Bucket| bucket.commit(body.file, metadata, &condition);
        let object = self.bucket.run_blocking_on_disk(commit).await?;
        Ok(S3Response::new(PutObjectOutput {
            e_tag: Some(object.metadata.get_etag()),
            ..PutObjectOutput::default()
        }))
    }

    async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Response<CopyObjectOutput> {
        let input = request.input;
        let CopySource::Bucket { bucket, key, .. } = input.copy_source else {
            return Err(s3_error!(NotImplemented, "the source must be BUCKET/KEY"));
        };
        check_bucket_name(&bucket)?;
        if ["if-match", "if-none-match"]
            .iter()
            .any(|name| request.headers.contains_key(*name))
        {
            return Err(s3_error!(
                NotImplemented,
                "conditional copies are not supported"
            ));
        }
        let directive = input.metadata_directive;
        let new_attributes = directive
            .filter(|directive| directive.as_str() == MetadataDirective::REPLACE)
            .map(|_| Attributes::new(input.content_type, input.metadata));
        let copy = move |bucket: &Bucket| {
            let (source, file) = bucket.open_object(&key.into())?;
            let size_bytes = source.metadata.size_bytes;
            let mut body = bucket
                .create_file(&input.key, size_bytes)
                .map_err(convert_io_error)?;
            io::copy(&mut file.take(size_bytes), &mut body.file).map_err(convert_io_error)?;
            let metadata = ObjectMetadata {
                key: input.key,
                size_bytes,
                etag: generate_etag(1),
                modified_time: SystemTime::now(),
                attributes: new_attributes.unwrap_or_else(|| source.metadata.attributes.clone()),
            };
            bucket.commit(body, metadata, &WriteCondition::default())
        };
        let object = self.bucket.run_blocking(copy).await?;
        Ok(S3Response::new(CopyObjectOutput {
            copy_object_result: Some(CopyObjectResult {
                e_tag: Some(object.metadata.get_etag()),
                last_modified: Some(object.metadata.modified_time.into()),
                ..CopyObjectResult::default()
            }),
            ..CopyObjectOutput::default()
        }))
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Response<DeleteObjectOutput> {
        let target = ObjectIdentifier {
            key: request.input.key,
            e_tag: request.input.if_match.and_then(ETagCondition::into_etag),
            ..ObjectIdentifier::default()
        };
        self.delete(&[target]).await?;
        Ok(S3Response::new(DeleteObjectOutput::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Response<DeleteObjectsOutput> {
        let Delete { objects, quiet } = request.input.delete;
        self.delete(&objects).await?;
        let deleted = objects.into_iter().map(|target| DeletedObject {
            key: Some(target.key),
            ..DeletedObject::default()
        });
        Ok(S3Response::new(DeleteObjectsOutput {
            deleted: (quiet != Some(true)).then(|| deleted.collect()),
            ..DeleteObjectsOutput::default()
        }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Response<ListObjectsV2Output> {
        list_objects(&self.bucket.index.read(), request.input).map(S3Response::new)
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Response<CreateMultipartUploadOutput> {
        let input = request.input;
        let attributes = Attributes::new(input.content_type, input.metadata);
        Ok(S3Response::new(CreateMultipartUploadOutput {
            upload_id: Some(self.uploads.create(input.key.clone(), attributes)),
            bucket: Some(input.bucket),
            key: Some(input.key),
            ..CreateMultipartUploadOutput::default()
        }))
    }

    async fn upload_part(
        &self,
        mut request: S3Request<UploadPartInput>,
    ) -> Response<UploadPartOutput> {
        let (body, content_length) = (request.input.body.take(), request.input.content_length);
        let key = request.input.key.clone();
        let body = receive_body(&self.bucket, &key, &mut request, body, content_length).await?;
        let input = request.input;
        let etag = ETag::Strong(body.etag.clone());
        self.uploads
            .add_part(&input.upload_id, &input.key, input.part_number, body)?;
        Ok(S3Response::new(UploadPartOutput {
            e_tag: Some(etag),
            ..UploadPartOutput::default()
        }))
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Response<CompleteMultipartUploadOutput> {
        let (input, uploads) = (request.input, self.uploads.clone());
        let parts = input.multipart_upload.and_then(|upload| upload.parts);
        let condition = WriteCondition {
            if_match: input.if_match,
            if_none_match: input.if_none_match,
        };
        let complete = move |bucket: &Bucket| {
            let parts = parts.unwrap_or_default();
            uploads.complete(bucket, &input.upload_id, &input.key, &parts, &condition)
        };
        let object = self.bucket.run_blocking(complete).await?;
        Ok(S3Response::new(CompleteMultipartUploadOutput {
            bucket: Some(input.bucket),
            key: Some(object.metadata.key.clone()),
            e_tag: Some(object.metadata.get_etag()),
            ..CompleteMultipartUploadOutput::default()
        }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Response<AbortMultipartUploadOutput> {
        self.uploads
            .abort(&request.input.upload_id, &request.input.key)?;
        Ok(S3Response::new(AbortMultipartUploadOutput::default()))
    }

    async fn list_multipart_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> Response<ListMultipartUploadsOutput> {
        let input = request.input;
        Ok(S3Response::new(ListMultipartUploadsOutput {
            uploads: Some(
                self.uploads
                    .list(input.prefix.as_deref().unwrap_or_default()),
            ),
            is_truncated: Some(false),
            bucket: Some(input.bucket),
            prefix: input.prefix,
            ..ListMultipartUploadsOutput::default()
        }))
    }

    async fn list_parts(&self, request: S3Request<ListPartsInput>) -> Response<ListPartsOutput> {
        let input = request.input;
        Ok(S3Response::new(ListPartsOutput {
            parts: Some(self.uploads.list_parts(&input.upload_id, &input.key)?),
            is_truncated: Some(false),
            bucket: Some(input.bucket),
            key: Some(input.key),
            upload_id: Some(input.upload_id),
            ..ListPartsOutput::default()
        }))
    }

    async fn list_buckets(&self, _: S3Request<ListBucketsInput>) -> Response<ListBucketsOutput> {
        let bucket = s3s::dto::Bucket {
            name: Some(BUCKET_NAME.into()),
            creation_date: Some(SystemTime::UNIX_EPOCH.into()),
            ..Default::default()
        };
        Ok(S3Response::new(ListBucketsOutput {
            buckets: Some(vec![bucket]),
            ..ListBucketsOutput::default()
        }))
    }

    async fn head_bucket(&self, _: S3Request<HeadBucketInput>) -> Response<HeadBucketOutput> {
        Ok(S3Response::new(HeadBucketOutput::default()))
    }

    /// The only bucket always exists.
    async fn create_bucket(&self, _: S3Request<CreateBucketInput>) -> Response<CreateBucketOutput> {
        Ok(S3Response::new(CreateBucketOutput::default()))
    }

    async fn get_bucket_location(
        &self,
        _: S3Request<GetBucketLocationInput>,
    ) -> Response<GetBucketLocationOutput> {
        Ok(S3Response::new(GetBucketLocationOutput::default()))
    }
}
