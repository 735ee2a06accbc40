//! The console's sign-in at an OpenID Connect provider, by a code with PKCE.
//!
//! The console may call only us, so we make its requests to the provider. We keep nothing: the tab holds the state, the
//! verifier and the tokens, and logs in with the ID token as any client would.

use aws_lc_rs::digest::{SHA256, digest};
use axum::extract::{DefaultBodyLimit, FromRequest, Request, State};
use axum::routing::get;
use axum::{Extension, Json, Router};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_session::Database;
use serde::Deserialize;
use serde_json::{Value, json};

use super::error::HttpError;
use super::login::{Peer, refuse_other_sites};
use crate::sockets::too_late_to_log_in;

/// It comes from a stranger.
const MAX_REQUEST_BYTES: usize = 8 << 10;

#[derive(Deserialize)]
#[serde(tag = "step", rename_all = "snake_case")]
enum Step {
    Begin { redirect_uri: String },
    Redeem { redirect_uri: String, code: String, verifier: String },
    Refresh { refresh_token: String },
}

pub(super) fn routes() -> Router<Database> {
    let route = get(describe).post(take_step).layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES));
    Router::new().route("/api/provider", route)
}

async fn describe(State(database): State<Database>) -> Json<Value> {
    Json(json!({"offer": database.sign_on().offer()}))
}

async fn take_step(
    State(database): State<Database>,
    Extension(Peer(peer)): Extension<Peer>,
    request: Request,
) -> Result<Json<Value>, HttpError> {
    refuse_other_sites(request.headers())?;
    database.check_way_of_password(peer)?;
    let provider = database.sign_on().provider()?;
    let Json(step) = tokio::select! {
        step = Json::from_request(request, &()) => step.map_err(|_| ErrorKind::Protocol.with("that is no step of a sign-in"))?,
        error = too_late_to_log_in() => return Err(error.into()),
    };
    Ok(Json(match step {
        Step::Begin { redirect_uri } => {
            let [state, verifier] =
                [(); 2].map(|()| BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; 32]>()));
            let challenge = BASE64_URL_SAFE_NO_PAD.encode(digest(&SHA256, verifier.as_bytes()));
            let url = provider.sign_in_url(&redirect_uri, &state, &challenge).await?;
            json!({"url": url.as_str(), "state": state, "verifier": verifier})
        }
        Step::Redeem { redirect_uri, code, verifier } => {
            json!(provider.redeem_code(&code, &verifier, &redirect_uri).await?)
        }
        Step::Refresh { refresh_token } => json!(provider.refresh(&refresh_token).await?),
    }))
}
