//! The keys of a table's objects, relative to the store's prefix.

use std::sync::Arc;

use stagedex_core::{Error, Result};

use crate::identifiers::parse_number_pair;
use crate::{Fingerprint, ObjectId, TransactionId};

pub(crate) const HEAD_PREFIX: &str = stagedex_storage::HEAD_DIRECTORY;
/// The directory of all objects of all tables, except their heads and checkpoints.
pub const TABLE_PREFIX: &str = "tables";
const CHECKPOINT_PREFIX: &str = "checkpoints";
const KEEP_ALIVE_NAME: &str = "keep-alive";
const STRIPE_MARKER: &str = "stripe-";
const MAX_TABLE_NAME_BYTES: usize = 255;
const MAX_VERBATIM_NAME_BYTES: usize = 64;

/// Fails unless `name` has 1 to 255 bytes and no control character.
pub fn validate_table_name(name: &str) -> Result<()> {
    if name.is_empty() || name.len() > MAX_TABLE_NAME_BYTES {
        return Err(Error::invalid_input(format!(
            "the table name must have 1 to {MAX_TABLE_NAME_BYTES} bytes, but has {}",
            name.len()
        )));
    }
    if name.chars().any(char::is_control) {
        return Err(Error::invalid_input(format!(
            "table name {name:?} contains a control character"
        )));
    }
    Ok(())
}

/// Returns the last segment of the path of a head: the table's name, or a hash of it.
pub fn get_head_name(head_path: &str) -> &str {
    head_path
        .rsplit_once('/')
        .map_or(head_path, |(_, name)| name)
}

/// Starts the name of each file of a build that only its later tasks read.
pub const INTERMEDIATE_FILE_PREFIX: &str = "intermediate-";

pub fn is_intermediate_file(path: &str) -> bool {
    let file_name = path.rsplit('/').next();
    file_name.is_some_and(|name| name.contains(INTERMEDIATE_FILE_PREFIX))
}

/// What a key below a table's prefix holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TableObject<'a> {
    /// A manifest or a chunk.
    Metadata(ObjectId),
    /// A file that a transaction wrote, with the name that its writer chose.
    File(TransactionId, &'a str),
    /// A record of a build's log.
    Log(TransactionId),
}

/// Builds and parses the keys of one table.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TableLayout {
    directory: Arc<str>,
}

impl TableLayout {
    /// A name that a store or file system could reinterpret is replaced by its hash.
    pub fn new(table: &str) -> Self {
        let is_verbatim = (1..=MAX_VERBATIM_NAME_BYTES).contains(&table.len())
            && table
                .bytes()
                .all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-'));
        let directory = if is_verbatim {
            table.into()
        } else {
            let hash = u128::from_be_bytes(Fingerprint::compute(table.as_bytes()).0);
            format!("hash.{hash:032x}").into()
        };
        Self { directory }
    }

    pub fn get_head_path(&self) -> String {
        format!("{HEAD_PREFIX}/{}", self.directory)
    }

    /// Returns the prefix, without a trailing slash, of the copies of the head.
    pub fn get_checkpoint_prefix(&self) -> String {
        format!("{CHECKPOINT_PREFIX}/{}", self.directory)
    }

    /// Returns the prefix, without a trailing slash, of all objects except the head and its copies.
    pub fn get_prefix(&self) -> String {
        format!("{TABLE_PREFIX}/{}", self.directory)
    }

    /// Returns the key of the file `name` of an open transaction.
    ///
    /// `name` is chosen by the program, may contain `/`, and must be unique within the
    /// transaction. A hash precedes the transaction id to spread a build's requests over prefixes.
    pub fn get_file_path(&self, transaction: TransactionId, name: &str) -> String {
        let hash = Fingerprint::compute(name.as_bytes()).0[0] ^ transaction.request_id as u8;
        format!(
            "{}/files/{hash:02x}/{transaction}/{name}",
            self.get_prefix()
        )
    }

    /// Returns the key of the stripe `index` of the file at `path`. `variant` is empty or `vNUMBER-`.
    pub fn get_stripe_path(&self, path: &str, variant: &str, index: u64) -> String {
        let suffix = format!("-{variant}{STRIPE_MARKER}{index}");
        match self.parse_path(path) {
            Some(TableObject::File(id, name)) => self.get_file_path(id, &format!("{name}{suffix}")),
            _ => format!("{path}{suffix}"),
        }
    }

