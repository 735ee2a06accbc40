//! Where local clusters keep their files, and how other commands find one that is running.
//!
//! The process that runs a cluster holds a lock on its `owner` file, which names that process. The
//! kernel drops the lock however the process ends, so a stale id is never signalled.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::Write;
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::Args;
use crossdock_protocol::Secret;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

use crate::{load::Login, settings};

pub(super) const HOST: Ipv4Addr = Ipv4Addr::LOCALHOST;

const OWNER_FILE: &str = "owner";
const ACCESS_FILE: &str = "access.json";

#[derive(Args, Clone)]
pub struct Home {
    /// Where local clusters keep their files [default: ~/.crossdock]
    #[arg(long, env = "CROSSDOCK_HOME", value_name = "DIR")]
    home: Option<PathBuf>,
}

/// Each has a folder of its own, so a demo or a benchmark never touches a user's tables.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Local,
    Demo,
    Bench,
}

impl Home {
    fn root(&self) -> Result<PathBuf> {
        let default = || std::env::home_dir().map(|home| home.join(".crossdock"));
        self.home.clone().or_else(default).context("there is no home folder: give --home")
    }

    /// What to type for another command on the same clusters. After `cargo run`, that is not just `crossdock`.
    pub(super) fn command_line(&self, command: &str) -> String {
        let program = std::env::args_os().next().unwrap_or_else(|| "crossdock".into());
        let home = self.home.as_ref().map(|home| format!(" --home {}", home.display()));
        format!("{} {command}{}", program.display(), home.unwrap_or_default())
    }

    /// Where the shell keeps the lines that were typed.
    pub fn history_file(&self) -> Result<PathBuf> {
        fs::create_dir_all(self.root()?)?;
        Ok(self.root()?.join("history"))
    }

    fn folder(&self, purpose: Purpose) -> Result<PathBuf> {
        Ok(self.root()?.join(match purpose {
            Purpose::Local => "local",
            Purpose::Demo => "demo",
            Purpose::Bench => "bench",
        }))
    }

    /// How to reach the cluster that `crossdock up`, or else `crossdock demo`, is running. The error
    /// suggests `option`, by which the caller takes another cluster's address.
    pub fn running_cluster(&self, option: &str) -> Result<Access> {
        let folders =
            [Purpose::Local, Purpose::Demo].into_iter().filter_map(|purpose| self.folder(purpose).ok());
        let access =
            folders.filter(|folder| owner(folder).is_some()).find_map(|folder| Access::read(&folder).ok()?);
        access.with_context(|| {
            format!("no local cluster is running: start one with `crossdock up`, or give {option}")
        })
    }

    /// Returns how many were running, once their processes are gone.
    pub(super) fn stop_clusters(&self) -> Result<usize> {
        let mut stopped = 0;
        for purpose in [Purpose::Local, Purpose::Demo, Purpose::Bench] {
            if let Some((lock, pid)) = owner(&self.folder(purpose)?) {
                kill_process(pid, Signal::TERM)?;
                lock.lock_shared()?;
                stopped += 1;
            }
        }
        Ok(stopped)
    }

    pub(super) fn claim(&self, purpose: Purpose) -> Result<Claim> {
        let folder = self.folder(purpose)?;
        let mut lock = (DirBuilder::new().recursive(true).mode(0o700).create(&folder))
            .and_then(|()| File::options().create(true).append(true).open(folder.join(OWNER_FILE)))
            .with_context(|| format!("cannot use the folder {}", folder.display()))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("this cluster is already running: `crossdock down` stops it")
            }
            outcome => outcome?,
        }
        lock.set_len(0)?;
        write!(lock, "{}", std::process::id())?;
        let wants_usual_ports = self.home.is_none() && purpose != Purpose::Bench;
        let claim = Claim { folder, wants_usual_ports, is_temporary: purpose != Purpose::Local, _lock: lock };
        claim.clear_if_temporary()?;
        Ok(claim)
    }
}

