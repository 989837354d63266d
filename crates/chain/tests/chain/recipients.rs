//! A withdrawal to the vault's own address, which its owner would lose to the reserve.

use bitcoin::ScriptBuf;
use chain::testing::Kept;
use chain::testing::{Network, Setup, account, recipient};
use chain::{Added, Block, CHAIN_VERSION, Chain, Genesis, Request, RequestError, Rules};
use primitives::{BasaltHeight, Digest, Epoch, Sats};

use crate::{body, offer, run};

/// The chain does not derive addresses, so any script can stand for that of a set.
fn vault(set: u8) -> ScriptBuf {
    recipient((100 + set).into())
}

fn founded(version: u32, named: u8) -> Network {
    let mut net = Network::with(Genesis { version, ..Setup::default().genesis() });
    net.peg.named = Some((0..named).map(vault).collect());
    net
}

/// A network under the first rules, as a node sees it that parks no block for its recipients.
fn unaware() -> Network {
    Network::with(Genesis { version: 4, ..Setup::default().genesis() })
}

fn withdrawal(net: &Network, chain: &Chain, to: ScriptBuf) -> Request {
    Request::withdraw(net.id(), &account(0), chain.account(account(0).key()).nonce, to, Sats(50_000))
}

/// The block of a producer whose own software takes any recipient.
fn paying(net: &Network, chain: &Chain, to: ScriptBuf) -> Block {
    net.block(&chain.tip_header(), 0, body([withdrawal(net, chain, to)]))
}

fn is_parked(net: &Network, chain: &mut Chain, to: ScriptBuf) -> bool {
    let block = paying(net, chain, to);
    offer(net, chain, &block).unwrap() == Added::Parked
}

#[test]
fn only_a_new_genesis_starts_under_the_second_rules_and_the_released_ones_keep_their_hashes() {
    for (version, tag, rules) in
        [(3, "genesis-2", Rules::FIRST), (4, "genesis-4", Rules::FIRST), (5, "genesis-5", Rules::SECOND)]
    {
        let net = founded(version, 1);
        assert_eq!((net.id().0, net.chain().rules()), (Digest::of(tag, &*net.genesis).0, rules));
    }
    assert_eq!([6, CHAIN_VERSION].map(|it| founded(it, 1).chain().rules()), [Rules::THIRD, Rules::FOURTH]);
}

#[test]
fn a_block_cannot_record_a_withdrawal_to_the_vault() {
    let net = founded(CHAIN_VERSION, 1);
    let mut chain = net.chain();
    let lost = withdrawal(&net, &chain, vault(0)).id();
    assert!(is_parked(&net, &mut chain, vault(0)));
    chain.retry(Network::LATE, &net.peg);
    net.grow(&mut chain, run(1, 13));
    net.seal_deep(&mut chain);

    assert_eq!(chain.request_status(lost), None);
    assert!(!is_parked(&net, &mut chain, recipient(0)));
}

#[test]
fn the_rule_covers_every_set_up_to_the_holder_and_a_node_that_lacks_their_addresses_waits() {
    let mut net = founded(CHAIN_VERSION, 1);
    let mut chain = net.chain();
    net.grow(&mut chain, run(0, 3 * net.genesis.params.epoch_blocks as usize));
    (net.peg.buried, net.peg.holders) = (Some(BasaltHeight(5)), [(BasaltHeight(5), Epoch(2))].into());
    net.grow(&mut chain, [0]);

    let honest = paying(&net, &chain, recipient(0));
    assert_eq!(offer(&net, &mut chain, &honest), Ok(Added::Parked));
    (net.peg.buried, net.peg.named) = (Some(BasaltHeight(6)), Some((0..4).map(vault).collect()));
    assert_eq!(chain.retry(Network::LATE, &net.peg).connected, [honest.id()]);

    // Nodes differ on whether the last address is named yet, so it must not count.
    assert_eq!([0, 1, 2, 3].map(|set| is_parked(&net, &mut chain, vault(set))), [true, true, true, false]);
}

#[test]
fn under_the_first_rules_such_a_block_is_parked_too_unless_an_older_release_has_had_it_sealed() {
    let net = founded(4, 1);
    let (mut chain, older) = (net.chain(), unaware());
    let (mut history, block) = (older.chain(), paying(&net, &chain, vault(0)));
    older.feed(&mut history, [&block]);
    let later = older.grow(&mut history, run(1, 12));
    older.seal_deep(&mut history);

    assert_eq!(offer(&net, &mut chain, &block).unwrap(), Added::Parked);
    net.feed(&mut chain, &later);
    assert_eq!(chain.tip(), net.genesis.header().id());
    chain.add_seal(history.last_seal().unwrap().clone()).unwrap();
    chain.retry(Network::LATE, &net.peg);
    assert_eq!((chain.sealed(), chain.tip()), (history.sealed(), history.tip()));
}

/// If the pools with an older release have most of the hashrate and five devices have upgraded, neither side can make that seal.
#[test]
#[should_panic(expected = "the two releases stay apart")]
fn under_the_first_rules_such_a_block_does_not_split_the_releases_while_nothing_is_sealed() {
    let (net, older) = (founded(4, 1), unaware());
    let (mut chain, mut history) = (net.chain(), older.chain());
    let block = paying(&net, &chain, vault(0));
    older.feed(&mut history, [&block]);
    let later = older.grow(&mut history, run(1, 100));

    net.feed(&mut chain, [&block].into_iter().chain(&later));
    chain.retry(Network::LATE, &net.peg);

    assert!(chain.tip() == history.tip(), "the two releases stay apart");
}

