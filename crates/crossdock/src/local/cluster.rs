//! The processes of a local cluster. None of them outlives this one, however it ends.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use crossdock_coordinator::Relocation;
use crossdock_link::Reservation;
use crossdock_protocol::{ErrorKind, Secret};
use crossdock_resources::CheckpointFile;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};

use super::Shape;
use super::home::{Access, Claim, HOST, Home, Purpose};
use crate::client::{Client, ServerError};
use crate::settings::{PASSWORD_VARIABLE, RESERVED_PORTS_VARIABLE, SECRET_VARIABLE};

const START_LIMIT: Duration = Duration::from_secs(60);
const STOP_LIMIT: Duration = Duration::from_secs(15);

const SYSTEM_FOLDERS: &str = "/dev:/etc:/proc:/sys";
/// It is there until a new cluster has been set up. Later starts leave alone what an administrator has changed.
const FIRST_START_FILE: &str = "first-start";

/// The store and the coordinator come first among the nodes.
const COORDINATOR: usize = 1;
const FIRST_WORKER: usize = 2;

pub struct LocalCluster {
    // Dropped in this order: the folder is released only when the processes are gone.
    nodes: Vec<Node>,
    _ports: Vec<Reservation>,
    claim: Claim,
    access: Access,
    /// Until a login shows that `admin` has been given another.
    has_generated_password: bool,
}

struct Node {
    name: String,
    folder: PathBuf,
    command: Command,
    process: Option<Child>,
}

impl LocalCluster {
    /// Must be called on the main thread: the kernel ends a node when the thread that started it ends.
    pub async fn start(
        home: &Home,
        purpose: Purpose,
        shape: Shape,
        restore_revision: Option<u64>,
    ) -> Result<Self> {
        let claim = home.claim(purpose)?;
        let (access, _ports) = Access::prepare(&claim)?;
        let unfinished = claim.folder.join(FIRST_START_FILE);
        // A cluster whose store is away, as during a restore, is not new: the folder of another node is still there.
        let earlier_nodes = node_folders(&claim.folder)?;
        if earlier_nodes.is_empty() {
            File::create(&unfinished)?;
        }
        let Access { postgres_port, http_port, flight_port, worker_port, store_port, .. } = access;
        let mut cluster = Self { nodes: Vec::new(), _ports, claim, access, has_generated_password: true };
        cluster.add("store", &format!("store --host {HOST} --port {store_port}"))?;
        let mut coordinator = format!(
            "coordinator --host {HOST} --store http://{HOST}:{store_port} --postgres-port {postgres_port} \
             --http-port {http_port} --flight-port {flight_port} --worker-port {worker_port}"
        );
        if let Some(revision) = restore_revision {
            coordinator += &format!(" --restore-revision {revision}");
        }
        cluster.add("coordinator", &coordinator)?;
        for number in 1..=shape.workers {
            let (host, cores, mebibytes) =
                (worker_host(number.into()), shape.cores, shape.memory_bytes >> 20);
            // The store is on the same disk, so a cache there would only be a second copy.
            let worker = format!(
                "worker --host {host} --coordinator {HOST}:{worker_port} --cores {cores} --memory {mebibytes}MiB \
                 --cache-limit 0"
            );
            cluster.add(&format!("worker{number}"), &worker)?;
        }
        let has_served = gather_memories(&earlier_nodes, &cluster.nodes[COORDINATOR].folder).await?;
        let stores = [format!("http://{HOST}:{store_port}")];
        let secret = Secret::new(&cluster.access.secret);
        let is_from_elsewhere = cluster.access.is_from_elsewhere(&cluster.claim);
        let start = match () {
            _ if unfinished.exists() && !has_served => Start::First,
            _ if is_from_elsewhere => Start::OfCopy,
            _ => Start::InPlace,
        };
        tokio::try_join!(cluster.restore(), vouch_for(&stores, &secret, start))?;
        if is_from_elsewhere {
            cluster.access.settle_in(&cluster.claim)?;
        }
        if unfinished.exists() && cluster.has_generated_password {
            cluster.allow_local_files().await?;
            fs::remove_file(unfinished)?;
        }
        Ok(cluster)
    }

