//! What the vault and its depositors write on Basalt. `docs/addresses.json` has more addresses, and their spends.

use bitcoin::consensus::serialize;
use books::commitment::Prices;
use chain::SAVED_DEPTH;
use chain::testing::{Network, account};
use custody::Custody;
use custody::testing::{MARKET_RATE, ScriptedBasalt, commitment, draft};
use golden::Samples;
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use primitives::{Epoch, Sats, Seq};
use store::MemoryStore;
use vault::AddressTerms;
use vault::SpendPath;
use vault::testing::derived;

use crate::setup;

#[test]
fn addresses_memos_and_commitments() {
    let mut genesis = setup().genesis();
    let basalt = ScriptedBasalt::found(&mut genesis, &[Sats(5_000_000_000)]);
    let net = Network::with(genesis);
    let (mut chain, mut samples) = (net.chain(), Samples::default());
    let vault = derived(&chain.office().signers);
    samples.bytes("the vault's script", vault.script_pubkey().as_bytes());
    let deposit = vault.deposit_address(account(3).key(), Sats(4_096)).output(Sats(60_000));
    samples.bytes("a deposit address's script", deposit.script_pubkey.as_bytes());
    let entries = [(account(1).key(), Sats(11_000)), (account(2).key(), Sats(22_000))];
    samples.bytes("memo", chain::deposit_memo(&entries).as_bytes());

    chain.submit(net.withdrawal(0, 0, Sats(50_000))).unwrap();
    net.grow(&mut chain, [0; SAVED_DEPTH as usize + 2]);
    let mut custody = Custody::open(net.genesis.clone(), MemoryStore::shared(), vec![]);
    basalt.show(&mut custody, &chain);
    let (relies_on, spend_path) = (chain.deep(), SpendPath::KeyPath);
    let terms = PayoutTerms {
        relies_on,
        to: Epoch(0),
        spend_path,
        rate: MARKET_RATE,
        fee: Sats(2_000),
        connector_for: None,
    };
    let payout = draft(&custody, &chain, Terms::Payout(terms)).unwrap().tx;
    samples.bytes("unsigned payout", &serialize(&payout));

    let prices = Prices { rate: MARKET_RATE, deposit_fee: Sats(3_000) };
    let handover = commitment(Seq(7), Sats(600), prices, &[vault]);
    samples.bytes("commitment that names a skipped address", handover.script_pubkey.as_bytes());
    let plain = books::commitment::Commitment::among(&[handover.clone(), handover]).unwrap();
    let with_rules =
        books::commitment::Commitment { rules: Some(chain::Rules::SECOND), ..plain.clone() }.output();
    samples.bytes("commitment that also posts the second rules", with_rules.script_pubkey.as_bytes());
    let with_rules =
        books::commitment::Commitment { rules: Some(chain::Rules::THIRD), ..plain.clone() }.output();
    samples.bytes("commitment that also posts the third rules", with_rules.script_pubkey.as_bytes());
    let with_limit = books::commitment::Commitment { daily_fee_limit: Some(Sats(800)), ..plain }.output();
    samples.bytes("commitment that also posts a daily fee limit", with_limit.script_pubkey.as_bytes());
    samples.bytes("memo that names payments", forward_memo().script().as_bytes());
    samples.compare("basalt.hex");
}

fn forward_memo() -> chain::ForwardMemo {
    let entries = vec![
        (AddressTerms::numbered(account(1).key(), Sats(32_768), 7), Sats(11_000)),
        (AddressTerms::plain(account(2).key(), Sats(5_000)), Sats(22_000)),
        (AddressTerms::numbered(account(1).key(), Sats(32_768), u32::MAX), Sats(33_000)),
    ];
    chain::ForwardMemo { epoch: Epoch(9), charge: Sats(1_500), entries }
}
