//! A worker's port for clients that take large results from the workers.

use std::mem::ManuallyDrop;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use crossdock_frontend::Tls;
use crossdock_protocol::Secret;
use crossdock_worker::ResultPort;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::coordinate::host_name;

#[derive(Args)]
pub struct ResultPortOptions {
    // It is off because it opens workers to clients' networks. Turn it on if the coordinator's cores or link limit large
    // results. See journal/large-results.md.
    /// Send large results on this port to Flight clients that ask for that. It takes 128 MiB of --memory
    #[arg(long, env = "CROSSDOCK_RESULT_PORT", value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    result_port: Option<u16>,
    /// The name by which clients reach that port [default: --host]
    #[arg(long, env = "CROSSDOCK_RESULT_HOST", value_name = "NAME", requires = "result_port")]
    result_host: Option<String>,
    /// That port's certificate chain, as PEM. A coordinator with TLS sends clients only to workers that have one
    #[arg(long, env = "CROSSDOCK_RESULT_CERTIFICATE", value_name = "FILE", requires_all = ["result_key", "result_port"])]
    result_certificate: Option<PathBuf>,
    /// The certificate's private key, as PEM
    #[arg(long, env = "CROSSDOCK_RESULT_KEY", value_name = "FILE", requires = "result_certificate")]
    result_key: Option<PathBuf>,
}

/// It is served on threads of its own.
pub struct OpenResultPort {
    pub port: ResultPort,
    runtime: ManuallyDrop<Runtime>,
    serving: JoinHandle<()>,
    leaving: CancellationToken,
}

impl OpenResultPort {
    /// The coordinator counts a part as taken when its last rows are still on their way.
    pub fn close(self, patience: Duration) {
        self.leaving.cancel();
        _ = self.runtime.block_on(async { tokio::time::timeout(patience, self.serving).await });
    }
}

impl ResultPortOptions {
    pub fn open(self, host: IpAddr, secret: &Secret) -> Result<Option<OpenResultPort>> {
        let Some(port) = self.result_port else { return Ok(None) };
        let files = self.result_certificate.zip(self.result_key);
        let tls = files.map(|(certificate, key)| Tls::load(&certificate, &key)).transpose()?;
        let scheme = if tls.is_some() { "grpc+tls" } else { "grpc+tcp" };
        let name = self.result_host.unwrap_or_else(|| host_name(host));
        let results = ResultPort::new(format!("{scheme}://{name}:{port}"));
        let runtime =
            Builder::new_multi_thread().worker_threads(2).thread_name("results").enable_all().build()?;
        let runtime = ManuallyDrop::new(runtime);
        let listener = runtime.block_on(crossdock_link::listen(SocketAddr::new(host, port)))?;
        let leaving = CancellationToken::new();
        let serving =
            crossdock_frontend::serve_parts(listener, tls, secret.clone(), results.clone(), leaving.clone());
        Ok(Some(OpenResultPort { port: results, serving: runtime.spawn(serving), runtime, leaving }))
    }
}
