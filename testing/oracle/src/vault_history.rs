//! The vault's UTXOs, followed through Basalt's blocks. It shares no code with the books that the nodes keep.

use std::collections::BTreeMap;
use std::ops::Range;

use bitcoin::constants::COINBASE_MATURITY;
use bitcoin::script::PushBytesBuf;
use bitcoin::{Block, OutPoint, Script, ScriptBuf, Transaction, TxIn, TxOut, Txid};
use chain::{ForwardMemo, Params};
use primitives::{BasaltHeight, Epoch, Key, Sats, VBytes};
use vault::{AddressTerms, Vault};

use crate::Commitment;

/// What a connector holds.
pub const CONNECTOR: Sats = Sats(330);
/// The most connectors that a set has.
pub const CONNECTORS: usize = 10;

/// How many connectors a set has under that version of the rules.
pub fn connectors_under(rules: u32) -> usize {
    match rules {
        ..3 => 1,
        3 => 4,
        _ => CONNECTORS,
    }
}

/// An output at one of the vault's addresses.
#[derive(Clone, Debug)]
pub struct Coin {
    /// Whose address it is at.
    pub epoch: Epoch,
    /// What it is worth.
    pub value: Sats,
    /// The block that made it.
    pub made: BasaltHeight,
    /// Its transaction's place in that block.
    pub index: usize,
    /// The block after which it can be spent. For a coinbase, that is the one which gives it 100 confirmations.
    pub mature_at: BasaltHeight,
    /// The transaction that spent it, by its place in [`VaultHistory::spends`].
    pub spent_by: Option<usize>,
    /// Each account's share of it by its transaction's memo, before the deposit fee.
    pub deposits: BTreeMap<Key, Sats>,
    /// Where the baton stood when it was made.
    pub baton_then: Epoch,
    /// Whether a payout made it beside the baton, to pay for a sweep.
    pub is_fee_output: bool,
    /// Whether it is one of those, and lies at the address of that payout's baton.
    pub is_for_consolidation: bool,
    /// Whether its transaction spends from the vault. If it backs a memo, that is a forward, which has taken its fee already.
    pub is_from_signers: bool,
    /// Whether it is one of the outputs after the first baton that can be connectors.
    pub is_beside_first_baton: bool,
}

impl Coin {
    /// Whether a sweep that pays the address of `to` may burn it. A fee output that its payout sent to the baton's own address is for
    /// a sweep that stays there, and any other is for one that leaves.
    fn pays_for_sweep_to(&self, to: Option<Epoch>) -> bool {
        self.is_fee_output && self.is_for_consolidation == (to == Some(self.epoch))
    }

    /// Whether signers or the founders made it for forwards, so that it stays behind after a recycle.
    pub fn is_connector(&self) -> bool {
        (self.is_from_signers || self.is_beside_first_baton) && self.value == CONNECTOR
    }
}

/// An output from outside the vault that a forward has spent.
#[derive(Clone, Debug)]
pub struct Forwarded {
    /// What the depositor paid, and to which address.
    pub output: TxOut,
    /// Whose deposit address that is: the set that its sequence names in a joint forward, and otherwise the connector's.
    pub epoch: Epoch,
    /// The block that made it.
    pub made: BasaltHeight,
    /// The forward, by its place in [`VaultHistory::spends`].
    pub spend: usize,
    /// The account and the amount that the forward's memo names for it.
    pub entry: Option<(Key, Sats)>,
    /// The set, the address and the amount that the memo says it has paid, if the memo names payments.
    pub named: Option<(Epoch, AddressTerms, Sats)>,
}

