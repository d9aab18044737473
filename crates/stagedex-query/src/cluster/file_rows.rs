//! Asks a peer to read a file for `verify`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stagedex_core::{Error, Result, codec};
use stagedex_table::VersionRecord;

use super::Peer;
use super::protocol::PeerRequest;
use crate::node::Node;
use crate::snapshot::TableVersion;
use crate::verify::{FileRows, VersionFile};

/// The sender holds the right to use the version.
#[derive(Serialize, Deserialize)]
pub(super) struct FileRowsRequest {
    table: Arc<str>,
    record: VersionRecord,
    file: VersionFile,
}

impl Node {
    pub fn list_healthy_peers(&self) -> Vec<Arc<Peer>> {
        let placement = self.cluster.as_ref().map(|cluster| cluster.get_placement());
        let peers = placement.iter().flat_map(|placement| &placement.peers);
        peers.filter(|peer| !peer.is_suspect()).cloned().collect()
    }

    pub async fn request_file_rows(
        &self,
        peer: &Peer,
        version: &TableVersion,
        file: VersionFile,
    ) -> Result<FileRows> {
        let create_error = || Error::internal("the peer did not list the rows of a file");
        let transport = &self
            .cluster
            .as_ref()
            .ok_or_else(create_error)?
            .options
            .transport;
        let request = codec::encode(&PeerRequest::ReadFileRows(FileRowsRequest {
            table: version.table.clone(),
            record: version.record,
            file,
        }));
        let response = peer.send_request(&**transport, request).await?;
        response.file_rows.ok_or_else(create_error)
    }

    pub(super) async fn answer_file_rows_request(
        self: &Arc<Self>,
        request: FileRowsRequest,
    ) -> Result<FileRows> {
        let manifest = (self.reader.loader()).load_manifest(&request.table, &request.record);
        self.read_file_rows(manifest.await?, request.file).await
    }
}
