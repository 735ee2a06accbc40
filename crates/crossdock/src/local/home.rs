//! Where local clusters keep their files, and how other commands find one that is running.
//!
//! The process that runs a cluster holds a lock on its `owner` file, which names that process. The
//! kernel drops the lock however the process ends, so a stale id is never signalled.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::Write;
use std::net::Ipv4Addr;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use crossdock_link::Reservation;
use crossdock_protocol::{FOLDER_MARK, Secret};
use crossdock_resources::{is_marked_folder, mark_folder};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

use crate::client::{Client, ServerError};
use crate::load::Login;
use crate::settings::{self, SERVER_VARIABLE, URL_VARIABLE};

pub(super) const HOST: Ipv4Addr = Ipv4Addr::LOCALHOST;

const OWNER_FILE: &str = "owner";
const ACCESS_FILE: &str = "access.json";
/// Where a demo or a benchmark writes its data before loading it.
pub const GENERATED_FOLDER: &str = "generated";
/// A command that asks whether a cluster is running holds its lock for a moment.
const LOCK_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Args, Clone)]
pub struct Home {
    /// Where local clusters keep their files [default: ~/.crossdock]
    #[arg(long, env = "CROSSDOCK_HOME", value_name = "DIR")]
    home: Option<PathBuf>,
}

/// The local cluster that a command is meant for. A demo is never chosen unasked, since its tables do not last.
#[derive(Args)]
pub struct Target {
    // Reaches the demo's cluster, which is no gain to measure. Off because writes there do not last. Turn it
    // on to explore a running demo. See journal/bugs/demos-commands-open-the-real-cluster.md.
    /// Mean the cluster of `crossdock demo`, and no other
    #[arg(long)]
    pub demo: bool,
    #[command(flatten)]
    pub home: Home,
}

impl Target {
    /// The address of another cluster, if that is the one meant. It was `given` by an option, or else by `variable`.
    pub fn unless_local(&self, given: Option<String>, variable: &str) -> Result<Option<String>> {
        let Some(address) = given.filter(|_| !self.demo) else { return Ok(None) };
        let is_inherited = std::env::var(variable).is_ok_and(|value| value == address);
        // A home from the environment may only say where the shell keeps its history.
        let means_home =
            Home::is_on_command_line() || self.home.home.is_some() && self.running(Purpose::Local).is_some();
        if is_inherited && means_home {
            bail!("{variable} names one cluster, and the home that was given names another: leave one out");
        }
        Ok(Some(address))
    }

    fn running(&self, purpose: Purpose) -> Option<Access> {
        let folder = self.home.folder(purpose).ok().filter(|folder| owner(folder).is_some())?;
        Access::read(&folder).ok()?
    }

    /// How to reach it. The error suggests `option`, by which the caller takes another cluster's address.
    pub fn access(&self, option: &str) -> Result<Access> {
        let access = match (self.demo, self.running(Purpose::Local), self.running(Purpose::Demo)) {
            (true, _, Some(access)) | (false, Some(access), _) => access,
            (true, _, None) => bail!("no demo is running"),
            (false, None, Some(_)) => {
                bail!("only a demo is running, whose tables do not last: --demo means that one")
            }
            (false, None, None) => {
                bail!("no local cluster is running: start one with `crossdock up`, or give {option}")
            }
        };
        access.with_current_password()
    }
}

/// Each has a folder of its own, so a demo or a benchmark never touches a user's tables.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Local,
    Demo,
    Bench,
}

impl Home {
    fn is_on_command_line() -> bool {
        std::env::args_os().any(|word| word == "--home" || word.as_encoded_bytes().starts_with(b"--home="))
    }

    fn root(&self) -> Result<PathBuf> {
        let default = || std::env::home_dir().map(|home| home.join(".crossdock"));
        self.home.clone().or_else(default).context("there is no home folder: give --home")
    }

    /// What to type for another command on the same cluster. After `cargo run`, that is not just `crossdock`.
    pub(super) fn command_line(&self, command: &str, purpose: Purpose) -> String {
        let program = PathBuf::from(std::env::args_os().next().unwrap_or_else(|| "crossdock".into()));
        let home = self.home.as_ref().map(|home| format!(" --home {}", shell_word(home)));
        let demo = if purpose == Purpose::Demo { " --demo" } else { "" };
        let inherited =
            [URL_VARIABLE, SERVER_VARIABLE].into_iter().filter(|name| std::env::var_os(name).is_some());
        let unset: String = inherited.map(|name| format!("env -u {name} ")).collect();
        format!("{unset}{} {command}{}{demo}", shell_word(&program), home.unwrap_or_default())
    }

