//! The start of a connection: encryption, then either a cancel request or a SCRAM login.

use std::collections::BTreeMap;
use std::net::IpAddr;

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_session::{DATABASE_NAME, Session, User};
use pgwire::api::auth::sasl::scram::{ScramSecret, ScramServerAuth};
use pgwire::messages::startup::{Authentication, NegotiateProtocolVersion, PasswordMessageFamily, Startup};
use pgwire::messages::{PgWireFrontendMessage as Request, SslNegotiationMetaMessage as Encryption};
use tokio::net::TcpStream;

use super::Server;
use super::cancel::CancelKey;
use super::wire::{Wire, malformed};

/// Begins a startup parameter that asks for an extension of the protocol. We know none.
const EXTENSION_PREFIX: &str = "_pq_.";

pub enum Greeting {
    Session(Wire, Box<Session>),
    Cancel(CancelKey, Wire),
}

pub async fn greet(server: &Server, socket: TcpStream) -> Result<Greeting> {
    let peer = socket.peer_addr()?.ip();
    let (mut wire, encrypted) = negotiate_encryption(server, socket).await?;
    let session = match wire.input.next().await {
        Ok(Request::CancelRequest(request)) => {
            let key = CancelKey { process: request.pid, secret: request.secret_key.as_i32().unwrap_or(0) };
            return Ok(Greeting::Cancel(key, wire));
        }
        Ok(Request::Startup(_)) if server.tls.is_some() && !encrypted => Err(ErrorKind::Authentication
            .with("this server requires TLS")
            .with_hint("Set sslmode=verify-full.")),
        Ok(Request::Startup(startup)) => start_session(server, &mut wire, peer, startup).await,
        Ok(_) => Err(ErrorKind::Protocol.with("expected a startup message")),
        Err(error) => Err(error),
    };
    match session {
        Ok(session) => Ok(Greeting::Session(wire, Box::new(session))),
        Err(error) => wire.output.refuse(error).await,
    }
}

/// Also returns whether the connection is now encrypted.
async fn negotiate_encryption(server: &Server, socket: TcpStream) -> Result<(Wire, bool)> {
    let mut wire = Wire::new(Box::new(socket));
    let mut encrypted = false;
    loop {
        match (wire.input.next().await?, &server.tls) {
            (Request::SslNegotiation(Encryption::None), _) => break,
            (Request::SslNegotiation(Encryption::PostgresSsl(_)), Some(tls)) if !encrypted => {
                wire.output.send_encoded(Bytes::from_static(b"S"));
                wire.output.flush().await?;
                wire = Wire::new(tls.encrypt(wire.into_socket()?, b"postgresql").await?);
                encrypted = true;
            }
            _ => {
                wire.output.send_encoded(Bytes::from_static(b"N"));
                wire.output.flush().await?;
            }
        }
    }
    wire.input.context.awaiting_frontend_ssl = false;
    Ok((wire, encrypted))
}

async fn start_session(server: &Server, wire: &mut Wire, peer: IpAddr, startup: Startup) -> Result<Session> {
    const VERSION_3_0: i32 = 3 << 16;
    wire.input.context.awaiting_frontend_startup = false;
    let parameters = startup.parameters;
    let extensions: Vec<String> =
        parameters.keys().filter(|name| name.starts_with(EXTENSION_PREFIX)).cloned().collect();
    if startup.protocol_number_minor > 0 || !extensions.is_empty() {
        wire.output.send(NegotiateProtocolVersion::new(VERSION_3_0, extensions))?;
    }

    let name = parameters.get("user").ok_or_else(|| ErrorKind::Protocol.with("no user name was given"))?;
    let user = authenticate(server, wire, name, peer).await?;
    if let Some(database) = parameters.get("database").filter(|database| *database != DATABASE_NAME) {
        let error = ErrorKind::UndefinedDatabase.with(format!("database \"{database}\" does not exist"));
        return Err(error.with_hint(format!("The database is called {DATABASE_NAME}.")));
    }
    wire.input.context.authentication_in_progress = false;

    let mut session = server.database.session(user);
    for (name, value) in settings(&parameters) {
        session.set_at_login(name, value)?;
    }
    Ok(session)
}

/// The startup parameters that are settings, with `options` spread into its own.
fn settings(parameters: &BTreeMap<String, String>) -> impl Iterator<Item = (&str, &str)> {
    let all = parameters.iter().flat_map(|(name, value)| match name.as_str() {
        "options" => options(value).collect(),
        name => vec![(name, value.as_str())],
    });
    all.filter(|(name, _)| !matches!(*name, "user" | "database") && !name.starts_with(EXTENSION_PREFIX))
}

/// The settings in `-c name=value --name=value`.
fn options(text: &str) -> impl Iterator<Item = (&str, &str)> {
    let words = text.split_ascii_whitespace();
    words.filter_map(|word| word.trim_start_matches("-c").trim_start_matches("--").split_once('='))
}

async fn authenticate(server: &Server, wire: &mut Wire, name: &str, peer: IpAddr) -> Result<User> {
    let mut scram = ScramServerAuth::new();
    let mut mechanisms = vec!["SCRAM-SHA-256".to_owned()];
    if server.tls.as_ref().is_some_and(|tls| scram.configure_certificate(tls.certificate_pem()).is_ok()) {
        mechanisms.insert(0, "SCRAM-SHA-256-PLUS".to_owned());
    }
    server.database.coordinator().confirm_epoch_for_login().await?;
    let (user, verifier) = server.database.users().challenge(name);
    let secret = ScramSecret::Verifier {
        salt: verifier.salt,
        iterations: verifier.iterations.get() as usize,
        stored_key: verifier.stored_key,
        server_key: verifier.server_key,
    };

    let first = ask(wire, Authentication::SASL(mechanisms)).await?;
    let first = first.into_sasl_initial_response().map_err(malformed)?.data.unwrap_or_default();
    let (challenge, scram) = scram.on_client_first_message_with_secret(&first, secret).map_err(malformed)?;
    let proof = ask(wire, Authentication::SASLContinue(challenge.into())).await?;
    let proof = proof.into_sasl_response().map_err(malformed)?.data;
    let signature = scram.on_client_final_message(&proof).ok();
    let user =
        server.database.users().conclude_login(name, user.filter(|_| signature.is_some()), peer).await?;
    wire.output.send(Authentication::SASLFinal(signature.unwrap_or_default().into()))?;
    wire.output.send(Authentication::Ok)?;
    Ok(user)
}

async fn ask(wire: &mut Wire, question: Authentication) -> Result<PasswordMessageFamily> {
    wire.output.send(question)?;
    wire.output.flush().await?;
    match wire.input.next().await? {
        Request::PasswordMessageFamily(answer) => Ok(answer),
        _ => Err(ErrorKind::Protocol.with("expected a SCRAM message")),
    }
}