#[test]
fn under_any_rules_the_mempool_drops_such_a_withdrawal_and_takes_it_neither_again_nor_from_a_reorg() {
    let net = unaware();
    let (mut chain, mut rival) = (net.chain(), net.chain());
    let request = withdrawal(&net, &chain, vault(0));
    chain.submit(request.clone()).unwrap();

    chain.refuse_recipient(&vault(0));
    assert_eq!(chain.pending_count(), 0);
    assert_eq!(chain.submit(request.clone()), Err(RequestError::RecipientIsVault));

    assert!(!is_parked(&net, &mut chain, vault(0)));
    net.feed(&mut chain, &net.grow(&mut rival, run(1, 2)));
    assert_eq!(chain.request_status(request.id()), None);
}

#[test]
fn a_block_cannot_record_a_withdrawal_to_winners_that_the_baton_has_yet_to_reach() {
    let net = founded(CHAIN_VERSION, 1);
    let mut chain = net.chain();
    net.grow(&mut chain, run(0, net.genesis.params.epoch_blocks as usize + 12));
    net.seal_deep(&mut chain);
    let winners = vault::testing::derived(&chain.office().signers);
    chain.refuse_derived(&winners);

    let winners = winners.script_pubkey().to_owned();
    assert!(is_parked(&net, &mut chain, winners), "its owner loses it to the reserve");
}

/// A chain whose first election is `depth` deep, and the winners' vault.
fn with_winners(net: &Network, depth: usize) -> (Chain, vault::Vault) {
    let mut chain = net.chain();
    net.grow(&mut chain, run(0, net.genesis.params.epoch_blocks as usize + depth - 1));
    let winners = vault::testing::derived(chain.newest_election(chain.tip()).unwrap());
    (chain, winners)
}

#[test]
fn a_node_that_derives_an_address_late_leaves_a_block_that_paid_it() {
    for depth in [1, 11, 12] {
        let net = founded(CHAIN_VERSION, 1);
        let (mut chain, winners) = with_winners(&net, depth);
        let before = chain.tip();
        assert!(!is_parked(&net, &mut chain, winners.script_pubkey().to_owned()));
        net.grow(&mut chain, run(0, 2));

        chain.refuse_derived(&winners);
        chain.retry(Network::LATE, &net.peg);

        assert_eq!(chain.tip(), before);
    }
}

#[test]
fn the_address_of_winners_that_lost_a_reorg_splits_no_nodes() {
    let net = founded(CHAIN_VERSION, 1);
    let ((_, losers), mut chain) = (with_winners(&net, 4), net.chain());
    chain.refuse_derived(&losers);
    net.grow(&mut chain, run(1, net.genesis.params.epoch_blocks as usize + 12));
    net.seal_deep(&mut chain);

    assert!(!is_parked(&net, &mut chain, losers.script_pubkey().to_owned()));
}

#[test]
fn overtaken_winners_count_again_once_a_later_set_is_in_office() {
    let net = founded(CHAIN_VERSION, 1);
    let (mut chain, overtaken) = with_winners(&net, 12);
    chain.refuse_derived(&overtaken);
    net.grow(&mut chain, run(0, net.genesis.params.epoch_blocks as usize));
    chain.retry(Network::LATE, &net.peg);
    let before = chain.tip();
    assert!(!is_parked(&net, &mut chain, overtaken.script_pubkey().to_owned()));

    net.seal_deep(&mut chain);
    chain.retry(Network::LATE, &net.peg);

    assert_eq!(chain.tip(), before);
}

#[test]
fn a_fork_below_the_tip_cannot_pay_a_set_that_has_just_taken_office() {
    let net = founded(CHAIN_VERSION, 1);
    let (mut chain, winners) = with_winners(&net, 12);
    chain.refuse_derived(&winners);
    net.seal_deep(&mut chain);
    let request = withdrawal(&net, &chain, winners.script_pubkey().to_owned());

    for depth in 1..12 {
        let parent = chain.header_at(chain.tip().height.minus(depth)).unwrap();
        assert_eq!(
            offer(&net, &mut chain, &net.block(&parent, 1, body([request.clone()]))),
            Ok(Added::Parked)
        );
    }
}

/// An address that depended on the hash of its election's last block could not be foreseen.
#[test]
#[should_panic(expected = "the reserve keeps that withdrawal")]
fn no_withdrawal_to_foreseen_winners_stands_beside_their_election() {
    let net = founded(CHAIN_VERSION, 1);
    let ((_, foreseen), (mut chain, _)) = (with_winners(&net, 1), with_winners(&net, 0));
    let block = paying(&net, &chain, foreseen.script_pubkey().to_owned());
    net.feed(&mut chain, [&block]);

    let winners = vault::testing::derived(chain.newest_election(block.id()).unwrap());
    chain.refuse_derived(&winners);
    chain.retry(Network::LATE, &net.peg);

    let pays_them = winners.script_pubkey() == foreseen.script_pubkey();
    assert!(!pays_them || chain.tip() != block.id(), "the reserve keeps that withdrawal");
}

/// An address does not exist until its election has closed, so its owner must have foreseen the very block that closes it.
#[test]
fn a_withdrawal_to_foreseen_winners_stands_in_the_block_that_elects_them_and_in_no_later_one() {
    let net = founded(CHAIN_VERSION, 1);
    let ((_, winners), (mut chain, _)) = (with_winners(&net, 1), with_winners(&net, 0));
    let block = paying(&net, &chain, winners.script_pubkey().to_owned());
    net.feed(&mut chain, [&block]);
    assert_eq!(chain.newest_election(block.id()), Some(winners.signers()));

    chain.refuse_derived(&winners);
    chain.retry(Network::LATE, &net.peg);

    assert_eq!(chain.tip(), block.id());
    assert!(is_parked(&net, &mut chain, winners.script_pubkey().to_owned()));
}