    /// Where the shell keeps the lines that were typed. The line editor rewrites that file, so it must be its own.
    pub fn history_file(&self) -> Result<PathBuf> {
        fs::create_dir_all(self.root()?)?;
        let path = self.root()?.join("history");
        let is_ours = fs::read(&path).map_or(true, |text| text.is_empty() || text.starts_with(b"#V2\n"));
        ensure!(is_ours, "{} is another program's file", path.display());
        Ok(path)
    }

    fn folder(&self, purpose: Purpose) -> Result<PathBuf> {
        Ok(self.root()?.join(match purpose {
            Purpose::Local => "local",
            Purpose::Demo => "demo",
            Purpose::Bench => "bench",
        }))
    }

    /// Returns how many were running, once their processes are gone.
    pub(super) fn stop_clusters(&self, purposes: &[Purpose]) -> Result<usize> {
        let mut stopped = 0;
        for &purpose in purposes {
            if let Some((lock, pid)) = owner(&self.folder(purpose)?) {
                kill_process(pid, Signal::TERM)?;
                // It may have been suspended by Ctrl-Z. This fails only if it has ended already.
                let _ = kill_process(pid, Signal::CONT);
                lock.lock_shared()?;
                stopped += 1;
            }
        }
        Ok(stopped)
    }

    pub(super) fn claim(&self, purpose: Purpose) -> Result<Claim> {
        let folder = self.folder(purpose)?;
        let lock = open_owner_file(&folder)
            .with_context(|| format!("cannot use the folder {}", folder.display()))?;
        let started = Instant::now();
        while let Err(refusal) = lock.try_lock() {
            match refusal {
                TryLockError::Error(error) => return Err(error.into()),
                TryLockError::WouldBlock if started.elapsed() < LOCK_PATIENCE => sleep(LOCK_PATIENCE / 50),
                TryLockError::WouldBlock => {
                    bail!("this cluster is already running: `crossdock down` stops it")
                }
            }
        }
        // Written in place and at a fixed width, which needs no new room on a full disk.
        lock.write_all_at(format!("{:10}", std::process::id()).as_bytes(), 0)?;
        let wants_usual_ports = self.home.is_none() && purpose != Purpose::Bench;
        let place = folder.canonicalize()?.to_string_lossy().into_owned();
        let claim =
            Claim { folder, place, wants_usual_ports, is_temporary: purpose != Purpose::Local, _lock: lock };
        claim.clear_if_temporary()?;
        Ok(claim)
    }
}

fn shell_word(path: &Path) -> String {
    let text = path.display().to_string();
    let is_plain = text.chars().all(|letter| letter.is_alphanumeric() || "/._-:".contains(letter));
    if is_plain { text } else { format!("'{}'", text.replace('\'', r"'\''")) }
}

/// Makes the folder ours, unless it holds somebody else's files. A node that was started by hand leaves a mark too, but
/// no owner. Earlier builds left no mark, only the access file.
fn open_owner_file(folder: &Path) -> Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let is_ours = is_marked_folder(folder) && folder.join(OWNER_FILE).exists()
        || matches!(Access::read(folder), Ok(Some(_)));
    let is_empty =
        fs::read_dir(folder)?.all(|entry| entry.is_ok_and(|entry| entry.file_name() == FOLDER_MARK));
    ensure!(is_ours || is_empty, "it holds files that Crossdock did not make: give another --home");
    mark_folder(folder)?;
    Ok(File::options().create(true).write(true).truncate(false).open(folder.join(OWNER_FILE))?)
}

/// The lock file and the process of the cluster that is running in `folder`, if one is.
fn owner(folder: &Path) -> Option<(File, Pid)> {
    let lock = File::open(folder.join(OWNER_FILE)).ok()?;
    lock.try_lock_shared().err()?;
    let pid = Pid::from_raw(std::io::read_to_string(&lock).ok()?.trim().parse().ok()?)?;
    Some((lock, pid))
}

