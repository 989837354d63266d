//! Receipts. An input is a receipt's JSON, or else its fields as bytes, which a mutation spoils far less often than hex.
//!
//! Oracle: whatever passes the check proves the one payment that was made.

use std::sync::LazyLock;

use audit::{Borsh, Proven, RECEIPT_VERSION, Receipt};
use bitcoin::{BlockHash, OutPoint, Transaction, TxIn, TxOut};
use books::commitment::{Commitment, Prices};
use books::step::{Raw, Step};
use chain::testing::{Network, Setup, recipient};
use chain::{Body, Genesis};
use primitives::{BasaltHeight, BlockId, FeeRate, Sats, Seq};
use serde_json::{Value, json};

use crate::{Outcome, encode};

const AMOUNT: Sats = Sats(50_000);

static PAID: LazyLock<Paid> = LazyLock::new(Paid::new);

struct Paid {
    genesis: Genesis,
    trusted: BlockHash,
    receipt: Value,
    proven: Proven,
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let mut receipt = PAID.receipt.clone();
    let fields = strings(&mut receipt).into_iter().map(|it| hex::decode(it).expect("every string is hex"));
    vec![encode(&Vec::from_iter(fields)), PAID.receipt.to_string().into()]
}

pub(crate) fn run(input: &[u8]) -> Outcome {
    let receipt: Option<Receipt> = serde_json::from_slice(input).ok().or_else(|| {
        let (mut receipt, fields) = (PAID.receipt.clone(), borsh::from_slice::<Vec<Vec<u8>>>(input).ok()?);
        strings(&mut receipt)
            .into_iter()
            .zip(fields)
            .for_each(|(string, bytes)| *string = hex::encode(bytes));
        serde_json::from_value(receipt).ok()
    });
    let proven = receipt.and_then(|it| it.check(&PAID.genesis, PAID.trusted).ok());
    Outcome::taken_if(proven.inspect(|it| assert_eq!(*it, PAID.proven)).is_some())
}

impl Paid {
    /// Three payouts, of which the walk jumps over the second, and the third pays the withdrawal.
    fn new() -> Self {
        let baton = TxOut { value: Sats(1_000_000).into(), script_pubkey: recipient(9) };
        let origin = basalt::genesis_block(&[baton]);
        let (founding, mut genesis) = (origin.txdata[0].clone(), Setup::default().genesis());
        (genesis.basalt.block, genesis.basalt.baton) =
            (origin.block_hash(), OutPoint::new(founding.compute_txid(), 0));
        let network = Network::with(genesis.clone());
        let request = network.withdrawal(0, 0, AMOUNT);
        let body = Body { requests: vec![request.clone()], ..Body::default() };
        let first = network.block(&genesis.header(), 0, body);
        let second = network.block(&first.header, 0, Body::default());

        let (mut parent, mut trusted) = (founding.clone(), origin.block_hash());
        let [one, two, three] = [1, 2, 3].map(|height| {
            let (payout, mut block) = (payout(&parent, height == 3, second.id()), origin.clone());
            block.txdata.push(payout.clone());
            block.header.prev_blockhash = trusted;
            block.header.merkle_root = block.compute_merkle_root().expect("it has transactions");
            let step = Step::new(BasaltHeight(height), &block, &payout, Some(&parent));
            (parent, trusted) = (payout, block.block_hash());
            (Raw(block.header), step.expect("it has a coinbase"))
        });
        let receipt = Receipt {
            version: RECEIPT_VERSION,
            genesis: network.id(),
            request: request.id(),
            headers: vec![Borsh(first.header), Borsh(second.header)],
            body: Borsh(first.body),
            founding: Raw(founding),
            walk: vec![one.1, three.1],
            basalt_headers: vec![one.0, two.0, three.0],
        };
        let proven = receipt.check(&genesis, trusted).expect("the receipt is true");
        Self { genesis, trusted, receipt: json!(receipt), proven }
    }
}

pub(crate) fn payout(parent: &Transaction, pays: bool, relies_on: BlockId) -> Transaction {
    let prices = Prices { rate: FeeRate::from_sat_per_vb(1), deposit_fee: Sats::ZERO };
    let (paid, fees) = (Seq(pays.into()), Sats::ZERO);
    let commitment =
        Commitment { paid, relies_on, fees, prices, handover: None, daily_fee_limit: None, rules: None };
    let payment = pays.then(|| TxOut { value: AMOUNT.into(), script_pubkey: recipient(0) });
    Transaction {
        input: vec![TxIn { previous_output: OutPoint::new(parent.compute_txid(), 0), ..TxIn::default() }],
        output: [parent.output[0].clone(), commitment.output()].into_iter().chain(payment).collect(),
        ..*parent
    }
}

pub(crate) fn strings(value: &mut Value) -> Vec<&mut String> {
    match value {
        Value::String(string) => vec![string],
        Value::Array(items) => items.iter_mut().flat_map(strings).collect(),
        Value::Object(fields) => fields.values_mut().flat_map(strings).collect(),
        _ => Vec::new(),
    }
}
