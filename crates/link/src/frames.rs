//! The two halves of a connection. A message is a 32-bit length and that many bytes of postcard.

use std::marker::PhantomData;

use bytes::{Buf, Bytes, BytesMut};
use crossdock_protocol::{ErrorKind, Result};
use serde::{Serialize, de::DeserializeOwned};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};

use crate::Stream;

pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

const LENGTH_BYTES: usize = size_of::<u32>();

/// What a buffer shrinks back to: a coordinator has two for each of hundreds of workers.
const BUFFER_BYTES: usize = 32 << 10;

pub struct Sender<T> {
    writer: WriteHalf<Stream>,
    queued: Vec<u8>,
    message: PhantomData<fn(T)>,
}

impl<T> Sender<T> {
    pub(crate) fn new(writer: WriteHalf<Stream>) -> Self {
        Self { writer, queued: Vec::new(), message: PhantomData }
    }
}

impl<T: Serialize> Sender<T> {
    /// If this is cancelled, the connection must be dropped.
    pub async fn send(&mut self, message: &T) -> Result<()> {
        self.send_all(std::slice::from_ref(message)).await
    }

    /// Several messages for the price of one system call. If one is too large, none is sent.
    pub async fn send_all(&mut self, messages: &[T]) -> Result<()> {
        self.queued.clear();
        for message in messages {
            self.encode(message)?;
        }
        self.writer.write_all(&self.queued).await?;
        self.writer.flush().await?;
        self.queued.clear();
        self.queued.shrink_to(BUFFER_BYTES);
        Ok(())
    }

    fn encode(&mut self, message: &T) -> Result<()> {
        let start = self.queued.len();
        self.queued.extend([0; LENGTH_BYTES]);
        encode_into(message, &mut self.queued)?;
        let length = checked_length(self.queued.len() - start - LENGTH_BYTES)?;
        self.queued[start..][..LENGTH_BYTES].copy_from_slice(&(length as u32).to_be_bytes());
        Ok(())
    }
}

pub struct Receiver<T> {
    reader: ReadHalf<Stream>,
    received: BytesMut,
    message: PhantomData<fn() -> T>,
}

impl<T> Receiver<T> {
    pub(crate) fn new(reader: ReadHalf<Stream>) -> Self {
        Self { reader, received: BytesMut::new(), message: PhantomData }
    }
}

impl<T: DeserializeOwned> Receiver<T> {
    /// The next message. A closed connection is an error. Safe to cancel.
    pub async fn receive(&mut self) -> Result<T> {
        decode(&self.frame().await?)
    }

    async fn frame(&mut self) -> Result<Bytes> {
        self.fill(LENGTH_BYTES).await?;
        let length = checked_length((&self.received[..]).get_u32() as usize)?;
        self.fill(LENGTH_BYTES + length).await?;
        self.received.advance(LENGTH_BYTES);
        let frame = self.received.split_to(length).freeze();
        if length > BUFFER_BYTES {
            self.received = BytesMut::from(&self.received[..]);
        }
        Ok(frame)
    }

    async fn fill(&mut self, bytes: usize) -> Result<()> {
        while self.received.len() < bytes {
            self.received.reserve(bytes.max(BUFFER_BYTES) - self.received.len());
            match self.reader.read_buf(&mut self.received).await {
                Ok(1..) => {}
                Err(error) if error.kind() != std::io::ErrorKind::UnexpectedEof => return Err(error.into()),
                _ => return Err(ErrorKind::Io.with("the connection was closed")),
            }
        }
        Ok(())
    }
}

fn checked_length(bytes: usize) -> Result<usize> {
    if bytes > MAX_MESSAGE_BYTES {
        let message = format!("a message of {bytes} bytes is over the limit of {MAX_MESSAGE_BYTES}");
        return Err(ErrorKind::Protocol.with(message));
    }
    Ok(bytes)
}

fn encode_into(message: &impl Serialize, bytes: &mut Vec<u8>) -> Result<()> {
    let outcome = postcard::to_io(message, bytes).map(drop);
    outcome.map_err(|error| ErrorKind::Internal.with(format!("cannot encode a message: {error}")))
}

/// For a message that travels inside others.
pub fn encode(message: &impl Serialize) -> Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(checked_length(encoded_bytes(message))?);
    encode_into(message, &mut bytes)?;
    Ok(bytes)
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes)
        .map_err(|error| ErrorKind::Protocol.with(format!("cannot decode a message: {error}")))
}

/// What `value` takes of a message.
pub fn encoded_bytes(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).unwrap_or(usize::MAX)
}