/// A mined transaction that spends from the vault.
#[derive(Clone, Debug)]
pub struct Spend {
    /// Its id.
    pub txid: Txid,
    /// Its block.
    pub height: BasaltHeight,
    /// Its place in that block.
    pub index: usize,
    /// Its size.
    pub size: VBytes,
    /// What it takes from the vault and from deposit addresses, and does not pay out or back.
    pub fee: Sats,
    /// What it pays back to the vault.
    pub kept: Sats,
    /// The part of that which is in fee outputs.
    pub fee_outputs_made: Sats,
    /// What the fee outputs among its inputs hold.
    pub fee_outputs_spent: Sats,
    /// The part of that which was sent for this kind of sweep.
    pub may_burn: Sats,
    /// The address that it passes the baton to, if it spends the baton.
    pub baton_to: Option<Epoch>,
    /// Its commitment, if it is a payout.
    pub commitment: Option<Commitment>,
    /// The output keys that its commitment lists as skipped, each with whether it is called lapsed.
    pub skipped: Vec<([u8; 32], bool)>,
    /// Its outputs that leave the vault, by their places in [`VaultHistory::payments`].
    pub payments: Range<usize>,
    /// How many deposits it brings in, if it is a forward.
    pub deposits: usize,
}

impl Spend {
    /// Whether it is neither a payout nor a forward.
    pub fn is_sweep(&self) -> bool {
        self.baton_to.is_none() && self.deposits == 0
    }
}

/// An output by which money leaves the vault.
#[derive(Clone, Debug)]
pub struct Payment {
    /// Who gets how much.
    pub output: TxOut,
    /// Its transaction, by its place in [`VaultHistory::spends`].
    pub spend: usize,
}

/// Everything that ever happened to the vault on Basalt's final chain.
#[derive(Clone, Debug)]
pub struct VaultHistory {
    /// The address of every election that closed, whether or not it took office.
    pub vaults: BTreeMap<Epoch, Vault>,
    /// Every coin that it ever had.
    pub coins: BTreeMap<OutPoint, Coin>,
    /// In the chain's order.
    pub spends: Vec<Spend>,
    /// In the chain's order.
    pub payments: Vec<Payment>,
    /// The payments to deposit addresses that forwards have spent.
    pub forwarded: BTreeMap<OutPoint, Forwarded>,
    /// The newest baton.
    pub baton: OutPoint,
    /// Its address.
    pub home: Epoch,
    /// The version of the rules under which the network started.
    first_rules: u32,
    epochs: BTreeMap<ScriptBuf, Epoch>,
    /// The unspent Taproot outputs outside the vault. Any of them may be at a deposit address.
    outside: BTreeMap<OutPoint, (TxOut, BasaltHeight)>,
}

impl VaultHistory {
    pub(crate) fn follow(
        blocks: &[Block],
        vaults: BTreeMap<Epoch, Vault>,
        baton: OutPoint,
        first_rules: u32,
    ) -> Self {
        let epochs = vaults.iter().map(|(&epoch, vault)| (vault.script_pubkey().into(), epoch)).collect();
        let (coins, spends, payments, forwarded, outside) = Default::default();
        let mut history = Self {
            vaults,
            coins,
            spends,
            payments,
            forwarded,
            baton,
            home: Epoch::ZERO,
            first_rules,
            epochs,
            outside,
        };
        let mut payments = Vec::new();
        for (height, block) in (0..).map(BasaltHeight).zip(blocks) {
            for (index, transaction) in block.txdata.iter().enumerate() {
                let pays_the_vault =
                    transaction.output.iter().any(|it| history.epoch_of(&it.script_pubkey).is_some());
                if pays_the_vault && !history.is_next_payout(transaction) {
                    payments.push(transaction);
                }
                history.connect(height, index, transaction);
            }
        }
        payments.into_iter().for_each(|it| history.attribute(it, it.compute_txid()));
        history
    }

    fn is_next_payout(&self, transaction: &Transaction) -> bool {
        transaction.input.first().is_some_and(|input| input.previous_output == self.baton)
    }

    fn follows_baton(&self, txid: Txid, vout: usize) -> bool {
        let places = 1..=connectors_under(self.first_rules);
        txid == self.baton.txid && places.contains(&vout.saturating_sub(self.baton.vout as usize))
    }

    /// The coins that the vault holds at the end.
    pub fn unspent(&self) -> impl Iterator<Item = &Coin> + Clone {
        self.coins.values().filter(|coin| coin.spent_by.is_none())
    }

