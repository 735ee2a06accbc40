//! Iceberg's REST catalog protocol, under `/iceberg`, so that other engines can share the tables.
//!
//! A namespace is a schema. With our own stores, a table comes with credentials for [`objects`];
//! with another S3 service, clients go there directly with credentials of their own.

mod objects;

use axum::extract::{DefaultBodyLimit, FromRequest, Path, Query, Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::from_fn;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Form, Json, Router};
use crossdock_catalog::{
    Catalog, ForeignCommit, ForeignCreation, ForeignTable, Kind, Object, Privilege, Transaction,
};
use crossdock_plan::TableRef;
use crossdock_protocol::{Error, ErrorKind, Secret};
use crossdock_session::{Database, User, keep_column_histories};
use serde::Deserialize;
use serde_json::{Value, json};

use super::login::{Peer, authenticate, charge_for_body, refuse_other_sites};
use super::{HttpError, LoggedIn};
use crate::sockets::too_late_to_log_in;

/// A token lasts longer, but not beyond a restart, so clients are told to come back sooner.
const TOKEN_SECONDS: i64 = 3600;
/// This body holds the login, so it is the only one that a stranger can make us read.
const TOKEN_REQUEST_BYTES: usize = 8 << 10;

type Answer<T = Json<Value>> = Result<T, Refusal>;

