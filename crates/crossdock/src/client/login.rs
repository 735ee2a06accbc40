//! Opens a connection and logs in. A local user's password never travels, and the server must prove by SCRAM that it knows
//! it too. A directory's password or a token is sent only over TLS, unless the URL turns that off.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::digest::{self, SHA256, SHA384, SHA512};
use bytes::BytesMut;
use crossdock_identity::Offer;
use futures::future::BoxFuture;
use postgres_protocol::authentication::sasl::{
    ChannelBinding, SCRAM_SHA_256, SCRAM_SHA_256_PLUS, ScramSha256,
};
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use rustls_platform_verifier::BuilderVerifierExt;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::Config;
use tokio_postgres::config::{self, Host, SslMode};
use tokio_postgres::fallible_iterator::FallibleIterator;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{self, ClientConfig, RootCertStore};

use super::{Backend, Client, Transaction, sign_in};
use crate::settings;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A coordinator whose machine loses power closes nothing, and by default we would ask after two hours.
const KEEPALIVE: Duration = Duration::from_secs(10);
const NOT_SCRAM: &str =
    "the server does not ask for the password as Crossdock does, by SCRAM, so it was not sent";

const NOT_ENCRYPTED: &str = "the server has no TLS, and needs the password or a token itself and not SCRAM, \
    so it was not sent. If you trust the network, add sslmode=disable to the URL";

pub enum Channel {
    Plain,
    /// With the hash to which a login can be bound.
    Tls {
        certificate_hash: Option<Vec<u8>>,
    },
}

pub trait Stream: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Stream for T {}

/// Fills in what `url` leaves out.
pub fn config_for(url: &str) -> Result<Config> {
    let mut config = parse(url)?;
    config.user(config.get_user().unwrap_or("admin").to_owned());
    if config.get_password().is_none() {
        config.password(settings::required_password()?.reveal());
    }
    Ok(config)
}

/// The same, but someone with no password is first sent to the cluster's identity provider, if it has one.
pub async fn config_of_person(url: &str) -> Result<Config> {
    let mut config = parse(url)?;
    if config.get_password().is_some() || settings::password().is_some() {
        return config_for(url);
    }
    let no_password = || format!("{} is not set", settings::PASSWORD_VARIABLE);
    let offer = at_any_host(&config, |host| ask_for_offer(&config, host)).await.with_context(no_password)?;
    sign_in::begin(offer.with_context(no_password)?).await?;
    // A token names its holder.
    config.user(config.get_user().unwrap_or_default().to_owned());
    Ok(config)
}

async fn ask_for_offer(config: &Config, host: usize) -> Result<Option<Offer>> {
    let (mut client, channel) = Client::start_up(Arc::new(config.clone()), host, Some("")).await?;
    let Message::ParameterStatus(status) = client.receive().await? else { return Ok(None) };
    let offer: Option<Offer> = serde_json::from_str(status.value()?)?;
    // An impostor could have the person sign in anywhere.
    ensure!(offer.is_none() || may_send_secret(config, &channel), NOT_ENCRYPTED);
    Ok(offer)
}

fn may_send_secret(config: &Config, channel: &Channel) -> bool {
    matches!(channel, Channel::Tls { .. }) || config.get_ssl_mode() == SslMode::Disable
}

/// Takes the first of the configured hosts at which `attempt` succeeds.
async fn at_any_host<T, F: Future<Output = Result<T>>>(
    config: &Config,
    attempt: impl Fn(usize) -> F,
) -> Result<T> {
    let mut failure = anyhow::Error::msg("the URL names no host");
    for host in 0..config.get_hosts().len() {
        let (name, port) = address(config, host)?;
        // As in libpq, the URL's limit is for the whole login at each host.
        let limit = config.get_connect_timeout().copied().unwrap_or(Duration::MAX);
        match tokio::time::timeout(limit, attempt(host)).await.context("connect_timeout has passed").flatten()
        {
            Ok(value) => return Ok(value),
            Err(error) => failure = error.context(format!("cannot connect to {name}:{port}")),
        }
    }
    Err(failure)
}

