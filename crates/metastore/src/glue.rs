//! AWS Glue's Data Catalog, through its own JSON protocol.

use std::collections::BTreeMap;
use std::time::Duration;

use async_trait::async_trait;
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_storage::AwsSigner;
use futures::future::try_join_all;
use reqwest::header::{CONTENT_TYPE, HeaderMap, HeaderValue};
use reqwest::{Method, StatusCode};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::backoff::retry;
use crate::entries::{PartitionEntry, TableEntry};
use crate::{MAX_LISTED, Service, check_count};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const SILENCE_LIMIT: Duration = Duration::from_secs(30);
const LARGEST_ANSWER_BYTES: usize = 64 << 20;
/// The most that Glue allows of each.
const PAGE_PARTITIONS: usize = 1000;
const SEGMENTS: usize = 10;

pub(crate) struct Glue {
    url: String,
    catalog_id: Option<String>,
    http: reqwest::Client,
    signer: AwsSigner,
}

impl Glue {
    pub fn new(url: &str, settings: &BTreeMap<String, String>, catalog_id: Option<String>) -> Result<Self> {
        // A redirect could lead a signed request anywhere.
        let mut http = reqwest::Client::builder()
            .connect_timeout(CONNECT_TIMEOUT)
            .read_timeout(SILENCE_LIMIT)
            .redirect(reqwest::redirect::Policy::none());
        if !url.starts_with("https:") {
            // A machine with no certificates installed can still speak plain HTTP.
            http = http.tls_certs_only([]);
        }
        let unusable = |error| ErrorKind::Configuration.with(format!("cannot make an HTTP client: {error}"));
        let (url, signer) = (format!("{}/", url.trim_end_matches('/')), AwsSigner::new(settings, "glue")?);
        Ok(Self { url, catalog_id, http: http.build().map_err(unusable)?, signer })
    }

    async fn call(&self, action: &str, request: &Value) -> Result<Value> {
        let mut request = request.clone();
        if let Some(id) = &self.catalog_id {
            request["CatalogId"] = id.as_str().into();
        }
        let body = request.to_string();
        retry(|| self.send(action, body.clone())).await
    }

    async fn send(&self, action: &str, body: String) -> Result<Value> {
        let mut headers = HeaderMap::new();
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/x-amz-json-1.1"));
        headers
            .insert("x-amz-target", format!("AWSGlue.{action}").parse().expect("an action's name is ASCII"));
        let headers = self.signer.headers_for(Method::POST, &self.url, headers, body.clone().into()).await?;
        let mut response =
            self.http.post(&self.url).headers(headers).body(body).send().await.map_err(broken)?;
        let mut answer = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(broken)? {
            answer.extend(chunk);
            if answer.len() > LARGEST_ANSWER_BYTES {
                return Err(ErrorKind::TooComplex.with("its answer is too large"));
            }
        }
        let answer =
            crossdock_resources::blocking(move || Ok(serde_json::from_slice(&answer).unwrap_or_default()))
                .await?;
        if response.status().is_success() {
            return Ok(answer);
        }
        let stated = response.headers().get("x-amzn-errortype").and_then(|name| name.to_str().ok());
        Err(refusal(response.status(), stated, &answer))
    }

    /// The items under `key`, and the request for the next page if there is one. A page may be empty and not the last.
    async fn page<T: DeserializeOwned>(
        &self,
        action: &str,
        request: &Value,
        key: &str,
    ) -> Result<(Vec<T>, Option<Value>)> {
        let mut answer = self.call(action, request).await?;
        let items = member(&mut answer, key)?;
        let next = answer["NextToken"].as_str().filter(|token| !token.is_empty()).map(|token| {
            let mut next = request.clone();
            next["NextToken"] = token.into();
            next
        });
        Ok((items, next))
    }

    async fn all_pages<T: DeserializeOwned>(
        &self,
        action: &str,
        mut request: Value,
        key: &str,
    ) -> Result<Vec<T>> {
        let mut items = Vec::new();
        for _ in 0..MAX_LISTED {
            let (page, next) = self.page(action, &request, key).await?;
            items.extend(page);
            check_count(items.len())?;
            match next {
                Some(next) => request = next,
                None => return Ok(items),
            }
        }
        Err(ErrorKind::TooComplex.with("its pages have no end"))
    }
}

