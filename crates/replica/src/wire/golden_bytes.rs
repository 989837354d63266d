//! Pins the bytes of every message.

use chain::Body;
use chain::testing::{Network, Setup, device, federation};
use primitives::{BasaltHeight, Epoch, Height, Sats};

use super::*;

#[derive(BorshSerialize, BorshDeserialize)]
struct Advertised(
    #[borsh(serialize_with = "write_sync_state", deserialize_with = "read_sync_state")] SyncState,
);

/// No two flags have the same value in both samples.
fn status(net: &Network, timestamp: Timestamp, block: &Block, is_signer: bool) -> Status {
    Status {
        network: net.id().into(),
        timestamp,
        echo: Some(Timestamp { run: 6, at: Millis(7) }),
        wants_reply: true,
        tip: block.id(),
        seal: SealNumber(8),
        sealed: block.header.parent_id(),
        offices: OfficeSummary::of([0, 1, 3].map(Epoch)),
        sync_state: SyncState::CatchingUp,
        has_lease: !is_signer,
        is_signer,
        knows_keys: false,
        derived: Some(Epoch(11)),
    }
}

fn announcement(outpoint: bitcoin::OutPoint) -> policy::view::announcement::Announcement {
    let terms = vault::AddressTerms::numbered(device(2).key(), Sats(14), 15);
    let deposit = policy::tx::deposit::Deposit::new(outpoint, Sats(13), terms);
    policy::view::announcement::Announcement { epoch: Epoch(15), deposit }
}

const ENROLMENT: chain::Enrolment =
    chain::Enrolment { key: Key([0x4b; 32]), signature: Signature([0x54; 64]) };

fn snapshot_signature(block: &Block) -> chain::SnapshotSignature {
    let commitment = snapshot::Commitment {
        block: block.id(),
        basalt_height: BasaltHeight(16),
        basalt_block: bitcoin::hashes::Hash::from_byte_array([0xba; 32]),
        root: Digest([0x70; 32]),
    };
    chain::SnapshotSignature { commitment, seat: vault::Seat::Member(17), signature: Signature([0x54; 64]) }
}

fn messages_of_a_recovery(net: &Network, block: BlockId) -> [Direct; 8] {
    let (challenge, basalt, signature) = (Digest([0xc7; 32]), BasaltHeight(10), Signature([0x54; 64]));
    let footing = signer::Footing {
        challenge,
        seal: (Epoch(6), SealNumber(8)),
        basalt,
        can_vote: true,
        floor: Some(block),
    };
    let certificate = signer::Certificate {
        key: Key([0x4b; 32]),
        start: signer::Start { history: 12, number: 13 },
        signature,
    };
    [
        Direct::AskMembers { challenge, block },
        Direct::Vouch(Vouch::sign(net.id(), &device(1), challenge, block, basalt)),
        Direct::NoVouch(signer::Objection::Rival.code()),
        Direct::AskFloors(challenge),
        Direct::Floor(SignedFooting { footing, certificate, signature }.into()),
        Direct::RecoveryVote { floor: block, signature },
        Direct::Seatings(vec![(Epoch(6), challenge)]),
        Direct::OfferFloor(block),
    ]
}

fn check_whether_it_differs(gossip: &Gossip) {
    let differs = matches!(gossip, Gossip::Seal(_) | Gossip::Requests { .. } | Gossip::CompactBlock { .. });
    assert_eq!(differs_between_nodes(&gossip.encode()), differs);
}

