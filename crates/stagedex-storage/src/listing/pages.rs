//! The pages of a listing, the empty ones too, so that a timeout can apply to each request.
//!
//! Azure answers with an empty page for each few thousand soft-deleted blobs that it has skipped.

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::{DELIMITER, Path};
use object_store::{ListResult, ObjectMeta, Result};

use super::KEYS_PER_REQUEST;
use crate::clients::Endpoint;

impl Endpoint {
    /// Lists the objects below `directory` that follow `offset`.
    pub fn list_object_pages<'a>(
        &'a self,
        directory: &Path,
        offset: Option<&'a Path>,
    ) -> BoxStream<'a, Result<Vec<ObjectMeta>>> {
        let Some(client) = &self.page_client else {
            let objects = match offset {
                Some(offset) => self.client.list_with_offset(Some(directory), offset),
                None => self.client.list(Some(directory)),
            };
            let pages = objects.try_ready_chunks(KEYS_PER_REQUEST);
            return pages.map_err(|error| error.1).boxed();
        };
        let options = PaginatedListOptions {
            offset: offset.map(Path::to_string),
            ..PaginatedListOptions::default()
        };
        // Azurite ignores the offset.
        let select_objects = move |mut page: ListResult| {
            (page.objects).retain(|object| offset.is_none_or(|it| object.location > *it));
            page.objects
        };
        let pages = request_pages(client.as_ref(), directory, options);
        pages.map_ok(select_objects).boxed()
    }

    /// Lists the directories directly below `directory`.
    pub fn list_directory_pages<'a>(
        &'a self,
        directory: &'a Path,
    ) -> BoxStream<'a, Result<Vec<Path>>> {
        let options = PaginatedListOptions {
            delimiter: Some(DELIMITER.into()),
            ..PaginatedListOptions::default()
        };
        let pages = match &self.page_client {
            Some(client) => request_pages(client.as_ref(), directory, options),
            None => stream::once(self.client.list_with_delimiter(Some(directory))).boxed(),
        };
        pages.map_ok(|page| page.common_prefixes).boxed()
    }
}

fn request_pages<'a>(
    client: &'a dyn PaginatedListStore,
    directory: &Path,
    options: PaginatedListOptions,
) -> BoxStream<'a, Result<ListResult>> {
    let prefix = (!directory.as_ref().is_empty()).then(|| format!("{directory}{DELIMITER}"));
    let request_page = move |options: Option<PaginatedListOptions>| {
        let prefix = prefix.clone();
        async move {
            let Some(options) = options else {
                return Ok(None);
            };
            let page = client.list_paginated(prefix.as_deref(), options.clone());
            let page = page.await?;
            let token = page.page_token.filter(|token| !token.is_empty());
            let next_options = token.map(|token| PaginatedListOptions {
                page_token: Some(token),
                ..options
            });
            Ok(Some((page.result, next_options)))
        }
    };
    stream::try_unfold(Some(options), request_page).boxed()
}
