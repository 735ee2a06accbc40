//! Byte streams between nodes, for bulk data.
//!
//! A stream begins as every link does, so both ends prove the secret and compare builds. Still under
//! TLS, the caller then names the node that it wants, and only that node accepts. So a stranger who
//! listens at a dead node's address cannot pass the call on to a live one. After that the two may drop
//! the encryption, which costs about as much CPU as moving the bytes does.

use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::Duration;

use crossdock_protocol::{ErrorKind, Result, Secret};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::either::Either;

use crate::pacing::Paced;
use crate::{Stream, handshake, tls};

const GREETING_TIMEOUT: Duration = Duration::from_secs(5);

/// The kernel takes no more than this from a writer before it has sent it. So a write that makes no
/// progress shows that the peer is not reading, and a slow peer ties up little memory.
const UNSENT_BYTES: u32 = 256 << 10;

/// A peer that has vanished holds a connection for about this long.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(120);

const ACCEPTED: u8 = 1;

pub type BulkStream = Paced<Either<TcpStream, Box<Stream>>>;

impl BulkStream {
    pub fn plain(socket: TcpStream) -> Self {
        Self::new(Either::Left(socket), socket_of)
    }

    pub fn encrypted(stream: Stream) -> Self {
        Self::new(Either::Right(Box::new(stream)), socket_of)
    }
}

fn socket_of(stream: &Either<TcpStream, Box<Stream>>) -> &TcpStream {
    match stream {
        Either::Left(plain) => plain,
        Either::Right(encrypted) => encrypted.get_ref().0,
    }
}

/// Opens and accepts streams. Every node of a cluster must agree on `encrypted`.
#[derive(Clone)]
pub struct BulkLinks {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    encrypted: bool,
}

impl BulkLinks {
    pub fn new(secret: &Secret, encrypted: bool) -> Self {
        let connector = TlsConnector::from(tls::client_config(secret));
        let acceptor = TlsAcceptor::from(tls::server_config(secret));
        Self { connector, acceptor, encrypted }
    }

    /// Connects to the node called `name`, which should be at `address`.
    pub async fn open(&self, address: SocketAddr, name: u128) -> Result<BulkStream> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        send_unpaced(&socket);
        let (mut stream, _) = handshake::introduce(socket.connect(address), &self.connector).await?;
        let greet = async {
            stream.write_all(&self.greeting(name)).await?;
            stream.flush().await?;
            Ok(stream.read_u8().await? == ACCEPTED)
        };
        expect_in_time(greet).await?;
        self.settle(stream)
    }

    /// Answers a caller, provided that it wants the node called `name`.
    pub async fn accept(&self, socket: TcpStream, name: u128) -> Result<BulkStream> {
        let mut stream = handshake::answer(socket, &self.acceptor).await?;
        let greet = async {
            let mut greeting = self.greeting(0);
            stream.read_exact(&mut greeting).await?;
            let is_for_us = greeting == self.greeting(name);
            stream.write_u8(if is_for_us { ACCEPTED } else { 0 }).await?;
            stream.flush().await?;
            Ok(is_for_us)
        };
        expect_in_time(greet).await?;
        self.settle(stream)
    }

    fn greeting(&self, name: u128) -> Vec<u8> {
        [&name.to_le_bytes()[..], &[u8::from(self.encrypted)]].concat()
    }

    /// The caller speaks next, and only after our last record, so TLS has read nothing ahead.
    fn settle(&self, stream: Stream) -> Result<BulkStream> {
        tune(stream.get_ref().0)?;
        Ok(match stream {
            stream if self.encrypted => BulkStream::encrypted(stream),
            TlsStream::Client(stream) => BulkStream::plain(stream.into_inner().0),
            TlsStream::Server(stream) => BulkStream::plain(stream.into_inner().0),
        })
    }
}

async fn expect_in_time(greet: impl Future<Output = std::io::Result<bool>>) -> Result<()> {
    match tokio::time::timeout(GREETING_TIMEOUT, greet).await {
        Ok(Ok(true)) => Ok(()),
        Ok(Ok(false)) => Err(ErrorKind::Io.with("the call was meant for another node")),
        Ok(Err(error)) => Err(error.into()),
        Err(_) => Err(ErrorKind::Io.with("no answer in time")),
    }
}

/// Asks for Linux's usual congestion control, on a socket that is yet to connect or accept. Where BBR
/// is the default, its pacing took a quarter of the kernel's time for moving our bytes, and gained
/// nothing between nodes so close (`journal/the-store.md`). A system that refuses keeps its own.
pub fn send_unpaced(socket: &impl AsFd) {
    let _ = socket2::SockRef::from(socket).set_tcp_congestion(b"cubic");
}

fn tune(socket: &TcpStream) -> std::io::Result<()> {
    let socket = socket2::SockRef::from(socket);
    socket.set_tcp_notsent_lowat(UNSENT_BYTES)?;
    socket.set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(KEEPALIVE_AFTER))
}
