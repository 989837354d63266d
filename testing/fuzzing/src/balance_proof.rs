//! Proofs of balances. An input is a proof's JSON, its fields as bytes as for a receipt, or another account's key for a true proof.
//!
//! Oracle: whatever passes the check shows what the snapshot holds for that account.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use audit::{BALANCE_PROOF_VERSION, BalanceProof, Borsh};
use bitcoin::{BlockHash, OutPoint, TxOut};
use books::step::{Raw, Step};
use chain::testing::{Network, Setup, recipient};
use chain::{ACCOUNT_ROWS, Account, Annex, Body, CHAIN_VERSION, Genesis, SignedSnapshot};
use primitives::{BasaltHeight, Bech32Key, Key, Sats};
use serde_json::{Value, json};
use snapshot::{Commitment, RowProof, Writer};
use store::{MemoryStore, Store};

use crate::receipt::{payout, strings};
use crate::{Outcome, encode};

static HELD: LazyLock<Held> = LazyLock::new(Held::new);

struct Held {
    genesis: Genesis,
    trusted: BlockHash,
    accounts: BTreeMap<Key, Account>,
    /// Of an account, and of one that is absent between two pieces.
    proofs: [BalanceProof; 2],
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let as_bytes = |proof| {
        let mut proof = without_bech32(proof);
        let fields = strings(&mut proof).into_iter().map(|it| hex::decode(it).expect("every string is hex"));
        encode(&Vec::from_iter(fields))
    };
    HELD.proofs
        .iter()
        .flat_map(|it| [as_bytes(it), json!(it).to_string().into(), it.account.0.into()])
        .collect()
}

pub(crate) fn run(input: &[u8]) -> Outcome {
    let for_other_key =
        || Some(BalanceProof { account: Key(input.try_into().ok()?), ..HELD.proofs[1].clone() });
    let proof = serde_json::from_slice(input).ok().or_else(for_other_key).or_else(|| {
        let (mut proof, fields) =
            (without_bech32(&HELD.proofs[0]), borsh::from_slice::<Vec<Vec<u8>>>(input).ok()?);
        strings(&mut proof).into_iter().zip(fields).for_each(|(string, bytes)| *string = hex::encode(bytes));
        proof["account"] = json!(Bech32Key(serde_json::from_value(proof["account"].take()).ok()?));
        serde_json::from_value(proof).ok()
    });
    let proven = proof.and_then(|it| it.check(&HELD.genesis, HELD.trusted).ok());
    Outcome::taken_if(proven.is_some_and(|it| {
        let shown = it.exists.then_some(Account { balance: it.balance, nonce: it.nonce });
        assert_eq!(shown.as_ref(), HELD.accounts.get(&it.account));
        true
    }))
}

fn without_bech32(proof: &BalanceProof) -> Value {
    let mut fields = json!(proof);
    fields["account"] = json!(proof.account);
    fields
}

impl Held {
    fn new() -> Self {
        let origin =
            basalt::genesis_block(&[TxOut { value: Sats(1_000_000).into(), script_pubkey: recipient(9) }]);
        let mut genesis = Genesis { version: CHAIN_VERSION, ..Setup::default().genesis() };
        (genesis.basalt.block, genesis.basalt.baton) =
            (origin.block_hash(), OutPoint::new(origin.txdata[0].compute_txid(), 0));
        let keys = BTreeMap::from_iter((0..140).map(|it| (chain::testing::account(it).key(), it as u64)));
        let mut accounts = BTreeMap::from_iter(
            keys.iter().map(|(&key, &it)| (key, Account { balance: Sats(it), nonce: it })),
        );
        let asked = [3, 64].map(|place| *keys.keys().nth(place).expect("there are more"));
        accounts.remove(&asked[1]);

        let shelf = MemoryStore::shared().shelf();
        let mut writer = Writer::new(Some(&*shelf));
        writer.rows(ACCOUNT_ROWS.part, &accounts).expect("memory takes every row");
        let (manifest, network) = (writer.finish().expect("it is small"), Network::with(genesis.clone()));
        let (basalt_height, basalt_block) = (genesis.basalt.height, genesis.basalt.block);
        let commitment =
            Commitment { block: genesis.header().id(), basalt_height, basalt_block, root: manifest.root() };
        let annex = Annex::with(
            genesis.first_rules(),
            Some(&SignedSnapshot { commitment, signatures: Vec::new() }),
            &[],
        );
        let first = network.block(&network.genesis.header(), 0, Body { annex, ..Body::default() });
        let second = network.block(&first.header, 0, Body::default());

        let (payout, mut block) = (payout(&origin.txdata[0], false, second.id()), origin.clone());
        block.txdata.push(payout.clone());
        block.header.prev_blockhash = origin.block_hash();
        block.header.merkle_root = block.compute_merkle_root().expect("it has transactions");
        let proofs = asked.map(|account| BalanceProof {
            version: BALANCE_PROOF_VERSION,
            genesis: network.id(),
            account,
            rows: Borsh(
                RowProof::of(manifest.clone(), &*shelf, ACCOUNT_ROWS, &account.0).expect("it is whole"),
            ),
            body: Borsh(first.body.clone()),
            headers: vec![Borsh(first.header), Borsh(second.header)],
            walk: Vec::from_iter(Step::new(BasaltHeight(1), &block, &payout, None)),
            basalt_headers: vec![Raw(block.header)],
        });
        Self { genesis: Genesis::clone(&network.genesis), trusted: block.block_hash(), accounts, proofs }
    }
}