/// The `golden` crate has the samples of what these messages carry.
#[test]
fn gossip_and_direct_messages() {
    let net = Network::new(&Setup { weights: vec![1], federation: federation(3, 3, 2), ..Setup::default() });
    let (chain, block) = (net.chain(), net.block(&net.genesis.header(), 0, Body::default()));
    let (seal, requests) = (net.seal(&chain, block.id()), vec![net.withdrawal(0, 1, Sats(50_000))]);
    let candidate = signer::Candidate { statement: seal.statement.clone(), attestations: Vec::new() };
    let lock = Arc::new(signer::Lock { candidate, polka: signer::Polka { round: 3, prevotes: Vec::new() } });
    let timestamp = Timestamp { run: 4, at: Millis(5) };
    let outpoint = bitcoin::OutPoint { vout: 12, ..bitcoin::OutPoint::null() };
    let compact = CompactBlock { rest: block.clone(), tags: vec![Some(Tag::of(&requests[0])), None] };
    let gossip = [
        Gossip::Block(block.clone()),
        Gossip::Seal(seal.clone()),
        Gossip::Requests { salt: timestamp, requests: requests.clone() },
        Gossip::Polka { salt: timestamp, lock: lock.clone() },
        Gossip::Deposits { salt: timestamp, announcements: vec![announcement(outpoint)] },
        Gossip::CompactBlock { salt: timestamp, block: compact.clone() },
        Gossip::SnapshotSignature { salt: timestamp, signature: snapshot_signature(&block) },
        Gossip::Enrolment { salt: timestamp, enrolment: ENROLMENT },
    ];
    gossip.iter().for_each(check_whether_it_differs);
    let message = cosign::protocol::message::Message::Nonces {
        session: cosign::protocol::message::SessionId(primitives::Digest([0x5e; 32])),
        nonces: cosign::protocol::message::Nonces(Vec::new()),
    };
    let direct = [
        Direct::Status(status(&net, timestamp, &block, true)),
        Direct::Status(status(&net, timestamp, &block, false)),
        Direct::Presence(vec![(device(0).key(), Signature([0x51; 64]))]),
        Direct::GetBlocks(GetBlocks {
            timestamp,
            locator: vec![chain.tip()],
            toward: Some(block.id()),
            seals: SealsHeld { office: Epoch(3), number: SealNumber(8), skipped: vec![Epoch(2)] },
        }),
        Direct::Batch(Batch { echo: timestamp, blocks: vec![block.clone()], seals: vec![seal.clone()] }),
        Direct::Block(block),
        Direct::Seal(seal),
        Direct::Requests(requests.clone()),
        Direct::Sealing(seal::Message::Lock(lock)),
        Direct::Cosign { from: device(1).key(), message, origin: None },
        Direct::Settlement(Arc::new(custody::testing::settlement(outpoint))),
        Direct::Offer(Extension::default()),
        Direct::RollCall(RollCall::Ask(Digest([0xc4; 32]))),
        Direct::Recall(Recall::Ask(timestamp, Digest([0xc5; 32]))),
        Direct::Undone(Undone::Want(Vec::new())),
        Direct::Inventory(Inventory::Offer(requests.iter().map(Tag::of).collect())),
        Direct::Inventory(Inventory::Want(requests.iter().map(Tag::of).collect())),
        Direct::WantBlock(compact.rest.id()),
        Direct::CompactBlock(compact.clone()),
        Direct::WantFilled { block: compact.rest.id(), places: vec![1, 258] },
        Direct::FilledBlock(compact),
        Direct::Abstain(Awaited {
            open: signer::Frontier { number: SealNumber(9), round: Some(3) },
            ahead: Some(2),
        }),
        Direct::RunsTwice,
        Direct::KeepWatches(Vec::new()),
        Direct::KeptWatches(Digest([0xc6; 32])),
        Direct::Knows(Rules::THIRD),
        Direct::Hindered(timestamp, 1),
    ];
    let direct = [direct.as_slice(), &messages_of_a_recovery(&net, chain.tip())].concat();
    let mut samples = golden::Samples::default();
    samples.variants("gossip", &gossip);
    // Variant 9 is for attacks in tests, and no part of the protocol.
    samples.variants_but("direct", &direct, &[9]);
    let states = [SyncState::Ready, SyncState::CatchingUp, SyncState::Behind].map(Advertised);
    samples.variants("sync state", &states);
    samples.bytes("what a presence signs", &crate::presence::digest(net.id(), crate::PeerId([0x1d; 32])).0);
    samples.compare("wire-replica.hex");
}

#[test]
fn envelopes() {
    let net = Network::default();
    let block = net.block(&net.genesis.header(), 0, Body::under(Rules::THIRD));
    let requests = vec![net.withdrawal(0, 1, Sats(50_000))];
    let gossip = Gossip::Requests { salt: Timestamp { run: 4, at: Millis(5) }, requests: requests.clone() };
    let (gossip, direct) =
        (gossip.encode_under(Rules::THIRD), Direct::Requests(requests).encode_under(Rules::THIRD));
    assert!(
        is_gossip_of_requests(&gossip)
            && differs_between_nodes(&gossip)
            && is_rebroadcast_of_requests(&direct)
    );
    let mut samples = golden::Samples::default();
    samples.bytes("a block under the third rules", &Gossip::Block(block).encode());
    samples.bytes("requests under them", &gossip);
    samples.compare("wire-envelopes.hex");
}