    /// The same, without the connectors that each address may keep.
    pub fn unspent_but_connectors(&self) -> impl Iterator<Item = &Coin> + Clone {
        let posted = self.commitments().filter_map(|(_, it)| it.rules);
        let may_keep = connectors_under(posted.fold(self.first_rules, u32::max));
        let mut seen = BTreeMap::<Epoch, usize>::new();
        self.unspent().filter(move |coin| {
            let connectors = seen.entry(coin.epoch).or_default();
            *connectors += usize::from(coin.is_connector());
            !coin.is_connector() || *connectors > may_keep
        })
    }

    /// Whether this is a mined Taproot output outside the vault that nobody has spent.
    pub(crate) fn is_unspent_outside(&self, outpoint: &OutPoint) -> bool {
        self.outside.contains_key(outpoint)
    }

    /// The transaction that spent `coin`.
    pub fn spender(&self, coin: &Coin) -> Option<&Spend> {
        self.spends.get(coin.spent_by?)
    }

    /// Whether money in `output` has left the vault. An empty `OP_RETURN` is only a note.
    pub fn is_payment(&self, output: &TxOut) -> bool {
        let is_note = output.script_pubkey.is_op_return() && output.value.to_sat() == 0;
        !is_note && self.epoch_of(&output.script_pubkey).is_none()
    }

    /// The payouts that have a commitment, in the chain's order.
    pub fn commitments(&self) -> impl DoubleEndedIterator<Item = (&Spend, Commitment)> {
        self.spends.iter().filter_map(|spend| Some((spend, spend.commitment?)))
    }

    /// The users' fees that the newest baton at `height` counts as earned.
    pub fn fees_earned(&self, height: BasaltHeight) -> Sats {
        self.commitment_below(height.plus(1)).map_or(Sats::ZERO, |commitment| commitment.fees)
    }

    /// What a deposit pays: the fee in the newest commitment below its block, or below the payout that names its address if that is later.
    pub fn deposit_fee(&self, coin: &Coin, params: &Params) -> Sats {
        if coin.is_from_signers {
            return Sats::ZERO;
        }
        self.commitment_below(self.read_at(coin))
            .map_or(params.opening_deposit_fee, |commitment| Sats(commitment.deposit_fee.into()))
    }

    /// The height of a coin's block, or of the payout that names its address if that is later.
    fn read_at(&self, coin: &Coin) -> BasaltHeight {
        let script = self.vaults.get(&coin.epoch).map_or(&[][..], |vault| vault.script_pubkey().as_bytes());
        let lists = |spend: &Spend| {
            spend.baton_to.is_some() && spend.skipped.iter().any(|it| script.ends_with(&it.0))
        };
        let named = || self.spends.iter().find(|spend| spend.baton_to >= Some(coin.epoch) || lists(spend));
        match coin.epoch > coin.baton_then {
            true => named().map_or(BasaltHeight(u32::MAX), |payout| payout.height.max(coin.made)),
            false => coin.made,
        }
    }

    fn commitment_below(&self, height: BasaltHeight) -> Option<Commitment> {
        let below = self.spends.partition_point(|spend| spend.height < height);
        self.spends.iter().take(below).rev().find_map(|spend| spend.commitment)
    }

    pub(crate) fn epoch_of(&self, script: &Script) -> Option<Epoch> {
        self.epochs.get(script).copied()
    }

