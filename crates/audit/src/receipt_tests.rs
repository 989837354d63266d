//! Receipts, proofs of balances and walks that a payer, a node or the buyer of old keys has forged.

use bitcoin::hashes::Hash;
use bitcoin::{
    Amount, BlockHash, CompactTarget, OutPoint, ScriptBuf, Transaction, TxIn, TxMerkleNode, TxOut, absolute,
    block, transaction,
};
use books::coins::{Address, FORWARDING_SETS, GUARD_KEYS_BLOCKS};
use books::commitment::{Commitment, Handover, Prices, Skipped};
use books::step::{Raw, Step};
use books::walk::{NotGenuine, Walk};
use chain::testing::{Network, Setup, account, recipient};
use chain::{Action, Body, Request};
use primitives::{BasaltHeight, BlockId, Epoch, FeeRate, Height, Sats, Seq};

use crate::{Borsh, Proven, RECEIPT_VERSION, Receipt, Unproven};

mod balances;

const AMOUNT: Sats = Sats(50_000);
const THIEF: u8 = 99;

fn coin_at(address: u8) -> TxOut {
    TxOut { value: Amount::ONE_BTC, script_pubkey: Address([address; 32]).script_pubkey() }
}

fn spending(previous_output: OutPoint, output: Vec<TxOut>) -> Transaction {
    let input = vec![TxIn { previous_output, ..TxIn::default() }];
    Transaction { version: transaction::Version::TWO, lock_time: absolute::LockTime::ZERO, input, output }
}

fn first_output(tx: &Transaction) -> OutPoint {
    OutPoint::new(tx.compute_txid(), 0)
}

fn commitment(paid: u64, relies_on: BlockId) -> Commitment {
    let prices = Prices { rate: FeeRate::from_sat_per_kvb(1_000), deposit_fee: Sats::ZERO };
    Commitment {
        paid: Seq(paid),
        relies_on,
        fees: Sats::ZERO,
        prices,
        handover: None,
        daily_fee_limit: None,
        rules: None,
    }
}

/// Two chains. Larkspur's first block records withdrawal 0, and its second records a duplicate between withdrawals 1 and 2.
/// All are for the same recipient and amount, so only its number tells a withdrawal's output.
struct Chains {
    network: Network,
    larkspur: Vec<chain::Block>,
    founding: Transaction,
    /// From height 1.
    basalt: Vec<bitcoin::Block>,
}

impl Chains {
    fn new() -> Self {
        let (founding, mut genesis) =
            (spending(OutPoint::null(), vec![coin_at(0)]), Setup::default().genesis());
        genesis.basalt.baton = first_output(&founding);
        let mut chains =
            Self { network: Network::with(genesis), larkspur: Vec::new(), founding, basalt: Vec::new() };
        let repeated = Request::sign_with_reference(
            chains.network.id(),
            &account(0),
            0,
            Self::action(),
            "a".parse().unwrap(),
        );
        let mut parent = chains.network.genesis.header();
        for requests in [
            vec![chains.order("a")],
            vec![chains.order("b"), repeated.into_duplicate(), chains.order("c")],
            vec![],
        ] {
            chains.larkspur.push(chains.network.block(&parent, 0, Body { requests, ..Body::default() }));
            parent = chains.larkspur.last().unwrap().header;
        }
        chains
    }

    fn action() -> Action {
        Action::Withdraw { script: recipient(0), amount: AMOUNT, max_fee: Sats::MAX }
    }

    fn order(&self, reference: &str) -> Request {
        Request::named(
            self.network.id(),
            &account(0),
            reference.parse().unwrap(),
            Self::action(),
            Height(100),
        )
    }

    /// Spends `parent`'s first output, sends the baton `to` an address, and pays these withdrawals.
    fn payout(&self, parent: &Transaction, to: u8, pays: std::ops::Range<u64>) -> Transaction {
        let payment = |_| TxOut { value: AMOUNT.into(), script_pubkey: recipient(0) };
        let outputs = [coin_at(to), commitment(pays.end, self.larkspur[2].id()).output()];
        spending(first_output(parent), outputs.into_iter().chain(pays.map(payment)).collect())
    }

    fn tip(&self) -> BlockHash {
        self.basalt.last().map_or(self.network.genesis.basalt.block, |it| it.block_hash())
    }

