//! What a run tells whoever is watching it.

/// How far a run has come, for whoever is watching.
#[derive(Clone, Default)]
pub struct Progress {
    /// What it is doing.
    pub phase: Phase,
    /// How many of the events have fired.
    pub events_fired: usize,
    /// The first device's API, its operator's port and Basalt's controls, once they answer.
    pub clients: Option<(api::Client, api::Client, basalt::control::Client)>,
    /// The API of the last node, which holds no device's key.
    pub other_api: Option<api::Client>,
    /// The hash of the genesis that the run made. It is set together with `clients`.
    pub genesis: Option<primitives::GenesisHash>,
    /// What the node that is furthest along says.
    pub status: Option<api::Status>,
}

/// The parts of a run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    /// The processes are coming up.
    #[default]
    Starting,
    /// The events are firing.
    Playing,
    /// All have fired, and this is what the run waits for.
    Draining(String),
    /// The chains are being read and checked.
    Checking,
}