#[derive(serde::Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Named {
    name: String,
    table_type: Option<String>,
}

#[async_trait]
impl Service for Glue {
    async fn databases(&self) -> Result<Vec<String>> {
        let found: Vec<Named> = self.all_pages("GetDatabases", json!({}), "DatabaseList").await?;
        Ok(found.into_iter().map(|database| database.name).collect())
    }

    async fn database(&self, name: &str) -> Result<String> {
        let mut answer = self.call("GetDatabase", &json!({"Name": name})).await?;
        Ok(member::<Named>(&mut answer, "Database")?.name)
    }

    async fn tables(&self, database: &str) -> Result<Vec<(String, String)>> {
        let request = json!({"DatabaseName": database, "AttributesToGet": ["NAME", "TABLE_TYPE"]});
        let found: Vec<Named> = self.all_pages("GetTables", request, "TableList").await?;
        Ok(found.into_iter().map(|table| (table.name, table.table_type.unwrap_or_default())).collect())
    }

    async fn table(&self, database: &str, name: &str) -> Result<TableEntry> {
        member(&mut self.call("GetTable", &json!({"DatabaseName": database, "Name": name})).await?, "Table")
    }

    /// Pages come one after another, so a table that has more than one is asked for in segments.
    async fn partitions(&self, table: &TableEntry) -> Result<Vec<PartitionEntry>> {
        let request = json!({
            "DatabaseName": table.database,
            "TableName": table.name,
            "ExcludeColumnSchema": true,
            "MaxResults": PAGE_PARTITIONS,
        });
        if let (all, None) = self.page("GetPartitions", &request, "Partitions").await? {
            return Ok(all);
        }
        let segments = (0..SEGMENTS).map(|number| {
            let mut request = request.clone();
            request["Segment"] = json!({"SegmentNumber": number, "TotalSegments": SEGMENTS});
            self.all_pages::<PartitionEntry>("GetPartitions", request, "Partitions")
        });
        let all: Vec<_> = try_join_all(segments).await?.into_iter().flatten().collect();
        check_count(all.len()).map(|()| all)
    }
}

fn member<T: DeserializeOwned>(answer: &mut Value, key: &str) -> Result<T> {
    serde_json::from_value(answer.get_mut(key).map(Value::take).unwrap_or_default()).map_err(|error| {
        ErrorKind::StoreUnavailable.with(format!("its answer is not that of Glue: {key}: {error}"))
    })
}

fn broken(error: reqwest::Error) -> Error {
    let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |cause| cause.source());
    ErrorKind::StoreUnavailable.with(format!("it cannot be reached: {}", causes.last().unwrap_or(&error)))
}

/// Glue gives nearly all errors the status 400, even throttling. Their name may have a namespace before it and a URL after.
fn refusal(status: StatusCode, stated_name: Option<&str>, answer: &Value) -> Error {
    let name = answer["__type"].as_str().or(stated_name).unwrap_or_default();
    let name = name.split(':').next().and_then(|name| name.rsplit('#').next()).unwrap_or_default();
    let kind = match name {
        "EntityNotFoundException" => ErrorKind::UndefinedObject,
        "ThrottlingException" | "TooManyRequestsException" | "RequestLimitExceeded" => ErrorKind::Overloaded,
        "OperationTimeoutException" | "InternalServiceException" | "FederationSourceRetryableException" => {
            ErrorKind::StoreUnavailable
        }
        "AccessDeniedException" | "GlueEncryptionException" => ErrorKind::Forbidden,
        "InvalidInputException" | "ValidationException" => ErrorKind::InvalidArgument,
        _ if status == StatusCode::TOO_MANY_REQUESTS => ErrorKind::Overloaded,
        _ if status.is_server_error() || status == StatusCode::REQUEST_TIMEOUT => ErrorKind::StoreUnavailable,
        _ => ErrorKind::Configuration,
    };
    // The message for a wrong signature goes on to quote the request, with its session token.
    let said = answer["message"].as_str().or(answer["Message"].as_str()).and_then(|text| text.lines().next());
    let message = format!("it answered {status}: {name}: {:.500}", said.unwrap_or_default());
    kind.with(message.trim_end_matches([':', ' ']))
}
