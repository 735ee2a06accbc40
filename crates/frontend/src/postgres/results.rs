//! Streams a result to a client. Batches are encoded side by side, off the I/O threads, and sent in
//! order. Only a few are ever ahead of the socket, so a slow client slows its query.

use std::sync::Arc;

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_session::{Column, PostgresType, Rows, blocking};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use pgwire::messages::data::{FieldDescription, RowDescription};
use pgwire::messages::extendedquery::PortalSuspended;
use pgwire::messages::response::CommandComplete;

use super::rows;
use super::wire::Output;

const BATCHES_AHEAD: usize = 8;

/// A batch with fewer values is encoded sooner than another thread would wake.
const INLINE_VALUES: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text = 0,
    Binary = 1,
}

impl Format {
    /// A client gives no codes, one for all values, or one for each.
    pub fn for_each(codes: &[i16], count: usize) -> Result<Vec<Self>> {
        let format = |code: &i16| match code {
            0 => Ok(Self::Text),
            1 => Ok(Self::Binary),
            _ => Err(ErrorKind::Protocol.with(format!("{code} is not a format"))),
        };
        match codes {
            [] => Ok(vec![Self::Text; count]),
            [code] => Ok(vec![format(code)?; count]),
            _ if codes.len() == count => codes.iter().map(format).collect(),
            _ => {
                Err(ErrorKind::Protocol
                    .with(format!("{} formats were given for {count} values", codes.len())))
            }
        }
    }
}

/// A column as the client sees it.
pub struct WireColumn {
    pub name: String,
    pub postgres_type: PostgresType,
    pub modifier: i32,
    pub format: Format,
}

pub fn wire_columns(columns: &[Column], format_codes: &[i16]) -> Result<Arc<[WireColumn]>> {
    if i16::try_from(columns.len()).is_err() {
        return Err(ErrorKind::TooComplex.with(format!("a result may have at most {} columns", i16::MAX)));
    }
    let formats = Format::for_each(format_codes, columns.len())?;
    let columns = columns.iter().zip(formats).map(|(column, format)| WireColumn {
        name: column.name.replace('\0', ""),
        postgres_type: PostgresType::of(&column.data_type),
        modifier: PostgresType::modifier(&column.data_type),
        format,
    });
    Ok(columns.collect())
}

pub fn describe_rows(columns: &[WireColumn]) -> RowDescription {
    let describe = |column: &WireColumn| {
        let (oid, size) = (column.postgres_type.oid(), column.postgres_type.size());
        FieldDescription::new(column.name.clone(), 0, 0, oid, size, column.modifier, column.format as i16)
    };
    RowDescription::new(columns.iter().map(describe).collect())
}

/// A result that is being fetched. Dropping it cancels the query.
pub struct Cursor {
    columns: Arc<[WireColumn]>,
    command: &'static str,
    chunks: BoxStream<'static, Result<Chunk>>,
    /// What the last fetch left of its last chunk.
    unsent: Option<Chunk>,
}

/// `DataRow` messages, back to back.
struct Chunk {
    bytes: Bytes,
    rows: usize,
}

impl Cursor {
    pub fn new(rows: Rows, columns: Arc<[WireColumn]>) -> Result<Self> {
        if rows.columns().len() != columns.len() {
            return Err(ErrorKind::Unsupported.with("cached plan must not change result type"));
        }
        let (command, shared) = (rows.command(), columns.clone());
        let encodings = rows.map(move |batch| {
            let columns = shared.clone();
            async move {
                let batch = batch?;
                let (rows, values) = (batch.num_rows(), batch.num_rows() * columns.len());
                let encode = move || rows::encode(&batch, &columns);
                let bytes = if values < INLINE_VALUES { encode() } else { blocking(encode).await }?;
                Ok(Chunk { bytes: bytes.into(), rows })
            }
        });
        Ok(Self { columns, command, chunks: encodings.buffered(BATCHES_AHEAD).fuse().boxed(), unsent: None })
    }

    pub fn columns(&self) -> &[WireColumn] {
        &self.columns
    }

    /// Sends up to `limit` rows. `CommandComplete` follows only if the result has ended without an error.
    pub async fn send(&mut self, output: &mut Output, limit: Option<usize>) -> Result<()> {
        let (limit, mut sent) = (limit.unwrap_or(usize::MAX), 0);
        while sent < limit {
            let Some(mut chunk) = self.next_chunk(output, sent > 0).await? else {
                let tag = match self.command {
                    "SELECT" => format!("SELECT {sent}"),
                    command => command.to_owned(),
                };
                return output.send(CommandComplete::new(tag));
            };
            self.unsent = chunk.split_off(limit - sent);
            sent += chunk.rows;
            output.send_encoded(chunk.bytes);
            if output.is_full() {
                output.flush().await?;
            }
        }
        output.send(PortalSuspended::new())
    }

    async fn next_chunk(&mut self, output: &mut Output, rows_are_queued: bool) -> Result<Option<Chunk>> {
        if let Some(chunk) = self.unsent.take() {
            return Ok(Some(chunk));
        }
        if let Some(ready) = self.chunks.next().now_or_never() {
            return ready.transpose();
        }
        if rows_are_queued {
            output.flush().await?;
        }
        self.chunks.next().await.transpose()
    }
}

impl Chunk {
    /// Keeps the first `rows` rows, and returns any others.
    fn split_off(&mut self, rows: usize) -> Option<Self> {
        if self.rows <= rows {
            return None;
        }
        let mut end = 0;
        for _ in 0..rows {
            let &[_tag, a, b, c, d] = self.bytes[end..].first_chunk()?;
            end += 1 + u32::from_be_bytes([a, b, c, d]) as usize;
        }
        let rest = Self { bytes: self.bytes.split_off(end), rows: self.rows - rows };
        self.rows = rows;
        Some(rest)
    }
}
