//! A worker leaves as soon as its sentinel closes.

use crossdock_protocol::WorkerId;
use crossdock_protocol::messages::{ToCoordinator, ToWorker};
use crossdock_store::TestStore;

use crate::rig::{Puppet, Rig, registration, until};

#[tokio::test]
async fn only_a_workers_own_sentinel_ends_its_registration() {
    let rig = Rig::start().await;
    let _still_connected = Puppet::join(&rig.coordinator, registration(None)).await.unwrap();
    let address = rig.coordinator.address().to_string();
    let own = registration(None).incarnation;
    for incarnation in [own + 1, own] {
        let mut link =
            crossdock_link::connect::<ToCoordinator, ToWorker>(&address, &TestStore::secret()).await.unwrap();
        link.sender.send(&ToCoordinator::Sentinel { worker: WorkerId(1), incarnation }).await.unwrap();
        assert_eq!(link.receiver.receive().await.is_ok(), incarnation == own);
        assert_eq!(rig.coordinator.workers().len(), 1);
    }
    until(async || rig.coordinator.workers().is_empty()).await;
}