    fn mine_block(&mut self, transactions: Vec<Transaction>) {
        let coinbase = spending(OutPoint::null(), vec![coin_at(self.basalt.len() as u8)]);
        let header = block::Header {
            version: block::Version::TWO,
            prev_blockhash: self.tip(),
            merkle_root: TxMerkleNode::all_zeros(),
            time: 0,
            bits: CompactTarget::default(),
            nonce: 0,
        };
        let mut block = bitcoin::Block { header, txdata: [vec![coinbase], transactions].concat() };
        block.header.merkle_root = block.compute_merkle_root().unwrap();
        self.basalt.push(block);
    }

    fn wait(&mut self, blocks: u32) {
        (0..blocks).for_each(|_| self.mine_block(Vec::new()));
    }

    fn mine(&mut self, payout: &Transaction, parent: Option<&Transaction>) -> Step {
        let strangers = (1..4).map(|address| spending(first_output(payout), vec![coin_at(address)]));
        self.mine_block(strangers.chain([payout.clone()]).collect());
        Step::new(BasaltHeight(self.basalt.len() as u32), self.basalt.last().unwrap(), payout, parent)
            .unwrap()
    }

    /// For the request with this reference in Larkspur's second block.
    fn receipt(&self, reference: &str, walk: Vec<Step>) -> Receipt {
        Receipt {
            version: RECEIPT_VERSION,
            genesis: self.network.id(),
            request: self.order(reference).id(),
            body: Borsh(self.larkspur[1].body.clone()),
            headers: self.larkspur[1..].iter().map(|it| Borsh(it.header)).collect(),
            founding: Raw(self.founding.clone()),
            walk,
            basalt_headers: self.basalt.iter().map(|it| Raw(it.header)).collect(),
        }
    }

    fn check(&self, receipt: &Receipt) -> Result<Proven, Unproven> {
        receipt.check(&self.network.genesis, self.tip())
    }

    /// A handover to address 1, a payout that the walk jumps over, and one that pays withdrawals 1 and 2. Then one more block.
    fn paid() -> (Self, Receipt) {
        let mut chains = Self::new();
        let handover = chains.payout(&chains.founding, 1, 0..0);
        let first = chains.payout(&handover, 1, 0..1);
        let second = chains.payout(&first, 1, 1..3);
        let [handover, _, second] = [(&handover, None), (&first, None), (&second, Some(&first))]
            .map(|(it, parent)| chains.mine(it, parent));
        chains.wait(1);
        let receipt = chains.receipt("c", vec![handover, second]);
        (chains, receipt)
    }
}

#[test]
fn a_receipt_ties_a_reference_to_its_own_output_and_skips_a_duplicate() {
    let (chains, receipt) = Chains::paid();
    let receipt: Receipt = serde_json::from_str(&serde_json::to_string(&receipt).unwrap()).unwrap();
    let payout = receipt.walk[1].payout.0.compute_txid();

    for (reference, seq, vout) in [("b", 1, 2), ("c", 2, 3)] {
        let proven =
            chains.check(&Receipt { request: chains.order(reference).id(), ..receipt.clone() }).unwrap();

        assert_eq!((proven.reference.to_string(), proven.account), (reference.into(), account(0).key()));
        assert_eq!((proven.seq, proven.output), (Seq(seq), OutPoint::new(payout, vout)));
        assert_eq!((proven.script, proven.amount), (recipient(0), AMOUNT));
        assert_eq!((proven.basalt_height, proven.confirmations), (BasaltHeight(3), 2));
    }
}

#[test]
fn a_receipt_with_a_header_that_is_cut_short_is_refused_in_words() {
    let mut receipt = serde_json::json!(Chains::paid().1);
    receipt["basalt_headers"][0] = "0200".into();

    let error = serde_json::from_value::<Receipt>(receipt).unwrap_err();
    assert!(error.to_string().contains("cut short"), "{error}");
}

#[test]
fn the_trusted_block_must_be_the_payouts_or_a_later_one_of_the_same_chain() {
    let (chains, receipt) = Chains::paid();
    let check = |trusted| receipt.check(&chains.network.genesis, trusted).map(|it| it.confirmations);

    assert_eq!(check(chains.basalt[2].block_hash()), Ok(1));
    assert_eq!(check(chains.basalt[1].block_hash()), Err(Unproven::NotMined(BasaltHeight(3))));
    assert_eq!(check(BlockHash::hash(b"another chain")), Err(Unproven::OtherBasalt));
}