    /// Lets administrators query the files of whoever started the cluster. Its own folder is closed by its mark.
    async fn allow_local_files(&self) -> Result<()> {
        let statement = format!(
            "CREATE OR REPLACE LOCATION this_machine 'file:///' \
             WITH (administrators_only, writable, except = '{SYSTEM_FOLDERS}')"
        );
        self.connect().await?.rows(&statement).await.map(drop)
    }

    pub fn access(&self) -> &Access {
        &self.access
    }

    pub fn has_generated_password(&self) -> bool {
        self.has_generated_password
    }

    pub fn folder(&self) -> &Path {
        &self.claim.folder
    }

    pub fn workers(&self) -> usize {
        self.nodes.len() - FIRST_WORKER
    }

    pub async fn connect(&self) -> Result<Client> {
        Client::connect(self.access.postgres_url().parse()?).await
    }

    pub async fn load(&self, table: &str, path: PathBuf) -> Result<()> {
        crate::load::load(&self.access.login("admin".into()), table, &[path], &Default::default())
            .await
            .map(drop)
    }

    /// Kills worker `number`, counted from 1, and wipes its disk.
    pub fn destroy_worker(&mut self, number: usize) -> Result<()> {
        let node = &mut self.nodes[FIRST_WORKER + number - 1];
        node.kill();
        Ok(fs::remove_dir_all(&node.folder)?)
    }

    /// Starts every node that is not running, and waits until all workers can take tasks.
    pub async fn restore(&mut self) -> Result<()> {
        self.start_missing_nodes()?;
        let started = Instant::now();
        loop {
            for node in &mut self.nodes {
                ensure!(node.is_running(), "{} did not start:\n{}", node.name, node.end_of_log());
            }
            match self.is_ready().await {
                Ok(true) => return Ok(()),
                _ if started.elapsed() < START_LIMIT => tokio::time::sleep(Duration::from_millis(50)).await,
                Ok(false) => bail!("some workers did not join: see the logs in {}", self.folder().display()),
                Err(error) => return Err(error.context("the cluster did not start")),
            }
        }
    }

    /// Returns their names.
    pub fn start_missing_nodes(&mut self) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for node in &mut self.nodes {
            if !node.is_running() {
                node.process =
                    Some(node.command.spawn().with_context(|| format!("cannot start {}", node.name))?);
                names.push(node.name.clone());
            }
        }
        Ok(names)
    }

    /// What the running nodes have used so far.
    pub fn cpu_time(&self) -> Duration {
        let ticks = self.nodes.iter().filter_map(|node| {
            let text = node.kernel_file("stat")?;
            let user_and_system = text.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
            user_and_system.map(|field| field.parse::<u64>().ok()).sum::<Option<u64>>()
        });
        Duration::from_secs_f64(ticks.sum::<u64>() as f64 / rustix::param::clock_ticks_per_second() as f64)
    }

    /// The most that any running worker has had resident.
    pub fn peak_worker_bytes(&self) -> u64 {
        let peaks = self.nodes[FIRST_WORKER..].iter().filter_map(|node| {
            let text = node.kernel_file("status")?;
            text.split_once("VmHWM:")?.1.split_whitespace().next()?.parse::<u64>().ok()
        });
        peaks.max().unwrap_or(0) << 10
    }

    /// Only a user can count the workers. Without a login, it is enough that one can take tasks.
    async fn is_ready(&mut self) -> Result<bool> {
        if self.has_generated_password {
            match self.connect().await {
                Err(error) if ServerError::is(&error, ServerError::WRONG_PASSWORD) => {
                    self.has_generated_password = false
                }
                client => return Ok(client?.active_workers().await? == self.workers()),
            }
        }
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(START_LIMIT).build()?;
        Ok(http.get(format!("{}/ready", self.access.http_url())).send().await?.status().is_success())
    }

    fn add(&mut self, name: &str, arguments: &str) -> Result<()> {
        let folder = self.folder().join(name);
        let log = File::create(folder.with_extension("log"))?;
        let mut command = Command::new(std::env::current_exe()?);
        command.env(SECRET_VARIABLE, &self.access.secret).env(PASSWORD_VARIABLE, &self.access.password);
        // These are another cluster's. Ours listens only on loopback, and its URLs have no TLS.
        for variable in ["CROSSDOCK_TLS_CERTIFICATE", "CROSSDOCK_TLS_KEY", "CROSSDOCK_REQUIRE_TLS"] {
            command.env_remove(variable);
        }
        if self.nodes.len() < FIRST_WORKER {
            command.env(RESERVED_PORTS_VARIABLE, "true");
        }
        command.stdin(Stdio::null());
        command.args(arguments.split(' ')).arg("--dir").arg(&folder).stdout(log.try_clone()?).stderr(log);
        // In a group of its own, a node does not get the terminal's Ctrl-C: we stop it ourselves.
        command.process_group(0);
        // SAFETY: the closure makes one system call, and neither allocates nor locks.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        self.nodes.push(Node { name: name.into(), folder, command, process: None });
        Ok(())
    }
}

