//! Signs a person in at their identity provider from a terminal. All connections of the process share that sign-in.

use std::time::Duration;

use anyhow::{Context, Result};
use crossdock_identity::{Offer, Provider, Tokens};
use tokio::sync::Mutex;
use tokio::time::Instant;

/// A token is used for further connections for this long. Providers let theirs last a minute or more.
const REUSE: Duration = Duration::from_secs(20);

static SIGN_IN: Mutex<Option<SignIn>> = Mutex::const_new(None);

struct SignIn {
    provider: Provider,
    tokens: Tokens,
    received: Instant,
    renewal_interval: Duration,
}

/// `None` if nobody has signed in.
pub async fn token() -> Result<Option<String>> {
    let mut sign_in = SIGN_IN.lock().await;
    let Some(SignIn { provider, tokens, received, renewal_interval }) = &mut *sign_in else {
        return Ok(None);
    };
    if let Some(refresh_token) = &tokens.refresh_token
        && received.elapsed() >= REUSE.min(*renewal_interval / 2)
    {
        let refreshed = provider.refresh(refresh_token).await.context("cannot renew your sign-in")?;
        (*tokens, *received) = (refreshed, Instant::now());
    }
    Ok(Some(tokens.id_token.clone()))
}

/// How often the server wants to see a fresh token, if someone has signed in.
pub async fn renewal_interval() -> Option<Duration> {
    SIGN_IN.lock().await.as_ref().map(|sign_in| sign_in.renewal_interval)
}

/// Returns once the person has confirmed in a browser, which may be on another machine.
pub async fn begin(offer: Offer) -> Result<()> {
    let provider = Provider::new(offer.registration)?;
    let code = provider.device_code().await?;
    let url = code.verification_uri_complete.as_ref().unwrap_or(&code.verification_uri);
    eprintln!(
        "To sign in, open {} and confirm the code {}",
        url.escape_debug(),
        code.user_code.escape_debug()
    );
    let tokens = provider.wait_for_confirmation(&code).await?;
    let renewal_interval = Duration::from_secs(offer.renewal_seconds.max(1));
    *SIGN_IN.lock().await = Some(SignIn { provider, tokens, received: Instant::now(), renewal_interval });
    Ok(())
}