#[test]
fn every_part_of_a_receipt_is_checked() {
    let (chains, honest) = Chains::paid();
    let (third, look_alike) = (BasaltHeight(3), NotGenuine::LookAlike);
    let invented = Body { requests: vec![chains.order("b"), chains.order("unpaid")], ..Body::default() };
    let rival = chains.network.block(&chains.larkspur[0].header, 1, invented.clone());
    let refuses = |why, forge: &dyn Fn(&mut Receipt)| {
        let mut receipt = honest.clone();
        forge(&mut receipt);
        assert_eq!(chains.check(&receipt), Err(why));
    };

    refuses(Unproven::Version(2), &|it| it.version = 2);
    refuses(Unproven::OtherNetwork, &|it| it.genesis.0[0] ^= 1);
    refuses(Unproven::OtherNetwork, &|it| it.founding.0.output[0] = coin_at(THIEF));
    refuses(Unproven::OtherBasalt, &|it| it.basalt_headers[2].0.merkle_root = TxMerkleNode::all_zeros());
    refuses(Unproven::OtherBasalt, &|it| _ = it.basalt_headers.remove(0));
    refuses(Unproven::NotMined(BasaltHeight(0)), &|it| it.walk.clear());
    refuses(Unproven::NotMined(BasaltHeight(2)), &|it| it.walk[1].height = BasaltHeight(2));
    refuses(Unproven::NotMined(third), &|it| it.walk[1].payout.0.output[3].value = Amount::ONE_BTC);
    refuses(Unproven::NotMined(third), &|it| it.walk[1].coinbase = it.walk[0].coinbase.clone());
    refuses(Unproven::NotGenuine(third, look_alike), &|it| _ = it.walk.remove(0));
    refuses(Unproven::NotGenuine(third, look_alike), &|it| it.walk[1].parent = None);
    // A parent that had paid fewer would shift the request to another's output.
    refuses(Unproven::NotGenuine(third, look_alike), &|it| {
        it.walk[1].parent = Some(it.walk[0].payout.clone())
    });
    refuses(Unproven::NotPaid(Seq(2)), &|it| _ = it.walk.pop());
    refuses(Unproven::OtherLarkspur, &|it| it.body.0 = invented.clone());
    refuses(Unproven::OtherLarkspur, &|it| (it.body.0, it.headers[0].0) = (invented.clone(), rival.header));
    refuses(Unproven::OtherLarkspur, &|it| {
        (it.body.0, it.headers) = (invented.clone(), vec![Borsh(rival.header)])
    });
    refuses(Unproven::OtherLarkspur, &|it| it.headers[0].0.withdrawals = Seq(2));
    refuses(Unproven::OtherLarkspur, &|it| it.headers.clear());
    refuses(Unproven::NotRecorded, &|it| it.request = chains.order("unpaid").id());
    refuses(Unproven::NotRecorded, &|it| it.request = it.body.0.requests[1].id());
    refuses(Unproven::NotRecorded, &|it| it.request = it.body.0.requests[1].signed_id());
    refuses(Unproven::NotPaid(Seq(0)), &|it| {
        (it.request, it.body.0) = (chains.order("a").id(), chains.larkspur[0].body.clone());
        it.headers.insert(0, Borsh(chains.larkspur[0].header));
    });
}

#[test]
fn a_mined_transaction_of_64_bytes_does_not_pass_for_a_branch_of_the_tree() {
    let (mut chains, mut receipt) = Chains::paid();
    // A proof that is one level too deep has no true coinbase on its left.
    let step = receipt.walk.pop().unwrap();
    let stranger = spending(first_output(&chains.founding), vec![coin_at(THIEF)]);
    let mut block = chains.basalt[2].clone();
    block.txdata[0] = stranger;
    block.header.merkle_root = block.compute_merkle_root().unwrap();
    receipt.walk.extend(Step::new(step.height, &block, &step.payout.0, step.parent.as_ref().map(|it| &it.0)));
    chains.basalt.splice(2.., [block]);

    assert_eq!(chains.check(&chains.receipt("c", receipt.walk)), Err(Unproven::NotMined(step.height)));
}