#[test]
fn what_release_0_3_0_cannot_read_of_spenders_is_neither_sent_nor_taken_outside_an_envelope() {
    let net = Network::default();
    let (cold, hot) = (chain::testing::account(0), chain::testing::account(1).key());
    let plain = net.withdrawal(0, 1, Sats(50_000));
    let appointment = chain::Action::Appoint { spender: hot, daily_limit: Sats(1) };
    for new in [
        Request { spender: Some(hot), ..plain.clone() },
        Request::sign(net.id(), &cold, 0, appointment.clone()),
        Request::sign(net.id(), &cold, 0, appointment).into_duplicate(),
        Request::revocation(net.id(), &cold, hot),
    ] {
        let requests = vec![plain.clone(), new];
        let block =
            net.block(&net.genesis.header(), 0, Body { requests: requests.clone(), ..Body::default() });
        for gossip in
            [Gossip::Requests { salt: Timestamp { run: 4, at: Millis(5) }, requests }, Gossip::Block(block)]
        {
            assert_eq!(envelope::open(&gossip.encode_under(Rules::SECOND)).0, Some(Rules::THIRD));
            assert!(!gossip.contents().fits(None));
        }
    }
}

#[test]
fn messages_about_undone_credits() {
    let tx = bitcoin::Transaction {
        version: bitcoin::transaction::Version::TWO,
        lock_time: bitcoin::absolute::LockTime::ZERO,
        input: vec![bitcoin::TxIn::default()],
        output: vec![],
    };
    let mut samples = golden::Samples::default();
    let wanted = vec![Wanted(tx.compute_txid())];
    samples.variants(
        "undone",
        &[
            Undone::Want(wanted.clone()),
            Undone::Transaction(tx),
            Undone::WantPayments(wanted),
            Undone::Payments(Vec::new()),
        ],
    );
    samples.compare("wire-undone.hex");
}

#[test]
fn roll_calls_and_recalls() {
    let (network, timestamp) = (GenesisHash([0x9e; 32]), Timestamp { run: 4, at: Millis(5) });
    let challenge = Digest([0xc4; 32]);
    let word = Word {
        device: 2,
        assurance: signer::Assurance::Full,
        office: Epoch(6),
        seal: SealNumber(8),
        sealed: Height(7),
        height: Height(9),
        block: primitives::BlockHash([0xb9; 32]),
        seating: SealNumber(11),
        basalt: BasaltHeight(10),
        certificate: signer::Certificate {
            key: Key([0x4b; 32]),
            start: signer::Start { history: 12, number: 13 },
            signature: Signature([0x53; 64]),
        },
        signature: Signature([0x52; 64]),
    };
    let roll_call = [
        RollCall::Ask(challenge),
        RollCall::Answer { challenge, path: vec![Digest([0xc5; 32])], words: vec![word] },
        RollCall::Call(challenge),
        RollCall::Word { challenge, word },
    ];
    let testimony = signer::Testimony {
        is_warm: false,
        has_record: true,
        may_be_a_seal_ahead: false,
        rounds_ahead: 2,
        emergency: Some(Epoch(4)),
        seal: (Epoch(6), SealNumber(8)),
        basalt: BasaltHeight(10),
        voted: Some((3, signer::Phase::Precommit)),
        frontier: Some(signer::Frontier { number: SealNumber(9), round: Some(4) }),
        lock: None,
        signed: vec![[0xb1; 32]],
    };
    let challenge = Digest([0xc5; 32]);
    let sworn = Sworn { challenge, testimony, proof: Some((word.certificate, word.signature)) };
    let recall = [Recall::Ask(timestamp, challenge), Recall::Answer { echo: timestamp, sworn: sworn.into() }];
    let mut samples = golden::Samples::default();
    samples.variants("roll call", &roll_call);
    samples.variants("recall", &recall);
    samples.bytes("what a word signs", &word.digest(network, challenge).0);
    let certificate = word.signed_by(&chain::testing::device(2), network, challenge).certificate;
    samples.bytes("a certificate", &borsh::to_vec(&certificate).unwrap());
    let origin = signer::Origin::forged(&device(2), network, (word.office, word.basalt), &challenge);
    samples.bytes("the origin of a message", &borsh::to_vec(&origin).unwrap());
    samples.bytes("a branch of challenges", &crate::sync::parent(challenge, Digest([0xc5; 32])).0);
    samples.compare("wire-roll-calls.hex");
}
