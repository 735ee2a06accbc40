//! Who may log in, and what each may do. Users are kept with the catalog, so they outlast the
//! coordinator and a replaced coordinator cannot change them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::IpAddr;
use std::str::FromStr;
use std::sync::Arc;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::hmac;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use chrono::Utc;
use crossdock_catalog::Catalog;
use crossdock_protocol::{Error, ErrorKind, Result, Secret, UserId};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::audit::Audit;
use crate::groups::{Gates, Limit, Standing, standings_of};
use crate::throttle::Throttle;
use crate::{Verifier, blocking};

const CATALOG_KEY: &str = "users";
const FIRST_USER: &str = "admin";
const MAX_USERS: usize = 10_000;
const MAX_NAME_BYTES: usize = 63;
const TOKEN_SECONDS: i64 = 24 * 3600;

/// Each role includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Has only what is granted.
    None,
    /// At first, queries every table. Sees and cancels only their own queries.
    Read,
    /// At first, creates, changes and drops any table.
    Write,
    /// Manages users. Sees and cancels everyone's queries.
    Administer,
}

impl Role {
    pub fn name(self) -> &'static str {
        match self {
            Self::None => "none",
            Self::Read => "read",
            Self::Write => "write",
            Self::Administer => "administer",
        }
    }
}

impl FromStr for Role {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        [Self::None, Self::Read, Self::Write, Self::Administer]
            .into_iter()
            .find(|role| role.name() == text)
            .ok_or_else(|| {
                let error = ErrorKind::UndefinedObject.with(format!("role \"{text}\" does not exist"));
                error.with_hint("The roles are none, read, write and administer.")
            })
    }
}

/// Someone who has logged in.
#[derive(Clone, Debug)]
pub struct User {
    pub name: Arc<str>,
    pub role: Role,
    pub id: UserId,
    /// Where they logged in from.
    pub address: Option<IpAddr>,
    /// That of the password which they logged in with.
    pub(crate) verifier: Option<Secret>,
}

impl User {
    pub fn at(self, address: Option<IpAddr>) -> Self {
        Self { address, ..self }
    }

    pub fn require(&self, role: Role) -> Result<()> {
        if self.role < role {
            let message = format!("permission denied: {} does not have the {} role", self.name, role.name());
            return Err(ErrorKind::Forbidden.with(message));
        }
        Ok(())
    }
}

/// Credentials for the tables' files, and for nothing else.
pub struct S3Key {
    pub id: String,
    pub secret: Secret,
    pub user: User,
}

/// What a signature is good for.
#[derive(Debug)]
enum Purpose {
    Token,
    S3,
}

fn new_claim(user: &User) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(format!("{}:{}", Utc::now().timestamp() + TOKEN_SECONDS, user.name))
}

fn expired() -> Error {
    ErrorKind::Authentication.with("this login has expired")
}