/// The right to run the cluster in one folder.
pub(super) struct Claim {
    pub(super) folder: PathBuf,
    /// The folder's path without links.
    place: String,
    /// Clusters in other homes may be starting at the same moment, and would race for them.
    wants_usual_ports: bool,
    is_temporary: bool,
    _lock: File,
}

impl Claim {
    /// Removes the nodes' folders and the generated data. Logs stay, since they may explain a failure.
    fn clear_if_temporary(&self) -> Result<()> {
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let is_worker = name.strip_prefix("worker").is_some_and(|number| number.parse::<u8>().is_ok());
            let is_ours = is_worker || ["store", "coordinator", GENERATED_FOLDER].contains(&name.as_str());
            if self.is_temporary && is_ours && entry.file_type()?.is_dir() {
                fs::remove_dir_all(entry.path())?;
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
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Access {
    pub(super) secret: String,
    pub password: String,
    pub(super) postgres_port: u16,
    pub(super) http_port: u16,
    pub(super) flight_port: u16,
    pub(super) worker_port: u16,
    pub(super) store_port: u16,
    /// Where the cluster's folder was when it last started. Earlier builds did not record it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    folder: Option<String>,
}

impl Access {
    pub fn postgres_url(&self) -> String {
        let password = utf8_percent_encode(&self.password, NON_ALPHANUMERIC);
        format!("postgresql://admin:{password}@{HOST}:{}/crossdock", self.postgres_port)
    }

    /// Takes the password from the environment if `admin` no longer has the generated one.
    fn with_current_password(mut self) -> Result<Self> {
        if let Some(given) = settings::password().filter(|given| given.reveal() != self.password) {
            let login =
                tokio::runtime::Runtime::new()?.block_on(Client::connect(self.postgres_url().parse()?));
            if login.is_err_and(|error| ServerError::is(&error, ServerError::WRONG_PASSWORD)) {
                self.password = given.reveal().to_owned();
            }
        }
        Ok(self)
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

    /// Keeps the credentials and ports of the last run, but moves off any port that is now taken. The ports are the
    /// cluster's for as long as their reservations are held.
    pub(super) fn prepare(claim: &Claim) -> Result<(Self, Vec<Reservation>)> {
        // Below the range from which the kernel gives ports to outgoing connections.
        let any_port = || rand::random_range(10_000..30_000);
        let usual = |port| if claim.wants_usual_ports { port } else { any_port() };
        let folder = &claim.folder;
        let last = Self::read(folder)?;
        let mut access = last.clone().unwrap_or_else(|| Self {
            secret: hex::encode(rand::random::<[u8; 24]>()),
            password: hex::encode(rand::random::<[u8; 10]>()),
            postgres_port: usual(5432),
            http_port: usual(8080),
            flight_port: usual(8815),
            worker_port: usual(7400),
            store_port: usual(9000),
            folder: None,
        });
        access.folder.get_or_insert_with(|| claim.place.clone());
        // Only a store at a new address can begin a timeline.
        while last
            .as_ref()
            .is_some_and(|last| last.is_from_elsewhere(claim) && last.store_port == access.store_port)
        {
            access.store_port = any_port();
        }
        let Self { postgres_port, http_port, flight_port, worker_port, store_port, .. } = &mut access;
        let mut held = Vec::new();
        for port in [postgres_port, http_port, flight_port, worker_port, store_port] {
            let others = std::iter::repeat_with(any_port).take(100);
            let free = std::iter::once(*port)
                .chain(others)
                .find_map(|port| Some((port, Reservation::of((HOST, port).into()).ok()?)));
            let (free, reservation) = free.context("cannot find a free port")?;
            *port = free;
            held.push(reservation);
        }
        if last.as_ref() != Some(&access) {
            access.write(folder)?;
        }
        Ok((access, held))
    }

    /// Whether the cluster's folder has been copied or moved since it last started.
    pub(super) fn is_from_elsewhere(&self, claim: &Claim) -> bool {
        self.folder.as_ref().is_some_and(|folder| *folder != claim.place)
    }

    /// Call it once a cluster [from elsewhere](Self::is_from_elsewhere) serves on a timeline of its own.
    pub(super) fn settle_in(&mut self, claim: &Claim) -> Result<()> {
        self.folder = Some(claim.place.clone());
        self.write(&claim.folder)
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
        fs::rename(draft, folder.join(ACCESS_FILE))?;
        Ok(File::open(folder)?.sync_all()?)
    }
}
