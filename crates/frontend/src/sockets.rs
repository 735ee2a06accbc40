//! Accepting clients' connections, and encrypting them.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_session::Database;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

use crate::presence::keep_asking;

/// The answer to a cancel cannot pass rows that are queued for the client, so few are. With the
/// kernel's usual megabytes, a slow client would wait many seconds for it.
pub(crate) const UNSENT_BYTES: usize = 128 << 10;

const LOGIN_TIMEOUT: Duration = Duration::from_secs(15);
/// The part of that time which a login still has once the epoch is confirmed.
const LOGIN_GRACE: Duration = Duration::from_secs(2);
const BYTES_BEFORE_LOGIN: usize = 64 << 10;

pub(crate) trait Duplex: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Duplex for T {}

/// A connection, encrypted or not.
pub(crate) type Socket = Box<dyn Duplex>;

pub(crate) async fn too_late_to_log_in() -> Error {
    crossdock_resources::sleep_unpaused(LOGIN_TIMEOUT).await;
    ErrorKind::Protocol.with("the client did not log in")
}

/// The same for the login itself. That waits for a store as long as a statement would, which is not the client's fault.
pub(crate) async fn login_is_overdue(database: &Database) -> Error {
    let outage = async {
        crossdock_resources::sleep_unpaused(LOGIN_TIMEOUT - LOGIN_GRACE).await;
        database.coordinator().confirm_epoch_for_login().await.ok();
        crossdock_resources::sleep_unpaused(LOGIN_GRACE).await;
    };
    tokio::join!(too_late_to_log_in(), outage).0
}

/// A connection of which only the start is read until it has logged in. HTTP/2 would buffer a megabyte of
/// bodies for each, while their headers are being checked.
pub(crate) struct Rationed {
    socket: Socket,
    bytes_left: usize,
    login: Pin<Box<WaitForCancellationFutureOwned>>,
}

impl Rationed {
    pub(crate) fn until(login: CancellationToken, socket: Socket) -> Self {
        Self { socket, bytes_left: BYTES_BEFORE_LOGIN, login: Box::pin(login.cancelled_owned()) }
    }
}

impl AsyncRead for Rationed {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.bytes_left == 0 {
            ready!(self.login.as_mut().poll(context));
            self.bytes_left = usize::MAX;
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        self.bytes_left = self.bytes_left.saturating_sub(buffer.filled().len() - before);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Rationed {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// Outlasts errors such as running out of file descriptors.
pub(crate) async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        let accepted = listener.accept().await.and_then(|(socket, peer)| {
            socket.set_nodelay(true)?;
            SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES as u32)?;
            keep_asking(&socket)?;
            Ok((socket, peer))
        });
        match accepted {
            Ok(accepted) => return accepted,
            Err(error) => tracing::warn!(%error, "cannot accept a client"),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// The certificate that clients are shown, and its key.
#[derive(Clone)]
pub struct Tls {
    config: Arc<ServerConfig>,
    certificate_pem: Arc<[u8]>,
}

impl Tls {
    /// Both files are PEM. The first holds the whole chain, starting with the server's certificate.
    pub fn load(certificate: &Path, key: &Path) -> Result<Self> {
        fn unusable(path: &Path, error: impl std::fmt::Display) -> Error {
            ErrorKind::Configuration.with(format!("cannot use {} for TLS: {error}", path.display()))
        }
        let pem = std::fs::read(certificate).map_err(|error| unusable(certificate, error))?;
        let chain = CertificateDer::pem_slice_iter(&pem).collect::<Result<Vec<_>, _>>();
        let chain = chain.map_err(|error| unusable(certificate, error))?;
        let private_key = PrivateKeyDer::from_pem_file(key).map_err(|error| unusable(key, error))?;
        let config = ServerConfig::builder_with_provider(Arc::new(crypto::aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, private_key))
            .map_err(|error| unusable(certificate, error))?;
        Ok(Self { config: Arc::new(config), certificate_pem: pem.into() })
    }

    pub(crate) fn certificate_pem(&self) -> &[u8] {
        &self.certificate_pem
    }

    /// Naming the `protocol` keeps a client that was sent to the wrong port from going on.
    pub(crate) async fn encrypt(&self, socket: Socket, protocol: &[u8]) -> Result<Socket> {
        let mut config = ServerConfig::clone(&self.config);
        config.alpn_protocols = vec![protocol.to_vec()];
        tokio::select! {
            stream = TlsAcceptor::from(Arc::new(config)).accept(socket) => Ok(Box::new(stream?)),
            error = too_late_to_log_in() => Err(error),
        }
    }
}
