//! The bulletin in which a separate signer tells its node how it is.
//!
//! Oracle: no bulletin makes a node that is catching up seem ready, hides one of its alarms, or makes its status unreadable.

use std::sync::LazyLock;

use api::{Status, SyncState};
use node::fuzzing::status_with;
use serde_json::json;

use crate::Outcome;
use crate::api_samples::sample;

static OWN: LazyLock<Status> =
    LazyLock::new(|| serde_json::from_value(sample("Status", 0)).expect("the sample is a status"));

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let bulletin = |choice| {
        json!({
            "status": sample("Status", choice), "signers": sample("Signers", choice), "absence": "is cold",
            "needs_operator": true, "key_operations": {"votes": 7}, "key_operation_time": 40,
        })
    };
    (0..6).map(|choice| bulletin(choice).to_string().into()).collect()
}

pub(crate) fn run(input: &[u8]) -> Outcome {
    let own = Status { sync_state: SyncState::CatchingUp, ..OWN.clone() };
    let Some(status) = status_with(own, input) else { return Outcome::Refused };
    assert_ne!(status.sync_state, SyncState::Ready);
    assert!(OWN.alarms.iter().all(|own| status.alarms.iter().any(|it| it.name == own.name)));
    serde_json::from_value::<Status>(json!(status)).expect("a client can read the status");
    Outcome::Taken
}
