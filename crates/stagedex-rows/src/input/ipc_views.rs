//! Measures the strings that the views of an Arrow IPC message refer to, without decoding it.
//!
//! The decoder validates the UTF-8 of each view, and any number of views may share one long value.

use std::borrow::Cow;
use std::io::Read;

use arrow_ipc::{CompressionType, MetadataVersion, RecordBatch};
use arrow_schema::{DataType, Fields, UnionMode};

const VIEW_BYTES: usize = 16;

/// Returns the summed lengths of the string views in `message`, whose stream has the columns `fields`.
/// A malformed buffer counts as empty, because the decoder refuses it.
pub(super) fn count_viewed_bytes(
    message: &arrow_ipc::Message<'_>,
    body: &[u8],
    fields: &Fields,
) -> u64 {
    let dictionary = message.header_as_dictionary_batch();
    let batch = dictionary.and_then(|dictionary| dictionary.data());
    let Some(batch) = batch.or_else(|| message.header_as_record_batch()) else {
        return 0;
    };
    let mut cursor = BufferCursor {
        batch,
        body,
        version: message.version(),
        buffer_index: 0,
        view_array_index: 0,
        viewed_bytes: 0,
    };
    match dictionary {
        _ if batch
            .variadicBufferCounts()
            .is_none_or(|counts| counts.is_empty()) => {}
        Some(dictionary) => {
            let schema = arrow_schema::Schema::new(fields.clone());
            #[expect(
                deprecated,
                reason = "the decoder finds a dictionary's type in this way"
            )]
            let users = schema.fields_with_dict_id(dictionary.id());
            if let Some(DataType::Dictionary(_, values)) = users.first().map(|it| it.data_type()) {
                cursor.add_array(values);
            }
        }
        None => fields
            .iter()
            .for_each(|field| cursor.add_array(field.data_type())),
    }
    cursor.viewed_bytes
}

/// Visits the buffers of a batch in the order of Arrow's columnar format.
struct BufferCursor<'a> {
    batch: RecordBatch<'a>,
    body: &'a [u8],
    version: MetadataVersion,
    buffer_index: usize,
    view_array_index: usize,
    viewed_bytes: u64,
}

impl<'a> BufferCursor<'a> {
    fn add_array(&mut self, data_type: &DataType) {
        use DataType::*;
        let (buffer_count, children) = match data_type {
            Null => (0, Vec::new()),
            Utf8View | BinaryView => (self.add_views(*data_type == Utf8View), Vec::new()),
            Utf8 | LargeUtf8 | Binary | LargeBinary => (3, Vec::new()),
            List(item) | LargeList(item) | Map(item, _) => (2, vec![item]),
            ListView(item) | LargeListView(item) => (3, vec![item]),
            FixedSizeList(item, _) => (1, vec![item]),
            Struct(fields) => (1, fields.iter().collect()),
            RunEndEncoded(run_ends, values) => (0, vec![run_ends, values]),
            Union(fields, mode) => (
                1 + usize::from(self.version < MetadataVersion::V5)
                    + usize::from(*mode == UnionMode::Dense),
                fields.iter().map(|(_, field)| field).collect(),
            ),
            _ => (2, Vec::new()),
        };
        self.buffer_index = self.buffer_index.saturating_add(buffer_count);
        for child in children {
            self.add_array(child.data_type());
        }
    }

    /// Returns the number of the array's buffers: the validity, the views, and those of the values.
    fn add_views(&mut self, is_text: bool) -> usize {
        if is_text && let Some(views) = self.read_buffer(self.buffer_index.saturating_add(1)) {
            let views = views.as_chunks::<VIEW_BYTES>().0.iter();
            let lengths = views.map(|view| u64::from(u128::from_le_bytes(*view) as u32));
            self.viewed_bytes = lengths.fold(self.viewed_bytes, u64::saturating_add);
        }
        let mut counts = self.batch.variadicBufferCounts().into_iter().flatten();
        let value_buffer_count = counts.nth(self.view_array_index).unwrap_or(0);
        self.view_array_index += 1;
        (value_buffer_count as usize).wrapping_add(2)
    }

    /// The caller has limited the sizes that compressed buffers declare.
    fn read_buffer(&self, index: usize) -> Option<Cow<'a, [u8]>> {
        let buffers = self
            .batch
            .buffers()
            .filter(|buffers| index < buffers.len())?;
        let buffer = buffers.get(index);
        let stored = self.body.get(buffer.offset() as usize..)?;
        let stored = stored.get(..buffer.length() as usize)?;
        let Some(compression) = self.batch.compression() else {
            return Some(stored.into());
        };
        let (length, content) = stored.split_first_chunk()?;
        // A length of -1 marks a buffer that is not compressed.
        let Ok(length) = u64::try_from(i64::from_le_bytes(*length)) else {
            return Some(content.into());
        };
        let decoder: Box<dyn Read> = match compression.codec() {
            CompressionType::ZSTD => Box::new(zstd::Decoder::with_buffer(content).ok()?),
            _ => Box::new(lz4_flex::frame::FrameDecoder::new(content)),
        };
        let mut decoded = Vec::new();
        decoder.take(length).read_to_end(&mut decoded).ok()?;
        Some(decoded.into())
    }
}