fn parse(url: &str) -> Result<Config> {
    // Whenever TLS is used the certificate is checked in full, so these modes add nothing to `require`.
    let url =
        url.replace("sslmode=verify-full", "sslmode=require").replace("sslmode=verify-ca", "sslmode=require");
    let mut config: Config =
        url.parse().context("--url must be like postgresql://admin@10.0.0.1:5432/crossdock")?;
    ensure!(config.get_hostaddrs().is_empty(), "--url cannot have a hostaddr: give the address as its host");
    config.dbname(config.get_dbname().unwrap_or("crossdock").to_owned());
    Ok(config)
}

impl Client {
    /// Takes the first of the configured hosts that lets us in.
    pub fn connect(config: Config) -> BoxFuture<'static, Result<Self>> {
        let config = Arc::new(config);
        Box::pin(async move { at_any_host(&config, |host| Self::connect_to(config.clone(), host)).await })
    }

    /// `offer_request` is the value of the parameter that asks for the identity provider in place of a login.
    async fn start_up(
        config: Arc<Config>,
        host: usize,
        offer_request: Option<&str>,
    ) -> Result<(Self, Channel)> {
        let (stream, channel) = open(&config, host).await?;
        let mut client = Self {
            stream,
            unread: BytesMut::new(),
            backend: Backend { config: config.clone(), host, process_id: 0, cancel_key: 0 },
            transaction: Transaction::None,
            error: None,
            is_lost: false,
        };
        let parameters = [
            ("user", config.get_user()),
            ("database", config.get_dbname()),
            ("options", config.get_options()),
            ("application_name", config.get_application_name().or(Some("crossdock"))),
            ("client_encoding", Some("UTF8")),
            (Offer::PARAMETER, offer_request),
        ];
        let mut startup = BytesMut::new();
        let given = parameters.into_iter().filter_map(|(name, value)| Some((name, value?)));
        frontend::startup_message(given, &mut startup)?;
        client.write(&startup).await?;
        Ok((client, channel))
    }

    async fn connect_to(config: Arc<Config>, host: usize) -> Result<Self> {
        let (mut client, channel) = Self::start_up(config.clone(), host, None).await?;
        client.authenticate(&config, channel).await?;
        loop {
            match client.receive().await? {
                Message::BackendKeyData(key) => {
                    client.backend.process_id = key.process_id();
                    client.backend.cancel_key = key.secret_key();
                }
                Message::ReadyForQuery(_) => return Ok(client),
                _ => {}
            }
        }
    }

    async fn send_secret(&mut self, config: &Config, channel: &Channel) -> Result<()> {
        ensure!(may_send_secret(config, channel), NOT_ENCRYPTED);
        ensure!(config.get_channel_binding() != config::ChannelBinding::Require, NOT_SCRAM);
        let token = sign_in::token().await?;
        let secret = config.get_password().or(token.as_ref().map(String::as_bytes));
        let mut message = BytesMut::new();
        frontend::password_message(secret.unwrap_or_default(), &mut message)?;
        self.write(&message).await
    }

    async fn authenticate(&mut self, config: &Config, channel: Channel) -> Result<()> {
        let offer = match self.receive().await? {
            Message::AuthenticationSasl(offer) => offer,
            Message::AuthenticationCleartextPassword => return self.send_secret(config, &channel).await,
            _ => bail!(NOT_SCRAM),
        };
        let certificate_hash = match channel {
            Channel::Tls { certificate_hash } => certificate_hash,
            Channel::Plain => None,
        };
        let offers_binding = offer.mechanisms().any(|name| Ok(name == SCRAM_SHA_256_PLUS))?;
        let wanted = config.get_channel_binding();
        let (mechanism, binding) = match certificate_hash
            .filter(|_| wanted != config::ChannelBinding::Disable)
        {
            Some(hash) if offers_binding => (SCRAM_SHA_256_PLUS, ChannelBinding::tls_server_end_point(hash)),
            _ if wanted == config::ChannelBinding::Require => bail!("channel binding is not possible here"),
            Some(_) => (SCRAM_SHA_256, ChannelBinding::unrequested()),
            None => (SCRAM_SHA_256, ChannelBinding::unsupported()),
        };
        let mut scram = ScramSha256::new(config.get_password().unwrap_or_default(), binding);
        let mut first = BytesMut::new();
        frontend::sasl_initial_response(mechanism, scram.message(), &mut first)?;
        self.write(&first).await?;

        let Message::AuthenticationSaslContinue(challenge) = self.receive().await? else { bail!(NOT_SCRAM) };
        scram.update(challenge.data())?;
        let mut proof = BytesMut::new();
        frontend::sasl_response(scram.message(), &mut proof)?;
        self.write(&proof).await?;

        let Message::AuthenticationSaslFinal(verdict) = self.receive().await? else { bail!(NOT_SCRAM) };
        Ok(scram.finish(verdict.data())?)
    }
}

