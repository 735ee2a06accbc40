//! Byte streams between nodes, for bulk data.
//!
//! Both ends prove the secret and compare builds. The caller also names the node that it wants, and only that node
//! accepts. So a stranger who listens at a dead node's address cannot pass the call on to a live one.
//!
//! An encrypted stream begins as every link does. Encryption costs about as much CPU as moving the bytes, so a cluster
//! may do without. Its streams begin with a [challenge](crate::challenge) instead.

use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::Duration;

use crossdock_protocol::{ErrorKind, Result, Secret};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tokio_util::either::Either;

use crate::challenge::Challenger;
use crate::pacing::Paced;
use crate::{Stream, handshake, tls};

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
    security: Security,
}

#[derive(Clone)]
enum Security {
    Plain(Box<Challenger>),
    Encrypted { connector: TlsConnector, acceptor: TlsAcceptor },
}

impl BulkLinks {
    pub fn new(secret: &Secret, encrypted: bool) -> Self {
        if !encrypted {
            return Self { security: Security::Plain(Box::new(Challenger::new(secret))) };
        }
        let connector = TlsConnector::from(tls::client_config(secret));
        let acceptor = TlsAcceptor::from(tls::server_config(secret));
        Self { security: Security::Encrypted { connector, acceptor } }
    }

    pub fn are_encrypted(&self) -> bool {
        matches!(self.security, Security::Encrypted { .. })
    }

    /// Connects to the node called `name`, which should be at `address`.
    pub async fn open(&self, address: SocketAddr, name: u128) -> Result<BulkStream> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        send_unpaced(&socket);
        let mut socket = handshake::connect_in_time(socket.connect(address)).await?;
        tune(&socket)?;
        match &self.security {
            Security::Plain(challenger) => {
                handshake::in_time(challenger.call(&mut socket, name)).await?;
                Ok(BulkStream::plain(socket))
            }
            Security::Encrypted { connector, .. } => {
                let mut stream = handshake::introduce(socket, connector, &name.to_be_bytes()).await?;
                handshake::in_time(async { expect_right_node(stream.read_u8().await? == ACCEPTED) }).await?;
                Ok(BulkStream::encrypted(stream))
            }
        }
    }

    /// Answers a caller, provided that it wants the node called `name`.
    pub async fn accept(&self, mut socket: TcpStream, name: u128) -> Result<BulkStream> {
        tune(&socket)?;
        match &self.security {
            Security::Plain(challenger) => {
                handshake::in_time(challenger.answer(&mut socket, name)).await?;
                Ok(BulkStream::plain(socket))
            }
            Security::Encrypted { acceptor, .. } => {
                let mut stream = handshake::answer(socket, acceptor).await?;
                handshake::in_time(answer_to(&mut stream, name)).await?;
                Ok(BulkStream::encrypted(stream))
            }
        }
    }
}

async fn answer_to(stream: &mut Stream, name: u128) -> Result<()> {
    let is_for_us = stream.read_u128().await? == name;
    stream.write_u8(if is_for_us { ACCEPTED } else { 0 }).await?;
    stream.flush().await?;
    expect_right_node(is_for_us)
}

fn expect_right_node(is_right: bool) -> Result<()> {
    if is_right { Ok(()) } else { Err(ErrorKind::Io.with("the call was meant for another node")) }
}

/// Asks for Linux's usual congestion control, on a socket that is yet to connect or accept. Where BBR
/// is the default, its pacing took a quarter of the kernel's time for moving our bytes, and gained
/// nothing between nodes so close (`journal/the-store.md`). A system that refuses keeps its own.
pub fn send_unpaced(socket: &impl AsFd) {
    let _ = socket2::SockRef::from(socket).set_tcp_congestion(b"cubic");
}

fn tune(socket: &TcpStream) -> std::io::Result<()> {
    socket.set_nodelay(true)?;
    let socket = socket2::SockRef::from(socket);
    socket.set_tcp_notsent_lowat(UNSENT_BYTES)?;
    socket.set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(KEEPALIVE_AFTER))
}