/// `http` or `https`, as this port is served.
#[derive(Clone, Copy)]
struct Scheme(&'static str);

pub(super) fn routes(database: &Database, has_tls: bool) -> Router<Database> {
    let catalog = Router::new()
        .route("/config", get(async |_: LoggedIn| Json(json!({"defaults": {}, "overrides": {}}))))
        .route("/oauth/tokens", post(issue_token).layer(DefaultBodyLimit::max(TOKEN_REQUEST_BYTES)))
        .route("/namespaces", get(list_namespaces).post(create_namespace))
        .route("/namespaces/{schema}", get(load_namespace).delete(drop_namespace))
        .route("/namespaces/{schema}/tables", get(list_tables).post(create_table))
        .route("/namespaces/{schema}/tables/{name}", get(load_table).post(commit_table).delete(drop_table))
        .route("/namespaces/{schema}/tables/{name}/metrics", post(async |_: LoggedIn| StatusCode::NO_CONTENT))
        .route("/namespaces/{schema}/views", get(list_views))
        .route("/namespaces/{schema}/views/{name}", get(load_view))
        .route("/namespaces/{schema}/register", post(register_table))
        .route("/transactions/commit", post(commit_transaction))
        .route("/tables/rename", post(rename_table))
        .layer(from_fn(charge_for_body))
        .layer(Extension(Scheme(if has_tls { "https" } else { "http" })));
    Router::new().nest("/iceberg/v1", catalog).merge(objects::routes(database))
}

#[derive(Deserialize)]
struct Listing {
    parent: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Removal {
    /// PyIceberg spells it `True`.
    #[serde(default)]
    purge_requested: String,
}

#[derive(Deserialize)]
struct Namespace {
    namespace: [String; 1],
}

#[derive(Deserialize)]
struct Identifier {
    namespace: [String; 1],
    name: String,
}

#[derive(Deserialize)]
struct Rename {
    source: Identifier,
    destination: Identifier,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Registration {
    name: String,
    metadata_location: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct TransactionRequest {
    table_changes: Vec<TableChange>,
}

#[derive(Deserialize)]
struct TableChange {
    identifier: Identifier,
    #[serde(flatten)]
    commit: ForeignCommit,
}

#[derive(Deserialize)]
struct TokenRequest {
    client_id: Option<String>,
    client_secret: Option<String>,
}

/// OAuth2's client credentials flow, with a user's name and password. Those may also come in the usual header.
async fn issue_token(
    State(database): State<Database>,
    Extension(Peer(peer)): Extension<Peer>,
    request: Request,
) -> Response {
    let headers = request.headers().clone();
    if let Err(refusal) = refuse_other_sites(&headers) {
        return HttpError(refusal).into_response();
    }
    let form = tokio::select! {
        form = Form::<TokenRequest>::from_request(request, &()) => form,
        error = too_late_to_log_in() => return HttpError(error).into_response(),
    };
    let form = match form {
        Ok(Form(form)) => form,
        Err(rejection) => return rejection.into_response(),
    };
    let user = match form.client_id.zip(form.client_secret) {
        Some((name, password)) => database.log_in(&name, Secret::new(&password), peer).await,
        None => authenticate(&headers, peer, &database).await,
    };
    match user {
        Ok(user) => {
            let token = database.users().issue_token(&user);
            let seconds = user.token_seconds().min(TOKEN_SECONDS);
            let kind = "urn:ietf:params:oauth:token-type:access_token";
            Json(json!({"access_token": token, "token_type": "bearer", "issued_token_type": kind, "expires_in": seconds})).into_response()
        }
        Err(error) => {
            tracing::warn!(%peer, error = ?error.message, "refused a login");
            (
                StatusCode::UNAUTHORIZED,
                Json(json!({"error": "invalid_client", "error_description": error.message})),
            )
                .into_response()
        }
    }
}

async fn list_namespaces(
    State(database): State<Database>,
    _: LoggedIn,
    Query(listing): Query<Listing>,
) -> Answer {
    let schemas = catalog(&database).schemas().into_iter().filter(|_| listing.parent.is_none());
    Ok(Json(json!({"namespaces": schemas.map(|schema| [schema]).collect::<Vec<_>>()})))
}

async fn create_namespace(
    State(database): State<Database>,
    LoggedIn(user): LoggedIn,
    Json(request): Json<Namespace>,
) -> Answer {
    change(&database, &user, "create schema", async |transaction| {
        database.audit().admit_change().await?;
        transaction.create_schema(&request.namespace[0])
    })
    .await?;
    Ok(Json(json!({"namespace": request.namespace, "properties": {}})))
}

async fn load_namespace(State(database): State<Database>, _: LoggedIn, Path(schema): Path<String>) -> Answer {
    require_schema(&database, &schema)?;
    // Without a location, Trino does not stage a new table, and then finds its folder in use.
    Ok(Json(
        json!({"namespace": [schema], "properties": {"location": catalog(&database).location_of_schemas()}}),
    ))
}

async fn drop_namespace(
    State(database): State<Database>,
    LoggedIn(user): LoggedIn,
    Path(schema): Path<String>,
) -> Answer<StatusCode> {
    change(&database, &user, "drop schema", async |transaction| transaction.drop_schema(&schema, false))
        .await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn list_tables(
    State(database): State<Database>,
    LoggedIn(user): LoggedIn,
    Path(schema): Path<String>,
) -> Answer {
    require_schema(&database, &schema)?;
    let tables = database.transaction(&user).tables().into_iter().filter(|table| table.schema == schema);
    let identifiers: Vec<_> =
        tables.map(|table| json!({"namespace": [table.schema], "name": table.name})).collect();
    Ok(Json(json!({ "identifiers": identifiers })))
}

/// Our views are not Iceberg's. Trino asks all the same whenever it lists columns.
async fn list_views(State(database): State<Database>, _: LoggedIn, Path(schema): Path<String>) -> Answer {
    require_schema(&database, &schema)?;
    Ok(Json(json!({"identifiers": []})))
}

async fn load_view(_: LoggedIn) -> (StatusCode, Json<Value>) {
    let error =
        json!({"message": "this catalog has no Iceberg views", "type": "NoSuchViewException", "code": 404});
    (StatusCode::NOT_FOUND, Json(json!({ "error": error })))
}

async fn create_table(
    State(database): State<Database>,
    LoggedIn(user): LoggedIn,
    Extension(scheme): Extension<Scheme>,
    Path(schema): Path<String>,
    headers: HeaderMap,
    Json(creation): Json<ForeignCreation>,
) -> Answer {
    let name = TableRef::current(&schema, &creation.name);
    let create = async |catalog: &Catalog| catalog.create_foreign(&schema, creation).await;
    let table = write(&database, &user, "create table", &name, create).await?;
    Ok(with_credentials(table, &database, &user, scheme, &headers))
}

async fn load_table(
    State(database): State<Database>,
    LoggedIn(user): LoggedIn,
    Extension(scheme): Extension<Scheme>,
    Path((schema, name)): Path<(String, String)>,
    headers: HeaderMap,
) -> Answer {
    let (name, rights) = (TableRef::current(schema, name), database.transaction(&user));
    let mut entry = database.audit().begin("open table", &user).of_object(Object::relation(&name));
    let table = entry.note(catalog(&database).load_foreign(&name).await)?;
    entry.note(rights.require(Privilege::Select, &Object::relation(&name)))?;
    Ok(with_credentials(table, &database, &user, scheme, &headers))
}

async fn commit_table(
    State(database): State<Database>,
    LoggedIn(user): LoggedIn,
    Path((schema, name)): Path<(String, String)>,
    Json(commit): Json<ForeignCommit>,
) -> Answer<Json<ForeignTable>> {
    let name = TableRef::current(schema, name);
    let commit = async |catalog: &Catalog| catalog.commit_foreign(&name, commit).await;
    Ok(Json(write(&database, &user, "commit", &name, commit).await?))
}

async fn commit_transaction(
    State(database): State<Database>,
    LoggedIn(user): LoggedIn,
    Json(request): Json<TransactionRequest>,
) -> Answer<StatusCode> {
    let commits = request.table_changes.into_iter().map(|TableChange { identifier, commit }| {
        let Identifier { namespace: [schema], name } = identifier;
        (TableRef::current(schema, name), commit)
    });
    let commits: Vec<_> = commits.collect();
    let begin =
        |(name, _): &(TableRef, _)| database.audit().begin("commit", &user).of_object(Object::relation(name));
    let entries: Vec<_> = commits.iter().map(begin).collect();
    let rights = database.transaction(&user);
    let commit = async {
        rights.require_trust_with_files()?;
        database.audit().admit_change().await?;
        rights.outside().commit_foreign_together(commits).await.map(drop)
    };
    let outcome = commit.await;
    entries.into_iter().fold(outcome, |outcome, mut entry| entry.note(outcome))?;
    Ok(StatusCode::NO_CONTENT)
}

async fn register_table(
    State(database): State<Database>,
    LoggedIn(user): LoggedIn,
    Path(schema): Path<String>,
    Json(request): Json<Registration>,
) -> Answer<Json<ForeignTable>> {
    let name = TableRef::current(schema, request.name);
    let mut charge = database.allowance(&user).nothing();
    let register = async |catalog: &Catalog| {
        catalog.register_foreign(&name, &request.metadata_location, |bytes| charge.resize(bytes)).await
    };
    Ok(Json(write(&database, &user, "register table", &name, register).await?))
}

async fn drop_table(
    State(database): State<Database>,
    LoggedIn(user): LoggedIn,
    Path((schema, name)): Path<(String, String)>,
    Query(removal): Query<Removal>,
) -> Answer<StatusCode> {
    let name = TableRef::current(schema, name);
    change(&database, &user, "drop table", async |transaction| {
        if !removal.purge_requested.eq_ignore_ascii_case("true") {
            transaction.keep_dropped_files()?;
        }
        let names = [name];
        keep_column_histories(transaction, &names).await?;
        transaction.drop(Kind::Table, &names, false)
    })
    .await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn rename_table(
    State(database): State<Database>,
    LoggedIn(user): LoggedIn,
    Json(rename): Json<Rename>,
) -> Answer<StatusCode> {
    let [from, to] = [rename.source, rename.destination]
        .map(|Identifier { namespace: [schema], name }| TableRef::current(schema, name));
    let rename = async |transaction: &mut Transaction| match transaction.view(&from) {
        Some(_) => Err(ErrorKind::WrongObjectType.with(format!("{from} is a view, not a table"))),
        None => {
            database.audit().admit_change().await?;
            keep_column_histories(transaction, std::slice::from_ref(&from)).await?;
            transaction.rename(&from, &to)
        }
    };
    change(&database, &user, "rename table", rename).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// A change that the catalog itself checks the user's rights for.
async fn change(
    database: &Database,
    user: &User,
    action: &'static str,
    edit: impl AsyncFnOnce(&mut Transaction) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut transaction = database.transaction(user);
    let mut entry = database.audit().begin(action, user).watching(&transaction);
    entry.note(match edit(&mut transaction).await {
        Ok(()) => transaction.commit().await,
        Err(refusal) => Err(refusal),
    })
}

/// A change whose metadata the client wrote.
async fn write<T>(
    database: &Database,
    user: &User,
    action: &'static str,
    table: &TableRef,
    work: impl AsyncFnOnce(&Catalog) -> Result<T, Error>,
) -> Result<T, Error> {
    let mut entry = database.audit().begin(action, user).of_object(Object::relation(table));
    let rights = database.transaction(user);
    entry.note(rights.require_trust_with_files())?;
    entry.note(database.audit().admit_change().await)?;
    entry.note(work(rights.outside()).await)
}

fn catalog(database: &Database) -> &Catalog {
    database.coordinator().catalog()
}

fn require_schema(database: &Database, schema: &str) -> Result<(), Error> {
    match catalog(database).schemas().iter().any(|known| known == schema) {
        true => Ok(()),
        false => Err(ErrorKind::UndefinedObject.with(format!("schema \"{schema}\" does not exist"))),
    }
}

fn with_credentials(
    table: ForeignTable,
    database: &Database,
    user: &User,
    scheme: Scheme,
    headers: &HeaderMap,
) -> Json<Value> {
    let mut answer = json!(table);
    let host = headers.get(header::HOST).and_then(|host| host.to_str().ok());
    if let Some(host) =
        host.filter(|_| table.is_stored_here && objects::serves(database.coordinator().storage()))
    {
        let key = database.users().issue_s3_key(user);
        answer["config"] = json!({
            "s3.endpoint": format!("{}://{host}", scheme.0),
            "s3.access-key-id": key.id,
            "s3.secret-access-key": key.secret.reveal(),
            // Nothing checks it, but Trino ignores vended keys that come without one.
            "s3.session-token": "unused",
            "s3.path-style-access": "true",
            "s3.region": "us-east-1",
            "client.region": "us-east-1",
        });
    }
    Json(answer)
}

/// An error in the protocol's own form.
struct Refusal(Error);

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let (status, kind) = match self.0.kind {
            ErrorKind::UndefinedTable | ErrorKind::WrongObjectType => {
                (StatusCode::NOT_FOUND, "NoSuchTableException")
            }
            ErrorKind::UndefinedObject => (StatusCode::NOT_FOUND, "NoSuchNamespaceException"),
            ErrorKind::AlreadyExists => (StatusCode::CONFLICT, "AlreadyExistsException"),
            ErrorKind::Conflict => (StatusCode::CONFLICT, "CommitFailedException"),
            ErrorKind::HasDependents => (StatusCode::CONFLICT, "NamespaceNotEmptyException"),
            // Told anything else, a client would delete files that the commit may have added.
            ErrorKind::StoreUnavailable | ErrorKind::Superseded | ErrorKind::DiskFull => {
                (StatusCode::INTERNAL_SERVER_ERROR, "CommitStateUnknownException")
            }
            _ => (HttpError(self.0.clone()).into_response().status(), "RESTException"),
        };
        (status, Json(json!({"error": {"message": self.0.message, "type": kind, "code": status.as_u16()}})))
            .into_response()
    }
}