/// Uses TLS whenever the server offers it.
pub async fn open(config: &Config, host: usize) -> Result<(Box<dyn Stream>, Channel)> {
    let (name, port) = address(config, host)?;
    let mut socket = tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect((name, port))).await??;
    socket.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE).with_retries(3);
    SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
    // Keep-alives stop while anything that we sent is unacknowledged.
    SockRef::from(&socket).set_tcp_user_timeout(Some(4 * KEEPALIVE))?;
    if config.get_ssl_mode() == SslMode::Disable {
        return Ok((Box::new(socket), Channel::Plain));
    }
    let mut request = BytesMut::new();
    frontend::ssl_request(&mut request);
    socket.write_all(&request).await?;
    if socket.read_u8().await? != b'S' {
        ensure!(config.get_ssl_mode() == SslMode::Prefer, "the server does not offer TLS");
        return Ok((Box::new(socket), Channel::Plain));
    }
    let stream = TLS.connect(name.to_owned().try_into()?, socket).await?;
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let certificate_hash = certificate.and_then(|certificate| binding_hash(certificate));
    Ok((Box::new(stream), Channel::Tls { certificate_hash }))
}

fn address(config: &Config, host: usize) -> Result<(&str, u16)> {
    let Host::Tcp(name) = &config.get_hosts()[host] else { bail!("Crossdock listens only on TCP") };
    let ports = config.get_ports();
    Ok((name, *ports.get(host).or(ports.first()).unwrap_or(&5432)))
}

/// The certificate's hash, by the function that its signature uses (RFC 5929, `tls-server-end-point`).
fn binding_hash(certificate: &[u8]) -> Option<Vec<u8>> {
    let (fields, _) = der_value(certificate)?;
    let (_signed_part, rest) = der_value(fields)?;
    let (signature_algorithm, _) = der_value(rest)?;
    // The object identifiers of RSA and ECDSA signatures, whose last byte names the hash.
    let algorithm = match der_value(signature_algorithm)?.0 {
        b"\x2a\x86\x48\x86\xf7\x0d\x01\x01\x0b" | b"\x2a\x86\x48\xce\x3d\x04\x03\x02" => &SHA256,
        b"\x2a\x86\x48\x86\xf7\x0d\x01\x01\x0c" | b"\x2a\x86\x48\xce\x3d\x04\x03\x03" => &SHA384,
        b"\x2a\x86\x48\x86\xf7\x0d\x01\x01\x0d" | b"\x2a\x86\x48\xce\x3d\x04\x03\x04" => &SHA512,
        _ => return None,
    };
    Some(digest::digest(algorithm, certificate).as_ref().to_vec())
}

/// The contents of the first value in DER, and what follows that value.
fn der_value(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let &[_tag, length, ref rest @ ..] = bytes else { return None };
    if length < 0x80 {
        return rest.split_at_checked(length.into());
    }
    let (digits, rest) = rest.split_at_checked(usize::from(length - 0x80))?;
    rest.split_at_checked(digits.iter().fold(0, |length, &digit| length << 8 | usize::from(digit)))
}

/// The server is checked against the system's authorities, or those in `SSL_CERT_FILE`. A machine with none can
/// still reach a server without TLS.
static TLS: LazyLock<TlsConnector> = LazyLock::new(|| {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let builder = builder.expect("the provider speaks the default versions");
    let trust_nobody = |_| builder.clone().with_root_certificates(RootCertStore::empty());
    let builder = builder.clone().with_platform_verifier().unwrap_or_else(trust_nobody);
    Arc::new(builder.with_no_client_auth()).into()
});
