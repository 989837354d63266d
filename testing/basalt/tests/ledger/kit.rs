//! Ledgers and transactions for the tests.

use basalt::{Ledger, Rate, Rules};
use bitcoin::opcodes::OP_TRUE;
use bitcoin::script::Builder;
use bitcoin::{
    Amount, Block, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Txid, Witness, absolute,
    transaction,
};

pub(crate) const COIN: u64 = 100_000_000;

pub(crate) fn anyone() -> ScriptBuf {
    Builder::new().push_opcode(OP_TRUE).into_script()
}

pub(crate) fn output(sats: u64) -> TxOut {
    TxOut { value: Amount::from_sat(sats), script_pubkey: anyone().to_p2wsh() }
}

/// A transaction that spends coins made by [`output`].
pub(crate) fn spend(coins: &[OutPoint], output: Vec<TxOut>) -> Transaction {
    let input = coins.iter().map(|&previous_output| TxIn {
        previous_output,
        sequence: Sequence::ENABLE_RBF_NO_LOCKTIME,
        witness: Witness::from_slice(&[anyone()]),
        ..TxIn::default()
    });
    let (version, lock_time) = (transaction::Version::TWO, absolute::LockTime::ZERO);
    Transaction { version, lock_time, input: input.collect(), output }
}

pub(crate) fn first_output(txid: Txid) -> OutPoint {
    OutPoint::new(txid, 0)
}

/// The ids of a block's transactions, without the coinbase.
pub(crate) fn mined(block: &Block) -> Vec<Txid> {
    block.txdata.iter().skip(1).map(Transaction::compute_txid).collect()
}

/// A ledger whose genesis has 200 outputs of one [`COIN`].
pub(crate) struct World {
    pub(crate) ledger: Ledger,
    genesis: Txid,
}

impl World {
    pub(crate) fn new() -> Self {
        Self::with(Rules::default(), vec![output(COIN); 200])
    }

    pub(crate) fn with(rules: Rules, outputs: Vec<TxOut>) -> Self {
        let genesis = basalt::genesis_block(&outputs).txdata[0].compute_txid();
        Self { ledger: Ledger::new(rules, outputs), genesis }
    }

    pub(crate) fn coin(&self, vout: u32) -> OutPoint {
        OutPoint::new(self.genesis, vout)
    }

    /// Spends `coin` for `fee` sats. The rest is in the first output; each further one adds 43 vB.
    pub(crate) fn paying(&self, coin: OutPoint, outputs: usize, fee: u64) -> Transaction {
        let value = match self.ledger.coin(&coin) {
            Some(coin) => coin.output.value,
            None => self.ledger.transaction(&coin.txid).unwrap().output[coin.vout as usize].value,
        };
        let mut outputs = vec![output(1000); outputs];
        outputs[0] = output(value.to_sat() - fee - 1000 * (outputs.len() as u64 - 1));
        spend(&[coin], outputs)
    }

    pub(crate) fn at_rate(&self, coin: OutPoint, outputs: usize, sat_per_vb: u64) -> Transaction {
        let vbytes = self.paying(coin, outputs, 0).vsize() as u64;
        self.paying(coin, outputs, Rate::from_sat_per_vb(sat_per_vb).fee(vbytes).to_sat())
    }

    pub(crate) fn send(&mut self, coin: OutPoint, outputs: usize, sat_per_vb: u64) -> Txid {
        self.ledger.submit(self.at_rate(coin, outputs, sat_per_vb)).unwrap()
    }

    pub(crate) fn pending(&self) -> Vec<Txid> {
        self.ledger.mempool().entries().map(|entry| entry.txid).collect()
    }

    /// Submits a transaction that must be refused without a trace, and returns the reason.
    #[track_caller]
    pub(crate) fn refusal(&mut self, tx: Transaction) -> &'static str {
        let before = format!("{:?} {:?}", self.ledger.mempool(), self.ledger.coins());
        let reject = self.ledger.submit(tx).unwrap_err();
        assert!(before == format!("{:?} {:?}", self.ledger.mempool(), self.ledger.coins()));
        reject.reason()
    }
}