/// Says the same whether or not the user exists.
fn wrong_password(name: &str) -> Error {
    ErrorKind::Authentication.with(format!("password authentication failed for user \"{name}\""))
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Directory {
    /// Random, so that a stranger cannot tell a decoy's salt from a real one.
    decoy_seed: String,
    pub accounts: BTreeMap<String, Account>,
    /// Worked out from the accounts.
    #[serde(skip)]
    pub standings: HashMap<UserId, Standing>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Account {
    pub id: UserId,
    pub role: Role,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub member_of: BTreeSet<UserId>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub limits: BTreeMap<Limit, u32>,
    /// A user without one cannot log in.
    verifier: Option<String>,
}

/// A cheap handle; clones share everything.
#[derive(Clone)]
pub struct Users {
    catalog: Catalog,
    /// The catalog's value, already parsed.
    pub(crate) directory: Arc<RwLock<Directory>>,
    pub(crate) gates: Arc<Gates>,
    audit: Audit,
    token_key: Arc<hmac::Key>,
    throttle: Arc<Throttle>,
}

impl Users {
    pub(crate) async fn open(
        catalog: Catalog,
        audit: Audit,
        admin_password: Option<&Secret>,
        token_secret: Option<&Secret>,
    ) -> Result<Self> {
        let directory = Directory::parse(catalog.value(CATALOG_KEY).as_deref())?;
        let is_new = directory.accounts.is_empty();
        let seed = token_secret
            .map_or_else(|| rand::random::<u128>().to_string(), |secret| secret.reveal().to_owned());
        let token_key =
            Arc::new(hmac::Key::new(hmac::HMAC_SHA256, format!("crossdock tokens:{seed}").as_bytes()));
        let users = Self {
            catalog,
            directory: Arc::new(RwLock::new(directory)),
            gates: Arc::default(),
            audit,
            token_key,
            throttle: Arc::new(Throttle::new()),
        };
        if is_new {
            let password = admin_password.ok_or_else(|| {
                let error =
                    ErrorKind::Configuration.with("a new cluster needs a password for the user admin");
                error.with_hint("Set CROSSDOCK_PASSWORD.")
            })?;
            users.create(FIRST_USER, Some(password), Role::Administer).await?;
        }
        Ok(users)
    }

    /// What a login as `name` must prove, and who it then is. An unknown name gets a decoy.
    pub fn challenge(&self, name: &str) -> (Option<User>, Verifier) {
        let directory = self.directory.read();
        let account = directory.accounts.get(name);
        match account.and_then(|account| Some((account, account.verifier.as_ref()?.parse().ok()?))) {
            Some((account, verifier)) => (Some(account.user(name)), verifier),
            None => (None, Verifier::decoy(format!("{}{name}", directory.decoy_seed).as_bytes())),
        }
    }

    /// For protocols that send the password itself.
    pub async fn log_in(&self, name: &str, password: Secret, address: IpAddr) -> Result<User> {
        let (user, verifier) = self.challenge(name);
        let accepted = blocking(move || Ok(verifier.accepts(password.reveal()))).await?;
        self.conclude_login(name, user.filter(|_| accepted), address).await
    }

    /// Every check of a password ends here. `proved` is the user of [`Self::challenge`] if the password was right.
    pub async fn conclude_login(&self, name: &str, proved: Option<User>, address: IpAddr) -> Result<User> {
        // A guesser who hangs up is recorded too.
        let outcome = proved.clone().ok_or_else(|| wrong_password(name));
        let user = self.audit.begin_as("login", name, Some(address)).note(outcome);
        self.throttle.wait_for_verdict(name, address, proved.is_some()).await;
        Ok(User { address: Some(address), ..user? })
    }

    /// Stands in for a password for a day, or until the password changes.
    pub fn issue_token(&self, user: &User) -> String {
        let claim = new_claim(user);
        format!("{claim}.{}", self.sign(Purpose::Token, &claim, user))
    }

    pub fn redeem_token(&self, token: &str, address: IpAddr) -> Result<User> {
        let (claim, signature) = token.split_once('.').ok_or_else(expired)?;
        let user = self.claimant(claim).ok_or_else(expired)?;
        let expected = self.sign(Purpose::Token, claim, &user);
        verify_slices_are_equal(expected.as_bytes(), signature.as_bytes()).map_err(|_| expired())?;
        Ok(User { address: Some(address), ..user })
    }

    /// Lasts as long as a token. Its id appears in URLs and logs, so it proves nothing without the secret.
    pub fn issue_s3_key(&self, user: &User) -> S3Key {
        self.s3_key_of(new_claim(user), user.clone())
    }

    /// The key that a request must be signed with if it gives this id.
    pub fn s3_key(&self, id: &str) -> Result<S3Key> {
        // An id that nobody was given has a secret that nobody knows.
        Ok(self.s3_key_of(id.to_owned(), self.claimant(id).ok_or_else(expired)?))
    }

    fn s3_key_of(&self, id: String, user: User) -> S3Key {
        S3Key { secret: Secret::new(&self.sign(Purpose::S3, &id, &user)), id, user }
    }

    fn sign(&self, purpose: Purpose, claim: &str, user: &User) -> String {
        let verifier = user.verifier.as_ref().map_or("", Secret::reveal);
        let message = format!("{purpose:?}:{claim}:{}:{verifier}", user.id.0);
        BASE64_URL_SAFE_NO_PAD.encode(hmac::sign(&self.token_key, message.as_bytes()))
    }

    /// Whom an unexpired claim names. Nothing is proved yet.
    fn claimant(&self, claim: &str) -> Option<User> {
        let claim = String::from_utf8(BASE64_URL_SAFE_NO_PAD.decode(claim).ok()?).ok()?;
        let (expiry, name) = claim.split_once(':')?;
        self.challenge(name)
            .0
            .filter(|_| expiry.parse().is_ok_and(|expiry: i64| Utc::now().timestamp() < expiry))
    }

    /// The same user with the role that they have now. Fails if they have been dropped, or have another password.
    pub fn refresh(&self, user: &User) -> Result<User> {
        let Some(current) = self.find(&user.name).filter(|current| current.id == user.id) else {
            return Err(ErrorKind::Authentication.with(format!("user \"{}\" has been dropped", user.name)));
        };
        if current.verifier.as_ref().map(Secret::reveal) != user.verifier.as_ref().map(Secret::reveal) {
            let error =
                ErrorKind::Authentication.with(format!("the password of \"{}\" has been changed", user.name));
            return Err(error.with_hint("Connect again with the new one."));
        }
        Ok(User { address: user.address, ..current })
    }

    pub(crate) fn find(&self, name: &str) -> Option<User> {
        self.directory.read().accounts.get(name).map(|account| account.user(name))
    }

    /// Everyone, for those who administer. Others see only themselves.
    pub(crate) fn visible_to(&self, user: &User) -> Vec<User> {
        if user.role < Role::Administer {
            return vec![user.clone()];
        }
        self.directory.read().accounts.iter().map(|(name, account)| account.user(name)).collect()
    }

    pub(crate) async fn create(&self, name: &str, password: Option<&Secret>, role: Role) -> Result<()> {
        if name.is_empty()
            || name.len() > MAX_NAME_BYTES
            || name.contains(|c: char| c == ':' || c.is_control())
        {
            let message = format!("a user's name has 1 to {MAX_NAME_BYTES} bytes, and no colon");
            return Err(ErrorKind::InvalidArgument.with(message));
        }
        if name == "public" || name.parse::<Role>().is_ok() {
            return Err(ErrorKind::InvalidArgument.with(format!("the name \"{name}\" is reserved")));
        }
        let (id, verifier) = (UserId(rand::random_range(1 << 20..1 << 31)), verifier_of(password).await?);
        self.change(|accounts| {
            if accounts.len() >= MAX_USERS {
                return Err(ErrorKind::TooComplex.with(format!("there may be at most {MAX_USERS} users")));
            }
            let account = Account {
                id,
                role,
                member_of: BTreeSet::new(),
                limits: BTreeMap::new(),
                verifier: verifier.clone(),
            };
            match accounts.insert(name.to_owned(), account) {
                Some(_) => Err(ErrorKind::AlreadyExists.with(format!("user \"{name}\" already exists"))),
                None => Ok(()),
            }
        })
        .await
    }

    pub(crate) async fn alter(
        &self,
        name: &str,
        password: Option<&Secret>,
        role: Option<Role>,
    ) -> Result<()> {
        let verifier = verifier_of(password).await?;
        self.change(|accounts| {
            let account = accounts.get_mut(name).ok_or_else(|| no_user(name))?;
            account.role = role.unwrap_or(account.role);
            account.verifier = verifier.clone().or(account.verifier.take());
            Ok(())
        })
        .await
    }

    pub(crate) async fn remove(&self, name: &str, if_exists: bool) -> Result<()> {
        self.change(|accounts| match accounts.remove(name) {
            None if !if_exists => Err(no_user(name)),
            _ => Ok(()),
        })
        .await
    }

    pub(crate) async fn change(
        &self,
        edit: impl Fn(&mut BTreeMap<String, Account>) -> Result<()> + Send + Sync,
    ) -> Result<()> {
        let outcome = self.catalog.update_value(CATALOG_KEY, |text| {
            let mut directory = Directory::parse(text)?;
            edit(&mut directory.accounts)?;
            let administers =
                |account: &Account| account.role == Role::Administer && account.verifier.is_some();
            if !directory.accounts.values().any(administers) {
                return Err(ErrorKind::Forbidden.with("someone must be left who can administer"));
            }
            serde_json::to_string(&directory).map_err(|error| ErrorKind::Internal.with(error.to_string()))
        });
        let outcome = outcome.await;
        // Read under the lock, so that of two changes at once the later one stands.
        let mut directory = self.directory.write();
        *directory = Directory::parse(self.catalog.value(CATALOG_KEY).as_deref())?;
        outcome
    }
}

impl Directory {
    fn parse(text: Option<&str>) -> Result<Self> {
        let Some(text) = text else {
            return Ok(Self { decoy_seed: format!("{:x}", rand::random::<u128>()), ..Self::default() });
        };
        let stored: Self = serde_json::from_str(text)
            .map_err(|_| ErrorKind::Corrupt.with("the list of users is damaged"))?;
        Ok(Self { standings: standings_of(&stored.accounts), ..stored })
    }
}

impl Account {
    fn user(&self, name: &str) -> User {
        User {
            name: name.into(),
            role: self.role,
            id: self.id,
            address: None,
            verifier: self.verifier.as_deref().map(Secret::new),
        }
    }
}

async fn verifier_of(password: Option<&Secret>) -> Result<Option<String>> {
    let Some(password) = password.cloned() else { return Ok(None) };
    blocking(move || Ok(Some(Verifier::new(password.reveal())?.to_string()))).await
}

pub(crate) fn no_user(name: &str) -> Error {
    ErrorKind::UndefinedObject.with(format!("user \"{name}\" does not exist"))
}