    /// Notes whose the coins are that `transaction` has made. The rules may be those of a later block, so the whole history must be known.
    fn attribute(&mut self, transaction: &Transaction, txid: Txid) {
        let made = Vec::from_iter(self.coins.range(OutPoint::new(txid, 0)..=OutPoint::new(txid, u32::MAX)));
        let largest =
            made.iter().max_by_key(|(_, coin)| (coin.value, coin.epoch)).map(|&(&outpoint, _)| outpoint);
        let looks_forwarded = matches!(&transaction.output[..], [first, second, _]
            if first.script_pubkey == second.script_pubkey && Sats::from(second.value) == CONNECTOR);
        let meant = Vec::from_iter(
            transaction.output.iter().cloned().chain(transaction.output.iter().filter_map(unwrapped)),
        );
        let (exact, lenient) = (chain::memo_amounts(&transaction.output), chain::memo_amounts(&meant));
        let deposits = Vec::from_iter(made.into_iter().map(|(&outpoint, coin)| {
            let posted =
                |(payout, it): (&Spend, Commitment)| it.rules.filter(|_| payout.height < self.read_at(coin));
            let is_under = |version| {
                self.first_rules >= version || self.commitments().any(|it| posted(it) >= Some(version))
            };
            let is_lenient = !coin.is_from_signers && !looks_forwarded && is_under(2);
            let named = if is_lenient { &lenient } else { &exact };
            let shares = if coin.is_from_signers && ForwardMemo::of(&transaction.output).is_some() {
                let mut shares = BTreeMap::<Key, Sats>::new();
                for (account, amount) in chain::forward_entries(&transaction.output) {
                    *shares.entry(account).or_default() += amount;
                }
                if outpoint.vout == 0 && shares.values().sum::<Sats>() <= coin.value {
                    shares
                } else {
                    BTreeMap::new()
                }
            } else if is_lenient && named.len() == 1 {
                named.keys().map(|&account| (account, coin.value)).collect()
            } else if Some(outpoint) == largest && named.values().sum::<Sats>() <= coin.value {
                named.clone()
            } else if Some(outpoint) == largest && is_lenient && is_under(4) {
                let total: u128 = named.values().map(|it| u128::from(it.0)).sum();
                let part =
                    |amount: Sats| Sats((u128::from(coin.value.0) * u128::from(amount.0) / total) as u64);
                named.iter().map(|(&account, &amount)| (account, part(amount))).collect()
            } else {
                BTreeMap::new()
            };
            (outpoint, shares)
        }));
        for (outpoint, named) in deposits {
            self.coins.entry(outpoint).and_modify(|coin| coin.deposits = named);
        }
    }

    /// Notes what a transaction spends from outside the vault, and returns the amounts that it forwards with the connector of `into`.
    fn spend_outside(&mut self, transaction: &Transaction, into: Option<Epoch>) -> Vec<Sats> {
        let (mut entries, mut amounts) =
            (chain::forward_entries(&transaction.output).into_iter(), Vec::new());
        let mut names = ForwardMemo::of(&transaction.output).into_iter().flat_map(
            |ForwardMemo { epoch, entries, .. }| {
                entries.into_iter().map(move |(terms, paid)| (epoch, terms, paid))
            },
        );
        for &TxIn { previous_output: outpoint, sequence, .. } in &transaction.input {
            if let Some(((output, made), into)) = self.outside.remove(&outpoint).zip(into) {
                amounts.push(output.value.into());
                let named = sequence.0.checked_sub(1 << 31).map(Epoch);
                let epoch = named.filter(|it| self.vaults.contains_key(it)).unwrap_or(into);
                let forwarded = Forwarded {
                    output,
                    epoch,
                    made,
                    spend: self.spends.len(),
                    entry: entries.next(),
                    named: names.next(),
                };
                self.forwarded.insert(outpoint, forwarded);
            }
        }
        amounts
    }

    /// Marks the vault's coins that `transaction` spends. Returns what they hold if there are any, the part of that which is in fee
    /// outputs, and the part that a sweep `to` that set's address may burn.
    fn spend_coins(&mut self, transaction: &Transaction, to: Option<Epoch>) -> (Option<Sats>, Sats, Sats) {
        let (mut taken, mut fee_outputs, mut may_burn) = (None, Sats::ZERO, Sats::ZERO);
        for input in &transaction.input {
            if let Some(coin) = self.coins.get_mut(&input.previous_output) {
                coin.spent_by = Some(self.spends.len());
                *taken.get_or_insert(Sats::ZERO) += coin.value;
                fee_outputs += if coin.is_fee_output { coin.value } else { Sats::ZERO };
                may_burn += if coin.pays_for_sweep_to(to) { coin.value } else { Sats::ZERO };
            }
        }
        (taken, fee_outputs, may_burn)
    }