    /// Returns the key of the file of which `object` is a stripe.
    pub(crate) fn find_striped_path(&self, object: TableObject<'_>) -> Option<String> {
        let TableObject::File(id, name) = object else {
            return None;
        };
        let is_number = |text: &str| text.parse::<u64>().is_ok();
        let (name, index) = name.rsplit_once(STRIPE_MARKER)?;
        let name = name.strip_suffix('-').filter(|_| is_number(index))?;
        let variant = name.rsplit_once("-v").filter(|(_, it)| is_number(it));
        Some(self.get_file_path(id, variant.map_or(name, |(name, _)| name)))
    }

    /// Returns the prefix, without a trailing slash, of a build's log.
    pub fn get_log_prefix(&self, transaction: TransactionId) -> String {
        format!("{}/logs/{transaction}", self.get_prefix())
    }

    /// Returns the key of a record of a build's log, which is garbage once the build is closed.
    pub fn get_log_path(&self, transaction: TransactionId, record_number: u64) -> String {
        format!("{}/{record_number:012}", self.get_log_prefix(transaction))
    }

    pub fn get_metadata_path(&self, id: ObjectId) -> String {
        format!("{}/metadata/{id}", self.get_prefix())
    }

    /// Returns the key whose modification time is a writer's last keep-alive.
    pub(crate) fn get_keep_alive_path(&self, transaction: TransactionId) -> String {
        self.get_file_path(transaction, KEEP_ALIVE_NAME)
    }

    /// Returns whether cleanup acts on the age of the object at `path`.
    pub(crate) fn has_age_limit(&self, path: &str) -> bool {
        matches!(
            self.parse_path(path),
            Some(TableObject::Metadata(_) | TableObject::File(_, KEEP_ALIVE_NAME))
        )
    }

    /// Returns `None` if this layout cannot have produced `path`.
    pub fn parse_path<'a>(&self, path: &'a str) -> Option<TableObject<'a>> {
        let path = path.strip_prefix(TABLE_PREFIX)?.strip_prefix('/')?;
        let path = path.strip_prefix(&*self.directory)?.strip_prefix('/')?;
        match path.split_once('/')? {
            ("metadata", id) => {
                let (sequence, nonce) = parse_number_pair(id)?;
                Some(TableObject::Metadata(ObjectId { sequence, nonce }))
            }
            ("files", path) => {
                let (transaction, name) = path.split_once('/')?.1.split_once('/')?;
                Some(TableObject::File(transaction.parse().ok()?, name))
            }
            ("logs", path) => Some(TableObject::Log(path.split_once('/')?.0.parse().ok()?)),
            _ => None,
        }
    }

    /// Whether `path` is a file of `transaction`.
    pub fn is_file_of(&self, path: &str, transaction: TransactionId) -> bool {
        matches!(self.parse_path(path), Some(TableObject::File(owner, _)) if owner == transaction)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn names_map_to_distinct_single_segments() {
        let long_name = "x".repeat(255);
        let names = [
            "a", "A", "..", ".", "a/b", "a%2Fb", "表", "a b", "a?b#c", &long_name,
        ];
        let directories = names.map(|name| TableLayout::new(name).directory);
        for directory in &directories {
            assert!(directory.len() <= 64 && !directory.starts_with('.'));
            let is_safe = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '.';
            assert!(directory.chars().all(is_safe), "{directory}");
        }
        assert_eq!(BTreeSet::from(directories).len(), names.len());
    }

    #[test]
    fn paths_parse_only_in_their_own_table() {
        let layout = TableLayout::new("a");
        let id: TransactionId = "7-00000000000000ff".parse().unwrap();
        let path = layout.get_file_path(id, "3/x");
        assert_eq!(layout.parse_path(&path), Some(TableObject::File(id, "3/x")));
        let path = layout.get_log_path(id, 4);
        assert_eq!(layout.parse_path(&path), Some(TableObject::Log(id)));
        let path = TableLayout::new("ab").get_log_path(id, 4);
        assert_eq!(layout.parse_path(&path), None);
    }

    #[test]
    fn stripe_names_its_file() {
        let layout = TableLayout::new("a");
        let id: TransactionId = "7-00000000000000ff".parse().unwrap();
        let find_file = |path: &str| layout.find_striped_path(layout.parse_path(path).unwrap());
        for name in ["a1-0-model", "a1-v3-0-model"] {
            let path = layout.get_file_path(id, name);
            assert_eq!(find_file(&path), None);
            for variant in ["", "v12-"] {
                let stripe_path = layout.get_stripe_path(&path, variant, 63);
                assert_eq!(find_file(&stripe_path).as_ref(), Some(&path));
            }
        }
    }

    #[test]
    fn invalid_names_are_refused() {
        for name in ["", "a\nb", &"x".repeat(256)] {
            assert!(validate_table_name(name).is_err(), "{name:?}");
        }
    }
}
