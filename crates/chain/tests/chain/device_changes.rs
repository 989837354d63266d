//! Replacing a device: who must approve, when it takes effect, and whose seals count before and after.

use chain::testing::{Network, Setup, account, device, producer};
use chain::{Action, Chain, DeviceProposal, Never, NotYet, Params, Request, RequestError, SealError};
use primitives::{Epoch, GenesisHash, Key, SecretKey};
use store::{MemoryStore, Store};

use crate::{body, last, offer, run};

const SEAT: u8 = 3;
const NEW: usize = 15;

/// The members of epoch 0 weigh 8, 6, 4 and 2.
pub(crate) fn signers(devices: usize, members: &[usize]) -> Vec<SecretKey> {
    (0..devices).map(device).chain(members.iter().copied().map(producer)).collect()
}

fn approve(net: &Network, chain: &mut Chain, proposal: DeviceProposal, signers: &[SecretKey]) {
    for signer in signers {
        chain.submit(chain.sign_approval(signer, proposal).unwrap()).unwrap();
    }
    net.grow(chain, [0]);
}

fn elect(net: &Network, chain: &mut Chain) -> Key {
    let left = net.genesis.params.closing_height(chain.open_election()).since(chain.tip().height);
    net.grow(chain, run(0, left as usize));
    chain.voters().devices()[usize::from(SEAT)]
}

/// Neither the mempool nor a block takes it.
#[track_caller]
pub(crate) fn assert_refused(
    net: &Network,
    chain: &mut Chain,
    by: &SecretKey,
    action: Action,
    why: RequestError,
) {
    let request = Request::sign(net.id(), by, chain.account(by.key()).nonce, action);
    let block = net.block(&chain.tip_header(), 0, body([request.clone()]));
    assert_eq!(offer(net, chain, &block), Err(chain::InvalidBlock::Request(request.id(), why).into()));
    assert_eq!(chain.submit(request), Err(why));
}

fn approval(proposal: DeviceProposal, elected: u32) -> Action {
    Action::Approve { proposal, elected: Epoch(elected) }
}

#[test]
fn a_change_needs_the_normal_quorum_of_each_layer() {
    let net = Network::default();
    let seated = |devices, members: &[usize]| {
        let mut chain = net.chain();
        approve(&net, &mut chain, net.proposal(&net.chain(), SEAT, NEW), &signers(devices, members));
        elect(&net, &mut chain) == device(NEW).key()
    };

    assert!(seated(11, &[0, 2]));
    assert!(!seated(15, &[0, 3]), "exactly half of the weight");
    assert!(!seated(10, &[0, 1, 2, 3]));
}

#[test]
fn approvals_of_different_changes_do_not_add_up() {
    let (net, all) = (Network::default(), signers(15, &[0, 1, 2, 3]));
    let mut chain = net.chain();
    let [one, other] = [SEAT, SEAT + 1].map(|seat| net.proposal(&chain, seat, NEW));
    approve(&net, &mut chain, one, &all[..15]);
    approve(&net, &mut chain, other, &all[15..]);

    assert_eq!((chain.device_changes().count(), chain.proposed_changes().len()), (0, 2));
    assert_refused(&net, &mut chain, &producer(0), approval(one, 0), RequestError::StaleApproval);
}

#[test]
fn approvals_lapse_at_an_election_and_cannot_be_replayed_after_it() {
    let net = Network::default();
    let (mut chain, proposal) = (net.chain(), net.proposal(&net.chain(), SEAT, NEW));
    approve(&net, &mut chain, proposal, &signers(10, &[0, 1]));
    elect(&net, &mut chain);

    assert_refused(&net, &mut chain, &device(11), approval(proposal, 0), RequestError::StaleApproval);
    assert_refused(&net, &mut chain, &producer(1), approval(proposal, 1), RequestError::NotAnApprover);
    approve(&net, &mut chain, proposal, &[device(10), producer(0)]);
    assert_eq!(chain.device_changes().count(), 0);
    approve(&net, &mut chain, proposal, &signers(10, &[]));
    assert_eq!(chain.device_changes().count(), 1);
}

#[test]
fn a_change_waits_out_its_delay_and_no_other_is_approved_meanwhile() {
    let params = Params { device_change_delay_seconds: 1_500, ..Setup::default().params };
    let net = Network::new(&Setup { params, ..Setup::default() });
    let mut chain = net.chain();
    approve(&net, &mut chain, net.proposal(&net.chain(), SEAT, NEW), &signers(11, &[0, 1]));
    let (due, second) = (chain.tip_header().slot.plus(1_500), net.proposal(&chain, 4, NEW + 1));

    let mut waited = 0;
    while elect(&net, &mut chain) != device(NEW).key() {
        waited += 1;
        assert!(chain.tip_header().slot < due);
        assert_refused(&net, &mut chain, &device(0), approval(second, waited), RequestError::StaleApproval);
    }

    assert!(waited > 0 && chain.tip_header().slot >= due);
    let retired = device(SEAT.into());
    assert_refused(&net, &mut chain, &retired, approval(second, waited + 1), RequestError::NotAnApprover);
    assert!(chain.sign_approval(&device(NEW), second).is_ok());
}

