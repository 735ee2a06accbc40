//! Who is making an HTTP request, or a Flight one. There are no cookies: a request proves itself
//! in its `Authorization` header, which another site's page has no way to fill in.

use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use crossdock_protocol::{ErrorKind, Result, Secret};
use crossdock_session::{Database, User};
use serde_json::{Value, json};

use super::HttpError;

pub(crate) struct LoggedIn(pub User);

impl FromRequestParts<Database> for LoggedIn {
    type Rejection = HttpError;

    async fn from_request_parts(request: &mut Parts, database: &Database) -> Result<Self, HttpError> {
        // A second lock, for a browser that has been taught the password, as by a proxy's prompt.
        if request.headers.get("sec-fetch-site").is_some_and(|site| site != "same-origin" && site != "none") {
            return Err(ErrorKind::Forbidden.with("requests from other sites are refused").into());
        }
        Ok(Self(authenticate(&request.headers, database).await?))
    }
}

/// Takes a name and password, or a token that was issued for them.
pub(crate) async fn authenticate(headers: &HeaderMap, database: &Database) -> Result<User> {
    let header = headers.get(AUTHORIZATION).and_then(|header| header.to_str().ok()).unwrap_or_default();
    if let Some(token) = header.strip_prefix("Bearer ") {
        return database.users().redeem_token(token);
    }
    let (name, password) = basic_credentials(header).ok_or_else(|| {
        ErrorKind::Authentication.with("a login is required").with_hint("Use HTTP Basic authentication.")
    })?;
    let user = database.users().log_in(&name, password).await;
    user.inspect_err(|error| tracing::warn!(error = ?error.message, "refused a login"))
}

pub(super) async fn issue_token(State(database): State<Database>, LoggedIn(user): LoggedIn) -> Json<Value> {
    Json(json!({"token": database.users().issue_token(&user), "user": user.name, "role": user.role}))
}

fn basic_credentials(header: &str) -> Option<(String, Secret)> {
    // Some Flight clients leave the padding off.
    let encoded = header.strip_prefix("Basic ")?.trim_end_matches('=');
    let text = String::from_utf8(BASE64_STANDARD_NO_PAD.decode(encoded).ok()?).ok()?;
    text.split_once(':').map(|(name, password)| (name.to_owned(), Secret::new(password)))
}
