//! The changes that create, alter and drop an account.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crossdock_protocol::{ErrorKind, Result, Secret, UserId};
use crossdock_resources::blocking;

use crate::{Account, Accounts, MAX_NAME_BYTES, Role, Verifier, no_user};

pub const MAX_USERS: usize = 10_000;

/// A change to the accounts. It may run many times.
pub type Edit = Arc<dyn Fn(&mut Accounts) -> Result<()> + Send + Sync>;

pub async fn creation(name: &str, password: Option<&Secret>, role: Role) -> Result<Edit> {
    if name.is_empty() || name.len() > MAX_NAME_BYTES || name.contains(|c: char| c == ':' || c.is_control()) {
        let message = format!("a user's name has 1 to {MAX_NAME_BYTES} bytes, and no colon");
        return Err(ErrorKind::InvalidArgument.with(message));
    }
    if name == "public" || name.parse::<Role>().is_ok() {
        return Err(ErrorKind::InvalidArgument.with(format!("the name \"{name}\" is reserved")));
    }
    let (name, id) = (name.to_owned(), UserId(rand::random_range(1 << 20..1 << 31)));
    let verifier = verifier_of(password).await?;
    Ok(Arc::new(move |accounts| {
        if accounts.contains_key(&name) {
            return Err(ErrorKind::AlreadyExists.with(format!("user \"{name}\" already exists")));
        }
        if accounts.len() >= MAX_USERS {
            return Err(ErrorKind::TooComplex.with(format!("there may be at most {MAX_USERS} users")));
        }
        let account = Account {
            id,
            role,
            member_of: BTreeSet::new(),
            limits: BTreeMap::new(),
            dialect: None,
            sign_outs: Default::default(),
            directory_groups: BTreeSet::new(),
            impersonates: BTreeSet::new(),
            enrolment: None,
            verifier: verifier.clone(),
        };
        accounts.insert(name.clone(), account);
        Ok(())
    }))
}

pub fn alteration(name: String, verifier: Option<String>, role: Option<Role>) -> Edit {
    Arc::new(move |accounts| {
        let account = accounts.get_mut(&name).ok_or_else(|| no_user(&name))?;
        if verifier.is_some() && account.enrolment.is_some() {
            return Err(
                ErrorKind::Forbidden.with(format!("the password of \"{name}\" is kept by a directory"))
            );
        }
        account.role = role.unwrap_or(account.role);
        account.verifier = verifier.clone().or(account.verifier.take());
        Ok(())
    })
}

pub fn removal(name: String, if_exists: bool) -> Edit {
    Arc::new(move |accounts| match accounts.remove(&name) {
        None if !if_exists => Err(no_user(&name)),
        _ => Ok(()),
    })
}

pub async fn verifier_of(password: Option<&Secret>) -> Result<Option<String>> {
    let Some(password) = password.cloned() else { return Ok(None) };
    blocking(move || Ok(Some(Verifier::new(password.reveal())?.to_string()))).await
}