/// The lock file and the process of the cluster that is running in `folder`, if one is.
fn owner(folder: &Path) -> Option<(File, Pid)> {
    let lock = File::open(folder.join(OWNER_FILE)).ok()?;
    lock.try_lock_shared().err()?;
    let pid = Pid::from_raw(std::io::read_to_string(&lock).ok()?.parse().ok()?)?;
    Some((lock, pid))
}

/// The right to run the cluster in one folder.
pub(super) struct Claim {
    pub(super) folder: PathBuf,
    /// Clusters in other homes may be starting at the same moment, and would race for them.
    wants_usual_ports: bool,
    is_temporary: bool,
    _lock: File,
}

impl Claim {
    /// Logs stay, since they may explain a failure.
    fn clear_if_temporary(&self) -> Result<()> {
        for entry in fs::read_dir(&self.folder)? {
            let path = entry?.path();
            if self.is_temporary && path.is_dir() {
                fs::remove_dir_all(path)?;
            }
        }
        Ok(())
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        // If this fails, the next claim tries again.
        let _ = self.clear_if_temporary();
    }
}

/// A local cluster's generated credentials and its ports. Only its user can read them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Access {
    pub(super) secret: String,
    pub password: String,
    pub(super) postgres_port: u16,
    pub(super) http_port: u16,
    pub(super) flight_port: u16,
    pub(super) worker_port: u16,
    pub(super) store_port: u16,
}

impl Access {
    pub fn postgres_url(&self) -> String {
        format!("postgresql://admin:{}@{HOST}:{}/crossdock", self.password, self.postgres_port)
    }

    pub fn http_url(&self) -> String {
        format!("http://{HOST}:{}", self.http_port)
    }

    pub fn flight_url(&self) -> String {
        format!("grpc://{HOST}:{}", self.flight_port)
    }

    /// The generated password is that of `admin`. Anyone else's comes from the environment.
    pub fn login(&self, user: String) -> Login {
        let password = settings::password().filter(|_| user != "admin");
        Login {
            through_coordinator: false,
            server: self.http_url(),
            user,
            password: password.unwrap_or_else(|| Secret::new(&self.password)),
        }
    }

    /// Keeps the credentials and ports of the last run, but moves off any port that is now taken.
    pub(super) fn prepare(claim: &Claim) -> Result<Self> {
        // Below the range from which the kernel gives ports to outgoing connections.
        let any_port = || rand::random_range(10_000..30_000);
        let usual = |port| if claim.wants_usual_ports { port } else { any_port() };
        let folder = &claim.folder;
        let mut access = Self::read(folder)?.unwrap_or_else(|| Self {
            secret: hex::encode(rand::random::<[u8; 24]>()),
            password: hex::encode(rand::random::<[u8; 10]>()),
            postgres_port: usual(5432),
            http_port: usual(8080),
            flight_port: usual(8815),
            worker_port: usual(7400),
            store_port: usual(9000),
        });
        let Self { postgres_port, http_port, flight_port, worker_port, store_port, .. } = &mut access;
        let mut held = Vec::new();
        for port in [postgres_port, http_port, flight_port, worker_port, store_port] {
            let others = std::iter::repeat_with(any_port).take(100);
            let free =
                std::iter::once(*port).chain(others).find_map(|port| TcpListener::bind((HOST, port)).ok());
            let listener = free.context("cannot find a free port")?;
            *port = listener.local_addr()?.port();
            held.push(listener);
        }
        access.write(folder)?;
        Ok(access)
    }

    fn read(folder: &Path) -> Result<Option<Self>> {
        let path = folder.join(ACCESS_FILE);
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        path.exists().then(read).transpose().with_context(|| format!("cannot read {}", path.display()))
    }

    /// By a rename, since a torn file would lock the user out of their tables.
    fn write(&self, folder: &Path) -> Result<()> {
        let draft = folder.join(ACCESS_FILE).with_extension("new");
        let mut file = File::options().create(true).write(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(&serde_json::to_vec_pretty(self)?)?;
        file.sync_all()?;
        Ok(fs::rename(draft, folder.join(ACCESS_FILE))?)
    }
}
