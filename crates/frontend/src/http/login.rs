//! Who is making an HTTP request.

use axum::extract::FromRequestParts;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use base64::prelude::{BASE64_STANDARD, Engine};
use crossdock_protocol::{ErrorKind, Secret};
use crossdock_session::{Database, User};

use super::HttpError;

pub(crate) struct LoggedIn(pub User);

impl FromRequestParts<Database> for LoggedIn {
    type Rejection = HttpError;

    async fn from_request_parts(request: &mut Parts, database: &Database) -> Result<Self, HttpError> {
        let header = request.headers.get(AUTHORIZATION).and_then(|header| header.to_str().ok());
        let (name, password) = header.and_then(basic_credentials).ok_or_else(|| {
            ErrorKind::Authentication.with("a login is required").with_hint("Use HTTP Basic authentication.")
        })?;
        Ok(Self(database.users().log_in(&name, password).await?))
    }
}

fn basic_credentials(header: &str) -> Option<(String, Secret)> {
    let text = String::from_utf8(BASE64_STANDARD.decode(header.strip_prefix("Basic ")?).ok()?).ok()?;
    text.split_once(':').map(|(name, password)| (name.to_owned(), Secret::new(password)))
}