#[test]
fn a_void_election_brings_no_new_device() {
    let params = Params { epoch_blocks: 400, ..Setup::default().params };
    let net = Network::new(&Setup { params, ..Setup::default() });
    let mut chain = net.chain();
    approve(&net, &mut chain, net.proposal(&net.chain(), SEAT, NEW), &signers(11, &[0, 1]));
    let late = net.ticket(0, chain.tip_header().slot.plus(100_000));
    let block = chain.build_block(late, producer(0).key(), &producer(0), &net.peg).unwrap();
    net.feed(&mut chain, [&block]);

    assert_eq!(elect(&net, &mut chain), device(SEAT.into()).key());
    assert_eq!(chain.void_elections().count(), 1);
    assert_eq!(elect(&net, &mut chain), device(NEW).key());
}

#[test]
fn the_new_device_must_have_signed_this_very_change_for_this_network() {
    let net = Network::default();
    let (mut chain, good) = (net.chain(), net.proposal(&net.chain(), SEAT, NEW));
    let sign = |network, number, seat| DeviceProposal::sign(network, &device(NEW), number, seat);

    for other in [sign(GenesisHash([0; 32]), 1, SEAT), sign(net.id(), 2, SEAT), sign(net.id(), 1, 0)] {
        let forged = approval(DeviceProposal { proof: other.proof, ..good }, 0);
        assert_refused(&net, &mut chain, &device(0), forged, RequestError::BadSignature);
    }
    for (proposal, why) in [
        (sign(net.id(), 2, SEAT), RequestError::NotTheNextChange { next: 1 }),
        (sign(net.id(), 1, 15), RequestError::NoSuchSeat(15)),
    ] {
        assert_refused(&net, &mut chain, &device(0), approval(proposal, 0), why);
    }
    assert_refused(&net, &mut chain, &account(0), approval(good, 0), RequestError::NotAnApprover);
}

#[test]
fn a_key_is_a_device_once_and_never_also_a_producer() {
    let net = Network::default();
    let (mut chain, advertise) = (net.chain(), || Action::Advertise { replaces: None });
    net.replace_device(&mut chain, SEAT, NEW);
    let (retired, elected) = (device(SEAT.into()), chain.voters().epoch().0);

    for used in [&retired, &device(NEW), &device(0), &producer(3)] {
        let proposal = DeviceProposal::sign(net.id(), used, 2, 5);
        assert_refused(&net, &mut chain, &device(0), approval(proposal, elected), RequestError::KeyInUse);
    }
    let proposal = net.proposal(&chain, 5, NEW + 1);
    approve(&net, &mut chain, proposal, &[device(0)]);
    for key in [&retired, &device(NEW), &device(NEW + 1)] {
        assert_refused(&net, &mut chain, key, advertise(), RequestError::DeviceKey);
    }
}

#[test]
fn a_reorg_undoes_approvals_and_a_restart_does_not() {
    let (net, store) = (Network::default(), MemoryStore::shared());
    let mut chain = net.open(store.clone());
    approve(&net, &mut chain, net.proposal(&net.chain(), SEAT, NEW), &signers(11, &[0, 1]));
    net.feed(&mut chain, &net.branch(&net.genesis.header(), run(1, 2)));
    assert_eq!((chain.incoming_device(), chain.proposed_changes().len()), (None, 0));

    net.grow(&mut chain, run(0, 12));
    net.seal_deep(&mut chain);
    store.sync().unwrap();
    let mut chain = net.open(store.after_crash());
    assert_eq!(elect(&net, &mut chain), device(NEW).key());
}

#[test]
fn the_outgoing_devices_seat_the_new_one_and_the_retired_one_counts_in_no_later_seal() {
    let net = Network::default();
    let (mut chain, mut behind) = (net.chain(), net.chain());
    let (blocks, seals) = net.replace_device(&mut chain, SEAT, NEW);
    net.feed(&mut behind, &blocks);
    let [seating] = <[_; 1]>::try_from(seals).unwrap();
    let early = net.commit_by(chain.federation(), seating.statement.clone(), seating.attestations.clone());
    assert_eq!(behind.add_seal(early), Err(Never::BadCommit(SEAT).into()));

    let next = net.grow(&mut chain, [0]);
    let seal = net.seal(&chain, chain.deep());
    let late = net.commit(seal.statement.clone(), seal.attestations.clone());
    assert_eq!(chain.add_seal(late), Err(Never::BadCommit(SEAT).into()));

    net.feed(&mut behind, &next);
    assert_eq!(behind.add_seal(seal.clone()), Err(NotYet::MissedOffice(Epoch(1)).into()));
    [seating, seal].into_iter().for_each(|seal| _ = behind.add_seal(seal).unwrap());
}

#[test]
fn a_retired_device_raises_no_alarm_and_another_epochs_seal_is_no_forgery() {
    let net = Network::default();
    let (mut chain, mut rival) = (net.chain(), net.chain());
    net.replace_device(&mut chain, SEAT, NEW);
    let fork = net.grow(&mut rival, run(1, 2));
    let by_the_old_devices = net.seal(&rival, last(&fork).id());

    assert_eq!(chain.add_seal(by_the_old_devices.clone()), Err(SealError::Never(Never::Conflicting)));
    assert_eq!(chain.conflict(), None);

    let chain::Seal { statement, attestations, .. } = by_the_old_devices;
    _ = chain.add_seal(net.commit_by(chain.federation(), statement, attestations));
    assert!(chain.conflict().is_some());
}

#[test]
fn a_member_of_genesis_must_be_advertised_so_that_it_cannot_become_a_device() {
    let mut genesis = Setup::default().genesis();
    genesis.advertised.retain(|key| *key != producer(1).key());
    assert!(matches!(genesis.check(), Err(chain::GenesisError::UnadvertisedMember(_))));
}