impl Drop for LocalCluster {
    /// The coordinator holds the last seconds of the audit trail in memory, so it goes first, and in good order.
    fn drop(&mut self) {
        if let Some(coordinator) = self.nodes.get_mut(COORDINATOR) {
            coordinator.terminate();
        }
    }
}

/// The folders that nodes have left in the cluster's `folder`. An earlier start may have had more workers.
fn node_folders(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut folders = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if ["store", "coordinator", "worker"].contains(&name.trim_end_matches(char::is_numeric)) {
            folders.push(entry.path());
        }
    }
    Ok(folders)
}

/// Has the coordinator remember the latest commit that any of the `nodes` does, since not every worker of the last start
/// may run again. Returns whether there is one.
async fn gather_memories(nodes: &[PathBuf], coordinator: &Path) -> Result<bool> {
    let own = CheckpointFile::open(coordinator)?;
    for folder in nodes {
        let Some(theirs) = CheckpointFile::open(folder)?.latest() else { continue };
        if own
            .latest()
            .is_none_or(|ours| ours.shares_timeline_with(theirs) && ours.revision < theirs.revision)
        {
            fs::create_dir_all(coordinator)?;
            own.set(theirs).sync_unless_hung().await;
        }
    }
    Ok(own.latest().is_some())
}

enum Start {
    First,
    InPlace,
    /// The folder is at another path, and the original may still run. A move leaves the same bytes, and loses nothing by this.
    OfCopy,
}

/// Does what an operator would. If a recovery fails, the coordinator's log has the better explanation.
async fn vouch_for(stores: &[String], secret: &Secret, start: Start) -> Result<()> {
    let recover =
        |relocation, may_be_backup| crossdock_coordinator::recover(stores, secret, relocation, may_be_backup);
    match start {
        // An earlier start may have created the cluster, and then been interrupted.
        Start::First => match crossdock_coordinator::init(stores, secret).await {
            Err(error) if error.kind != ErrorKind::AlreadyExists => return Err(error.into()),
            _ => {}
        },
        // The store may have been given another port. Every node is in this home, so none serves it at the old one, and
        // the coordinator remembers all that an absent worker does.
        Start::InPlace => {
            for relocation in [Relocation::Moved, Relocation::Unsaid] {
                recover(relocation, false).await.ok();
            }
        }
        Start::OfCopy => _ = recover(Relocation::Copied, true).await,
    }
    Ok(())
}

/// Each worker has an address of its own, which tells them apart in `system.workers`.
fn worker_host(number: usize) -> String {
    format!("127.0.1.{number}")
}

impl Node {
    fn is_running(&mut self) -> bool {
        self.process.as_mut().is_some_and(|process| matches!(process.try_wait(), Ok(None)))
    }

    /// Asks the node to leave, and waits a while for that.
    fn terminate(&mut self) {
        let started = Instant::now();
        if self.is_running()
            && let Some(process) = &self.process
        {
            // This fails only if the process is already gone.
            let _ = kill_process(Pid::from_child(process), Signal::TERM);
        }
        while self.is_running() && started.elapsed() < STOP_LIMIT {
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    /// A crash loses nothing that was acknowledged, so this is also how stores and workers are stopped.
    fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            // Both fail only if the process is already gone.
            let _ = process.kill();
            let _ = process.wait();
        }
    }

    fn kernel_file(&self, name: &str) -> Option<String> {
        fs::read_to_string(format!("/proc/{}/{name}", self.process.as_ref()?.id())).ok()
    }

    fn end_of_log(&self) -> String {
        let text = fs::read_to_string(self.folder.with_extension("log")).unwrap_or_default();
        let lines: Vec<_> = text.lines().collect();
        lines[lines.len().saturating_sub(5)..].join("\n")
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}
