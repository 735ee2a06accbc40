//! An encrypted connection to an LDAP server.
//!
//! `ldap3` is built without TLS of its own. It is given one end of a socket pair, and the other end is joined to ours.

use std::error::Error;
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use ldap3::exop::Exop;
use ldap3::{Ldap, LdapConnAsync, LdapConnSettings, StdStream};
use rustls_platform_verifier::BuilderVerifierExt;
use tokio::io::copy_bidirectional;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{self, ClientConfig};
use url::Url;

use crate::answer::{host_of, is_loopback};

const START_TLS: &str = "1.3.6.1.4.1.1466.20037";

pub(crate) type Failure = Box<dyn Error + Send + Sync>;

pub(crate) struct Connection {
    pub ldap: Ldap,
    /// They move the bytes until this is dropped.
    _tasks: JoinSet<()>,
}

pub(crate) struct Server {
    pub url: Url,
    /// `None` only for `ldap://` on loopback.
    tls: Option<TlsConnector>,
}

impl Server {
    pub fn new(text: &str) -> Result<Self, Failure> {
        let url = Url::parse(text)?;
        if !matches!(url.scheme(), "ldap" | "ldaps") || host_of(&url).is_empty() || url.path().len() > 1 {
            return Err("expected ldaps://HOST or ldap://HOST".into());
        }
        if url.scheme() == "ldap" && is_loopback(&url) {
            return Ok(Self { url, tls: None });
        }
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
        Ok(Self { url, tls: Some(Arc::new(builder.with_platform_verifier()?.with_no_client_auth()).into()) })
    }

    pub async fn connect(&self) -> Result<Connection, Failure> {
        let (host, begins_plain) = (host_of(&self.url), self.url.scheme() == "ldap");
        let port = self.url.port().unwrap_or(if begins_plain { 389 } else { 636 });
        let socket = TcpStream::connect((host, port)).await?;
        socket.set_nodelay(true)?;
        let socket = socket.into_std()?;
        let Some(tls) = &self.tls else { return speak_over(StdStream::Tcp(socket), JoinSet::new()).await };
        if begins_plain {
            let mut plain = speak_over(StdStream::Tcp(socket.try_clone()?), JoinSet::new()).await?;
            plain.ldap.extended(Exop { name: Some(START_TLS.into()), val: None }).await?.success()?;
            plain._tasks.shutdown().await;
        }
        let mut encrypted = tls.connect(host.to_owned().try_into()?, TcpStream::from_std(socket)?).await?;
        let (theirs, ours) = UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        let (mut ours, mut tasks) = (tokio::net::UnixStream::from_std(ours)?, JoinSet::new());
        tasks.spawn(async move { drop(copy_bidirectional(&mut ours, &mut encrypted).await) });
        speak_over(StdStream::Unix(theirs), tasks).await
    }
}

async fn speak_over(stream: StdStream, mut tasks: JoinSet<()>) -> Result<Connection, Failure> {
    // With a stream at hand, the URL only says what kind it is.
    let url = if matches!(stream, StdStream::Unix(_)) { "ldapi:///" } else { "ldap://localhost" };
    let (driver, ldap) =
        LdapConnAsync::with_settings(LdapConnSettings::new().set_std_stream(stream), url).await?;
    // Its failure reaches whoever waits for an answer.
    tasks.spawn(async move { drop(driver.drive().await) });
    Ok(Connection { ldap, _tasks: tasks })
}
