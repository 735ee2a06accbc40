//! A cache of things that never change, with a hard limit on its size.
//!
//! Entries are evicted, least recently used first, in the same step that adds one. Callers who
//! miss the same key together share one load, so a burst of queries reads a footer once.

use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crossdock_protocol::Result;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

/// What an entry costs apart from its value. It also bounds the entries whose load failed.
const ENTRY_BYTES: usize = 256;

pub struct Cache<K, V> {
    limit_bytes: AtomicUsize,
    bytes_of: fn(&V) -> usize,
    state: Mutex<State<K, V>>,
}

struct State<K, V> {
    entries: HashMap<K, Entry<V>>,
    by_last_use: BTreeMap<u64, K>,
    clock: u64,
    bytes: usize,
}

struct Entry<V> {
    value: Arc<OnceCell<V>>,
    bytes: usize,
    last_use: u64,
}

impl<K: Clone + Eq + Hash, V: Clone> Cache<K, V> {
    pub fn new(limit_bytes: usize, bytes_of: fn(&V) -> usize) -> Self {
        let state = State { entries: HashMap::new(), by_last_use: BTreeMap::new(), clock: 0, bytes: 0 };
        Self { limit_bytes: limit_bytes.into(), bytes_of, state: Mutex::new(state) }
    }

    pub fn get(&self, key: &K) -> Option<V> {
        self.state.lock().touch(key)?.value.get().cloned()
    }

    pub async fn get_or_load(&self, key: K, load: impl Future<Output = Result<V>>) -> Result<V> {
        let cell = self.cell(&key);
        if let Some(value) = cell.get() {
            return Ok(value.clone());
        }
        let value = cell.get_or_try_init(|| load).await?.clone();
        self.weigh(&key, &value);
        Ok(value)
    }

    pub fn insert(&self, key: K, value: V) {
        if self.cell(&key).set(value.clone()).is_ok() {
            self.weigh(&key, &value);
        }
    }

    pub fn remove_where(&self, is_unwanted: impl Fn(&K) -> bool) {
        let keys: Vec<_> = self.state.lock().entries.keys().filter(|key| is_unwanted(key)).cloned().collect();
        keys.iter().for_each(|key| self.remove(key));
    }

    pub fn remove(&self, key: &K) {
        let state = &mut *self.state.lock();
        if let Some(entry) = state.entries.remove(key) {
            state.by_last_use.remove(&entry.last_use);
            state.bytes -= entry.bytes;
        }
    }

    pub fn charged_bytes(&self) -> usize {
        self.state.lock().bytes
    }

    /// Evicts whatever no longer fits.
    pub fn set_limit(&self, limit_bytes: usize) {
        if self.limit_bytes.swap(limit_bytes, Relaxed) > limit_bytes {
            self.state.lock().shrink_to(limit_bytes);
        }
    }

    fn weigh(&self, key: &K, value: &V) {
        let bytes = ENTRY_BYTES + (self.bytes_of)(value);
        if bytes > self.limit_bytes.load(Relaxed) {
            // It could not stay, and would push out everything else first.
            return self.remove(key);
        }
        let state = &mut *self.state.lock();
        if let Some(entry) = state.entries.get_mut(key) {
            state.bytes = state.bytes - std::mem::replace(&mut entry.bytes, bytes) + bytes;
            state.shrink_to(self.limit_bytes.load(Relaxed));
        }
    }

    fn cell(&self, key: &K) -> Arc<OnceCell<V>> {
        let state = &mut *self.state.lock();
        if let Some(entry) = state.touch(key) {
            return entry.value.clone();
        }
        let value = Arc::new(OnceCell::new());
        state
            .entries
            .insert(key.clone(), Entry { value: value.clone(), bytes: ENTRY_BYTES, last_use: state.clock });
        state.by_last_use.insert(state.clock, key.clone());
        state.bytes += ENTRY_BYTES;
        state.shrink_to(self.limit_bytes.load(Relaxed));
        value
    }
}

impl<K: Eq + Hash, V> State<K, V> {
    fn touch(&mut self, key: &K) -> Option<&Entry<V>> {
        self.clock += 1;
        let entry = self.entries.get_mut(key)?;
        let key = self.by_last_use.remove(&std::mem::replace(&mut entry.last_use, self.clock))?;
        self.by_last_use.insert(self.clock, key);
        Some(entry)
    }

    fn shrink_to(&mut self, limit_bytes: usize) {
        while self.bytes > limit_bytes
            && let Some((_, key)) = self.by_last_use.pop_first()
        {
            self.bytes -= self.entries.remove(&key).map_or(0, |entry| entry.bytes);
        }
    }
}