#[test]
fn a_payout_that_was_replaced_or_undone_proves_nothing() {
    let mut chains = Chains::new();
    let [replaced, longer] = [0..2, 0..3].map(|pays| chains.payout(&chains.founding, 0, pays));
    let stale = chains.mine(&replaced, None);
    let before_the_reorg = chains.receipt("b", vec![stale.clone()]);
    chains.check(&before_the_reorg).unwrap();
    chains.basalt.pop();
    let mined = chains.mine(&longer, None);

    assert_eq!(chains.check(&before_the_reorg), Err(Unproven::OtherBasalt));
    for step in [stale, Step { payout: Raw(replaced), ..mined.clone() }] {
        assert_eq!(chains.check(&chains.receipt("b", vec![step])), Err(Unproven::NotMined(BasaltHeight(1))));
    }
    assert_eq!(chains.check(&chains.receipt("b", vec![mined])).unwrap().output.txid, longer.compute_txid());
}

#[test]
fn a_look_alike_baton_at_the_vaults_own_address_proves_nothing() {
    let mut chains = Chains::new();
    let own_baton = chains.payout(&spending(OutPoint::null(), vec![coin_at(THIEF)]), THIEF, 0..0);
    let look_alike = chains.payout(&own_baton, 0, 0..3);
    let step = chains.mine(&look_alike, Some(&own_baton));

    let refusal = Unproven::NotGenuine(step.height, NotGenuine::LookAlike);
    assert_eq!(chains.check(&chains.receipt("c", vec![step])), Err(refusal));
}

#[test]
fn keys_that_may_have_been_sold_make_no_payout_but_the_baton_itself_can_wait_for_ever() {
    for (blocks_later, is_in_reach) in [(GUARD_KEYS_BLOCKS, true), (GUARD_KEYS_BLOCKS + 1, false)] {
        let mut chains = Chains::new();
        let planted = chains.payout(&spending(OutPoint::null(), vec![coin_at(THIEF)]), 0, 0..0);
        chains.wait(blocks_later - 1);
        let by_address = chains.mine(&chains.payout(&planted, 0, 0..3), Some(&planted));
        let by_baton = chains.mine(&chains.payout(&chains.founding, 0, 0..3), None);

        let refusal =
            (!is_in_reach).then_some(Unproven::NotGenuine(by_address.height, NotGenuine::OutOfReach));
        assert_eq!(chains.check(&chains.receipt("c", vec![by_address])).err(), refusal);
        chains.check(&chains.receipt("c", vec![by_baton])).unwrap();
    }
}

#[test]
fn a_payout_that_pays_another_recipient_in_that_place_proves_nothing() {
    let mut chains = Chains::new();
    let mut payout = chains.payout(&chains.founding, 0, 0..3);
    payout.output[4].script_pubkey = recipient(1);
    let step = chains.mine(&payout, None);

    assert_eq!(chains.check(&chains.receipt("c", vec![step])), Err(Unproven::NotPaid(Seq(2))));
}

#[test]
fn only_the_newest_sets_that_took_office_forward() {
    let chains = Chains::new();
    let (mut walk, mut last) =
        (Walk::start(&chains.network.genesis, &chains.founding).unwrap(), chains.founding.clone());
    let forwarding = |walk: &Walk| {
        let script = |address| -> ScriptBuf { coin_at(address).script_pubkey };
        Vec::from_iter((0..=THIEF).filter(|&it| walk.forwards(&script(it))))
    };
    let mut hand_over = |walk: &mut Walk, to: u8, skipped: &[(u8, bool)]| {
        let skipped =
            skipped.iter().map(|&(it, has_lapsed)| Skipped { address: Address([it; 32]), has_lapsed });
        let handover =
            Handover { to: Epoch(to.into()), elected_at: BasaltHeight(0), skipped: skipped.collect() };
        let commitment = Commitment { handover: Some(handover), ..commitment(0, chains.larkspur[0].id()) };
        last = spending(first_output(&last), vec![coin_at(to), commitment.output()]);
        walk.pass(BasaltHeight(to.into()), &last, None).unwrap();
    };

    hand_over(&mut walk, 3, &[(1, true), (2, false)]);
    assert_eq!(forwarding(&walk), [0, 2, 3]);
    (4..=20).for_each(|to| hand_over(&mut walk, to, &[]));
    assert_eq!(forwarding(&walk), Vec::from_iter(21 - FORWARDING_SETS as u8..=20));

    // A node can have the walk jump over the payouts that listed the other sets in parts. Any of those may have taken office.
    hand_over(&mut walk, 25, &[(24, true)]);
    assert_eq!(forwarding(&walk), [18, 19, 20, 25]);
    hand_over(&mut walk, 60, &[(58, false), (59, true)]);
    assert_eq!(forwarding(&walk), [58, 60]);
}
