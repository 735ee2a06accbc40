//! Copies on a worker's shelf. Here a copy differs from its original, to show which was read.

use std::ops::Range;

use bytes::Bytes;
use crossdock_protocol::{Holder, Secret};
use crossdock_storage::Storage;
use crossdock_store::{Shelf, ShelfConfig, TestStore};
use tokio::runtime::Runtime;

const PATH: &str = "spool/q/1/0.0.0";
const BYTES: usize = 100_000;
const ORIGINAL: u8 = 1;
const COPY: u8 = 2;

struct Rig {
    store: TestStore,
    runtime: Runtime,
}

impl Rig {
    fn new() -> Self {
        let runtime = Runtime::new().unwrap();
        let store = runtime.block_on(TestStore::start());
        runtime.block_on(store.storage().put(PATH, vec![ORIGINAL; BYTES].into())).unwrap();
        Self { store, runtime }
    }

    fn shelf(&self, change: impl FnOnce(&mut ShelfConfig)) -> Shelf {
        let mut config = ShelfConfig {
            host: self.store.address().ip().to_string(),
            folder: std::env::temp_dir(),
            secret: TestStore::secret(),
            encrypted: false,
            limit_bytes: BYTES as u64,
            most_connections: 4,
        };
        change(&mut config);
        Shelf::new(config, self.runtime.handle().clone())
    }

    fn reader(&self, encrypted: bool) -> Storage {
        self.store.storage().with_holders(&TestStore::secret(), encrypted)
    }

    /// Which of the two a new reader gets.
    fn read(&self, holder: Holder, encrypted: bool) -> u8 {
        let range = |range: Range<u64>| (PATH.to_owned(), range);
        let (holders, ranges) =
            ([Some(holder), None, Some(holder)], [range(5..90_000), range(0..3), range(1..2)]);
        let found = self.runtime.block_on(self.reader(encrypted).get_ranges_from(&holders, &ranges)).unwrap();
        let which = found[0][0];
        assert!(found == [vec![which; 89_995], vec![ORIGINAL; 3], vec![which]]);
        which
    }
}

fn keep(shelf: &Shelf) -> Option<Holder> {
    shelf.keep(PATH.into(), &[Bytes::from(vec![COPY; 7]), Bytes::from(vec![COPY; BYTES - 7])])
}

#[test]
fn a_copy_is_read_until_it_is_discarded_and_its_room_is_used_again() {
    let rig = Rig::new();
    for encrypted in [false, true] {
        let shelf = rig.shelf(|config| config.encrypted = encrypted);
        let holder = keep(&shelf).unwrap();
        assert_eq!(shelf.keep("spool/q/2/0.0.0".into(), &[Bytes::from_static(b"more")]), None);
        shelf.discard("spool/q/10");
        assert_eq!(rig.read(holder, encrypted), COPY);
        shelf.discard("spool/q/1");
        assert_eq!(rig.read(holder, encrypted), ORIGINAL);
        assert_eq!(keep(&shelf), Some(holder));
        drop(shelf);
        assert_eq!(rig.read(holder, encrypted), ORIGINAL);
    }
}

#[test]
fn a_shelf_that_is_not_the_one_named_or_will_not_serve_is_passed_over() {
    let rig = Rig::new();
    let successor = rig.shelf(|_| {});
    let holder = keep(&successor).unwrap();
    assert_eq!(rig.read(Holder { identity: !holder.identity, ..holder }, false), ORIGINAL);
    let changes: [fn(&mut ShelfConfig); 3] = [
        |config| config.secret = Secret::new("another cluster's secret"),
        |config| config.encrypted = true,
        |config| config.most_connections = 0,
    ];
    for change in changes {
        let shelf = rig.shelf(change);
        assert_eq!(rig.read(keep(&shelf).unwrap(), false), ORIGINAL);
    }
}

#[test]
fn a_silent_holder_is_waited_for_only_once() {
    let rig = Rig::new();
    let silent = std::net::TcpListener::bind((rig.store.address().ip(), 0)).unwrap();
    let (holders, reader) =
        ([Some(Holder { address: silent.local_addr().unwrap(), identity: 1 })], rig.reader(false));
    for _ in 0..5 {
        let found = rig.runtime.block_on(reader.get_ranges_from(&holders, &[(PATH.into(), 0..1)]));
        assert_eq!(found.unwrap(), [vec![ORIGINAL]]);
    }
    silent.set_nonblocking(true).unwrap();
    assert_eq!(silent.incoming().map_while(Result::ok).count(), 1);
}