    fn connect(&mut self, height: BasaltHeight, index: usize, transaction: &Transaction) {
        let txid = transaction.compute_txid();
        let is_payout = self.is_next_payout(transaction);
        // What the first block grants can be spent at once.
        let is_mined_coinbase = transaction.is_coinbase() && height > BasaltHeight::ZERO;
        let to = transaction.output.first().and_then(|output| self.epoch_of(&output.script_pubkey));
        let (taken, fee_outputs_spent, may_burn) = self.spend_coins(transaction, to);
        let (mut kept, mut fee_outputs_made) = (Sats::ZERO, Sats::ZERO);
        let from = transaction.input.iter().find_map(|input| self.coins.get(&input.previous_output));
        let forwarded = self.spend_outside(transaction, from.map(|coin| coin.epoch).filter(|_| !is_payout));
        for (vout, output) in transaction.output.iter().enumerate() {
            let Some(epoch) = self.epoch_of(&output.script_pubkey) else {
                if output.script_pubkey.is_p2tr() {
                    self.outside.insert(OutPoint::new(txid, vout as u32), (output.clone(), height));
                }
                continue;
            };
            let is_fee_output = is_payout && vout > 0 && Sats::from(output.value) != CONNECTOR;
            let (value, baton_then) = (output.value.into(), self.home);
            let coin = Coin {
                epoch,
                value,
                made: height,
                index,
                mature_at: if is_mined_coinbase { height.plus(COINBASE_MATURITY - 1) } else { height },
                spent_by: None,
                deposits: BTreeMap::new(),
                baton_then,
                is_fee_output,
                is_for_consolidation: is_fee_output && to == Some(epoch),
                is_from_signers: taken.is_some(),
                is_beside_first_baton: self.follows_baton(txid, vout),
            };
            self.coins.insert(OutPoint::new(txid, vout as u32), coin);
            kept += value;
            fee_outputs_made += if is_fee_output { value } else { Sats::ZERO };
        }
        let Some(taken) = taken else { return };

        let first = self.payments.len();
        let leaving = transaction.output.iter().filter(|output| self.is_payment(output));
        let leaving: Vec<_> =
            leaving.map(|output| Payment { output: output.clone(), spend: self.spends.len() }).collect();
        let paid: Sats = leaving.iter().map(|payment| Sats::from(payment.output.value)).sum();
        self.payments.extend(leaving);

        let mut baton_to = None;
        if is_payout {
            self.baton = OutPoint::new(txid, 0);
            baton_to = self.coins.get(&self.baton).map(|baton| baton.epoch);
            self.home = baton_to.unwrap_or(self.home);
        }
        let taken = taken + forwarded.iter().sum();
        let (size, fee) = (transaction.weight().into(), taken.saturating_sub(kept + paid));
        self.spends.push(Spend {
            txid,
            height,
            index,
            size,
            fee,
            kept,
            fee_outputs_made,
            fee_outputs_spent,
            may_burn,
            baton_to,
            commitment: baton_to.and(Commitment::of(transaction)),
            skipped: Commitment::skipped(transaction),
            payments: first..self.payments.len(),
            deposits: forwarded.len(),
        });
    }
}

/// The output that was meant, if the data of this `OP_RETURN` is a script, or spells a script or data in hex.
fn unwrapped(output: &TxOut) -> Option<TxOut> {
    let push =
        output.script_pubkey.instructions().nth(1).filter(|_| output.script_pubkey.is_op_return())?.ok()?;
    let data = push.push_bytes()?.as_bytes();
    let script_pubkey = match ScriptBuf::from_hex(&String::from_utf8_lossy(data)) {
        Ok(script) if script.is_op_return() => script,
        Ok(data) => ScriptBuf::new_op_return(PushBytesBuf::try_from(data.into_bytes()).ok()?),
        Err(_) => data.to_vec().into(),
    };
    Some(TxOut { value: output.value, script_pubkey })
}
