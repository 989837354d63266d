//! The mempool does as little as it can at a block. Its answers must be those of one that goes over every request.

use chain::testing::{Network, Setup, account, producer, recipient};
use chain::{Action, Block, CHAIN_VERSION, Chain, Genesis, HOUR_SLOTS, Once, Params, Request};
use primitives::{Epoch, FeeRate, Key, Sats, SecretKey, Seq};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::watches::watch;
use crate::{offer, run};

const ACCOUNTS: usize = 2;

#[derive(Clone, Debug)]
enum Step {
    /// A request goes to the two nodes that are compared, or only to the miner.
    Send {
        wish: Wish,
        to_miner: bool,
    },
    Mine {
        hours_later: u64,
    },
    Price(u64),
    /// The miner's newest blocks lose to empty ones.
    Reorg(usize),
    Tidy,
}

#[derive(Clone, Debug)]
struct Wish {
    from: usize,
    /// 0 is the account's own key.
    signer: usize,
    kind: u8,
    reference: u8,
    amount: u64,
    max_fee: u64,
    lifetime: u64,
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let wish = (0..ACCOUNTS, 0..3_usize, 0..16_u8, 0..12_u8, 1_000..30_000_u64, 100..1_500_u64, 1..12_u64)
        .prop_map(|(from, signer, kind, reference, amount, max_fee, lifetime)| Wish {
            from,
            signer,
            kind,
            reference,
            amount,
            max_fee,
            lifetime,
        });
    let step = prop_oneof![
        12 => (wish, prop::bool::weighted(0.3)).prop_map(|(wish, to_miner)| Step::Send { wish, to_miner }),
        4 => prop_oneof![9 => Just(0), 1 => 1..30_u64].prop_map(|hours_later| Step::Mine { hours_later }),
        2 => (1..30_u64).prop_map(Step::Price),
        1 => (1..4_usize).prop_map(Step::Reorg),
        1 => Just(Step::Tidy),
    ];
    prop::collection::vec(step, 1..150)
}

fn spender(number: usize) -> SecretKey {
    account(100 + number)
}

fn request(net: &Network, chain: &Chain, wish: &Wish) -> Request {
    let (owner, amount, max_fee) = (account(wish.from), Sats(wish.amount), Sats(wish.max_fee));
    let withdraw = Action::Withdraw { script: recipient(0), amount: Sats(5_000), max_fee };
    let numbered = |action| Request::sign(net.id(), &owner, chain.next_nonce(owner.key()), action);
    let named = |action| {
        let signer = if wish.signer == 0 { owner.clone() } else { spender(wish.signer) };
        let once = Once::Named { last_height: chain.tip().height.plus(wish.lifetime) };
        let reference = wish.reference.to_string().parse().unwrap();
        Request::sign_for(net.id(), &signer, owner.key(), once, action, reference)
    };
    match wish.kind {
        0 => numbered(Action::Appoint { spender: spender(wish.signer).key(), daily_limit: amount }),
        1 => Request::revocation(net.id(), &owner, spender(wish.signer).key()),
        2 => numbered(withdraw),
        3 => {
            let watch = watch(0, 1..=1 << (10 + wish.reference));
            numbered(Action::Watch { fee: chain.watch_price(Epoch::ZERO, watch.addresses()).unwrap(), watch })
        }
        4 => named(Action::Cancel),
        5..9 => named(Action::Transfer { to: account(1 - wish.from).key(), amount }),
        _ => named(withdraw),
    }
}

/// All that a client can ask about the waiting requests, and the block that the node would mine.
fn answers(net: &Network, chain: &Chain) -> impl PartialEq + std::fmt::Debug + use<> {
    let account = |key: Key| (chain.available(key), Vec::from_iter(chain.spenders(key)), chain.hold_on(key));
    let waiting = Vec::from_iter(chain.pending().map(|it| (it.clone(), chain.obstacle(it.id()))));
    let ticket = net.ticket(0, chain.tip_header().slot);
    let block = chain.build_block(ticket, producer(0).key(), &producer(0), &net.peg).unwrap();
    (keys().map(account), waiting, block.body.requests)
}

fn keys() -> [Key; ACCOUNTS] {
    [0, 1].map(|index| account(index).key())
}

fn network() -> Network {
    let params =
        Params { free_backlog: 2, backlog_per_doubling: 4, epoch_blocks: 1_000, ..Params::default() };
    let setup = Setup { balance: Sats(80_000), params, ..Setup::default() };
    Network::with(Genesis { version: CHAIN_VERSION, ..setup.genesis() })
}

/// Each account has spenders 1 and 2.
fn first_block(net: &Network, miner: &mut Chain) -> Vec<Block> {
    for (from, nonce) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let action = Action::Appoint { spender: spender(nonce + 1).key(), daily_limit: Sats(20_000) };
        miner.submit(Request::sign(net.id(), &account(from), nonce as u64, action)).unwrap();
    }
    net.grow(miner, [0])
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(64) })]

    #[test]
    fn a_node_answers_as_one_that_judges_every_request_at_every_block(steps in steps()) {
        let mut net = network();
        let (mut miner, mut lazy, mut eager) = (net.chain(), net.chain(), net.chain());
        let mut blocks = first_block(&net, &mut miner);
        for step in steps {
            for block in blocks.drain(..) {
                for chain in [&mut lazy, &mut eager] {
                    offer(&net, chain, &block).unwrap();
                    chain.audit_mempool();
                }
                eager.judge_all_requests();
            }
            prop_assert_eq!(answers(&net, &lazy), answers(&net, &eager));
            prop_assert_eq!(answers(&net, &lazy.snapshot()), answers(&net, &eager.snapshot()));
            match step {
                Step::Send { wish, to_miner: true } => _ = miner.submit(request(&net, &miner, &wish)),
                Step::Send { wish, .. } => {
                    let request = request(&net, &lazy, &wish);
                    prop_assert_eq!(lazy.submit(request.clone()), eager.submit(request));
                }
                Step::Mine { hours_later } => {
                    let ticket = net.ticket(0, miner.tip_header().slot.plus(hours_later * HOUR_SLOTS));
                    blocks.push(miner.build_block(ticket, producer(0).key(), &producer(0), &net.peg).unwrap());
                    net.feed(&mut miner, &blocks);
                }
                Step::Price(price) => {
                    let height = net.peg.buried.unwrap_or_default().plus(1);
                    net.peg.prices.insert(height, (FeeRate::from_sat_per_vb(price), Seq::ZERO));
                    net.peg.buried = Some(height);
                }
                Step::Reorg(depth) => {
                    let fork = miner.blocks_down_from(miner.tip().height).take(depth + 1).last().unwrap().header;
                    blocks = net.branch(&fork, run(1, depth + 1));
                    net.feed(&mut miner, &blocks);
                }
                Step::Tidy => {
                    prop_assert_eq!(lazy.tidy(), eager.tidy());
                }
            }
        }
    }
}
