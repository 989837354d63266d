//! Fifteen devices, four members, and the two chains.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use attacks::{Adversary, AdversaryAction};
use basalt::faucet::{self, Faucet};
use basalt::{Ledger, Rate, Rules};
use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxOut};
use books::basalt::{
    self as wire, ChainedForward, Estimate, Fetched, MempoolSnapshot, PackageStats, PendingPayout,
    PendingSweep, Reply,
};
use books::follower::Follower;
use books::records::Balance;
use chain::testing::{Network, Setup, account, device, producer};
use chain::{Chain, Params, Peg, Request, SAVED_DEPTH};
use cosign::protocol::context::Action;
use cosign::protocol::job::{Done, Job};
use cosign::protocol::message::{Message, NonceRequest, Nonces, SessionId, SessionProposal};
use custody::testing::NonceWatch;
use custody::{Custody, Event, World};
use policy::priority::Priority;
use policy::tx::delay::Delay;
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::{Proposal, Terms};
use policy::tx::refusal::Refusal;
use policy::tx::sweep::SweepTerms;
use policy::view::announcement::Announcement;
use primitives::{BasaltHeight, Digest, Epoch, FeeRate, Key, Millis, Now, Sats, SecretKey, Sender, VBytes};
use store::{MemoryStore, Store};
use vault::musig::AggregateNonce;
use vault::testing::derived;
use vault::{SpendPath, Vault};

pub(crate) const COIN: u64 = 100_000_000;
pub(crate) const STRANGER: Sender = Sender([0; 32]);
pub(crate) const EPOCH_BLOCKS: u64 = 200;
/// Who produces the blocks, over and over. It gives the members 40, 30, 20 and 10% of the weight.
const PRODUCERS: [usize; 10] = [0, 1, 2, 0, 1, 3, 0, 1, 2, 0];
/// How long a small payout waits for its session before the script is tried, rounded up to a tick.
pub(crate) const SESSION_TIMEOUT: Millis = Millis(250);
pub(crate) const TICK: Millis = Millis(50);

type Meddler = Box<dyn FnMut(&mut Ledger)>;

type Refuser = dyn Fn(&Transaction) -> Option<&'static str>;

type Filter = dyn FnMut(Key, &Message) -> bool;

pub(crate) struct Bench {
    pub(crate) network: Network,
    pub(crate) chain: Chain,
    pub(crate) ledger: Ledger,
    pub(crate) nodes: BTreeMap<Key, Custody>,
    /// Whether Basalt still serves the blocks that a reorg has undone.
    pub(crate) keeps_stale_blocks: bool,
    /// Whether Basalt fails every call for a block that was read before.
    pub(crate) fails_old_blocks: bool,
    pub(crate) stores: BTreeMap<Key, Arc<MemoryStore>>,
    pub(crate) now: Now,
    /// Signers that are known to be away, and signers that seem to be there and do nothing.
    pub(crate) down: BTreeSet<Key>,
    pub(crate) hung: BTreeSet<Key>,
    /// Devices that sign, but whose own proposals are lost.
    pub(crate) mute: BTreeSet<Key>,
    /// An address whose sweeps and forwards nobody answers, as if its committee were gone.
    pub(crate) unsweepable: Option<Epoch>,
    /// Signers whose shares arrive damaged.
    pub(crate) garbled: BTreeSet<Key>,
    /// Signers that keep back their share of the n-th proposal made so far, if this says so.
    pub(crate) withholds: fn(Key, usize) -> bool,
    /// What a stranger does on Basalt between the signing of a transaction and its arrival.
    pub(crate) before_broadcast: Option<Meddler>,
    /// The reason for which Basalt refuses a transaction that it would otherwise judge as usual, if there is one.
    pub(crate) refuses: Box<Refuser>,
    /// What this says so of is not delivered, but kept in `intercepted` with its sender and addressees.
    pub(crate) intercepts: Box<Filter>,
    pub(crate) intercepted: Vec<(Key, Vec<Key>, Message)>,
    /// A signer that is not ready whenever one of its jobs comes back.
    pub(crate) unready_after_work: Option<Key>,
    /// Every test fails if a nonce is made or used twice.
    pub(crate) nonces: NonceWatch,
    /// Nodes whose derivations of addresses do not end until they leave this set.
    pub(crate) slow_to_derive: BTreeSet<Key>,
    /// Every derivation that was begun.
    pub(crate) derivations: Vec<(Key, Priority)>,
    deriving: Vec<(Key, Job)>,
    /// How long a node takes over each job of signing. It does those for payouts one after another, and so those for sweeps.
    pub(crate) job_time: Millis,
    /// The nodes whose jobs take no time all the same.
    pub(crate) quick: BTreeSet<Key>,
    /// The jobs that take time, with their nodes and when they are done.
    working: Vec<(Key, Priority, Millis, Done)>,
    /// The estimates of some nodes, as a percentage of the true one.
    pub(crate) skew: BTreeMap<Key, u64>,
    /// Nodes whose servers have no estimate.
    pub(crate) without_estimate: BTreeSet<Key>,
    /// Whether the servers answer as Bitcoin Core 30, which has no chunks.
    pub(crate) lacks_chunks: bool,
    /// Whether every poll of the mempool fails.
    pub(crate) hides_mempool: bool,
    /// Whether those polls fail that ask for sweeps.
    pub(crate) hides_sweeps: bool,
    /// The outputs whose lookups fail.
    pub(crate) failing_lookups: BTreeSet<OutPoint>,
    /// Nodes whose mempools show no payout that others have broadcast.
    pub(crate) lagging: BTreeSet<Key>,
    /// Whether Basalt takes a tick to look up deposits.
    pub(crate) has_slow_lookups: bool,
    /// Whether it takes a tick to send any block.
    pub(crate) has_slow_blocks: bool,
    /// If set, it is raised to the greatest loss that any node would show between two events.
    pub(crate) greatest_loss_shown: Option<Sats>,
    /// Compromised signers. They find each other at once.
    pub(crate) adversaries: BTreeMap<Key, Adversary>,
    /// How long they let a payout wait before they attack it.
    pub(crate) dawdle: Millis,
    /// The height of each Basalt block that a node has been sent.
    pub(crate) fetched: Vec<u32>,
    /// All that was asked for, said and broadcast so far.
    pub(crate) requested: Vec<TxOut>,
    pub(crate) announced: BTreeSet<OutPoint>,
    pub(crate) proposals: Vec<Proposal>,
    pub(crate) answers: Vec<(Key, Result<(), Refusal>)>,
    pub(crate) signed: Vec<Arc<Transaction>>,
    /// The names in `nodes` of second machines, and the keys that they hold.
    twins: BTreeMap<Key, Key>,
    jobs: u64,
    transfers: u64,
    faucet: Faucet,
    inbox: VecDeque<(Key, Event)>,
    long_polls: Vec<(Key, wire::Request)>,
}

pub(crate) fn devices(numbers: impl IntoIterator<Item = usize>) -> BTreeSet<Key> {
    numbers.into_iter().map(|number| device(number).key()).collect()
}

pub(crate) fn members(ranks: impl IntoIterator<Item = usize>) -> BTreeSet<Key> {
    ranks.into_iter().map(|rank| producer(rank).key()).collect()
}

/// A script that anyone can spend, so that tests can act as a recipient.
pub(crate) fn open_script(number: usize) -> ScriptBuf {
    let drop = bitcoin::opcodes::all::OP_DROP;
    ScriptBuf::builder().push_int(number as i64 + 17).push_opcode(drop).push_int(1).into_script()
}

impl Bench {
    /// A vault of `coins`, one percent of which is the reserve. The first coin is the baton.
    pub(crate) fn new(coins: &[u64]) -> Self {
        Self::with(coins, coins.iter().sum::<u64>() / 100, Params::default())
    }

    /// The same once a first payout has given the vault's address its connector.
    pub(crate) fn with_connector(coins: &[u64]) -> Self {
        let mut bench = Self::new(coins);
        let payout = bench.signed_for(Terms::Payout(bench.payout_terms())).unwrap();
        bench.ledger.submit(payout).unwrap();
        bench.mine(1);
        bench
    }

    pub(crate) fn with(coins: &[u64], reserve: u64, params: Params) -> Self {
        Self::with_committee(&Setup::default().weights, coins, reserve, params)
    }

    /// Only the first four members produce blocks.
    pub(crate) fn with_committee(weights: &[u32], coins: &[u64], reserve: u64, params: Params) -> Self {
        Self::with_rules(Rules::default(), weights, coins, reserve, params)
    }

    /// A network that has the newest rules from genesis, and whose founders have paid for its connectors.
    pub(crate) fn newest(coins: &[u64], reserve: u64, params: Params) -> Self {
        Self::newest_on(Rules::default(), coins, reserve, params)
    }

    /// The same on a Basalt with other limits.
    pub(crate) fn newest_on(rules: Rules, coins: &[u64], reserve: u64, params: Params) -> Self {
        let connectors =
            vec![books::coins::CONNECTOR.0; books::coins::connectors_of_a_set(chain::Rules::NEWEST)];
        let coins = [&coins[..1], &connectors, &coins[1..]].concat();
        let (weights, reserve) = (Setup::default().weights, reserve + connectors.iter().sum::<u64>());
        Self::founded(chain::CHAIN_VERSION, rules, &weights, &coins, reserve, params)
    }

    /// One with the oldest genesis, on a Basalt with other limits.
    pub(crate) fn with_rules(
        rules: Rules,
        weights: &[u32],
        coins: &[u64],
        reserve: u64,
        params: Params,
    ) -> Self {
        Self::founded(Setup::default().genesis().version, rules, weights, coins, reserve, params)
    }

    fn founded(
        version: u32,
        rules: Rules,
        weights: &[u32],
        coins: &[u64],
        reserve: u64,
        params: Params,
    ) -> Self {
        let params = Params { epoch_blocks: EPOCH_BLOCKS, ..params };
        let balance = Sats(coins.iter().sum::<u64>() - reserve);
        let mut genesis =
            Setup { weights: weights.to_vec(), accounts: 1, balance, params, ..Setup::default() }.genesis();
        genesis.version = version;
        let vault = derived(&genesis.first_signers().unwrap());
        let outputs = coins.iter().map(|&sats| vault.output(Sats(sats))).chain(faucet::endowment());
        let mut ledger = Ledger::new(rules, outputs.collect());
        ledger.set_market_rate(Rate::from_sat_per_vb(5));
        genesis.basalt.block = ledger.tip();
        genesis.basalt.baton = OutPoint::new(ledger.block_at(0).unwrap().txdata[0].compute_txid(), 0);

        let network = Network::with(genesis);
        let mut bench = Self {
            chain: network.chain(),
            network,
            ledger,
            nodes: BTreeMap::new(),
            keeps_stale_blocks: true,
            fails_old_blocks: false,
            stores: BTreeMap::new(),
            now: Now::default(),
            down: BTreeSet::new(),
            hung: BTreeSet::new(),
            mute: BTreeSet::new(),
            unsweepable: None,
            garbled: BTreeSet::new(),
            withholds: |_, _| false,
            before_broadcast: None,
            refuses: Box::new(|_| None),
            intercepts: Box::new(|_, _| false),
            intercepted: Vec::new(),
            unready_after_work: None,
            nonces: NonceWatch::default(),
            slow_to_derive: BTreeSet::new(),
            derivations: Vec::new(),
            deriving: Vec::new(),
            job_time: Millis::ZERO,
            quick: BTreeSet::new(),
            working: Vec::new(),
            adversaries: BTreeMap::new(),
            dawdle: Millis::ZERO,
            fetched: Vec::new(),
            twins: BTreeMap::new(),
            jobs: 0,
            transfers: 0,
            requested: Vec::new(),
            announced: BTreeSet::new(),
            proposals: Vec::new(),
            skew: BTreeMap::new(),
            without_estimate: BTreeSet::new(),
            lacks_chunks: false,
            hides_mempool: false,
            hides_sweeps: false,
            failing_lookups: BTreeSet::new(),
            lagging: BTreeSet::new(),
            has_slow_lookups: false,
            has_slow_blocks: false,
            greatest_loss_shown: None,
            answers: Vec::new(),
            signed: Vec::new(),
            faucet: Faucet::default(),
            inbox: VecDeque::new(),
            long_polls: Vec::new(),
        };
        bench.restart_all(|_| MemoryStore::shared());
        bench
    }

    /// Starts every signer afresh, on the disk that `disk` makes of its old one.
    pub(crate) fn restart_all(&mut self, disk: impl Fn(&MemoryStore) -> Arc<MemoryStore>) {
        self.long_polls.clear();
        for secret in (0..15).map(device).chain((0..self.network.genesis.rigs.len()).map(producer)) {
            let store = disk(self.stores.entry(secret.key()).or_default());
            self.restart(secret, store);
        }
        self.run(TICK);
    }

    /// Starts one signer afresh on `disk`. Nobody notices that it was away.
    pub(crate) fn restart(&mut self, secret: SecretKey, disk: Arc<MemoryStore>) {
        self.open(secret.key(), secret, disk);
    }

    /// Starts a second machine with the key `secret`, on a copy of the first one's disk.
    pub(crate) fn add_twin(&mut self, secret: SecretKey) {
        let (name, disk) =
            (Key(Digest::of("twin", &secret.key()).0), self.stores[&secret.key()].after_crash());
        self.twins.insert(name, secret.key());
        self.open(name, secret, disk);
    }

    fn open(&mut self, node: Key, secret: SecretKey, disk: Arc<MemoryStore>) {
        self.long_polls.retain(|&(asker, _)| asker != node);
        self.nodes.insert(
            node,
            Custody::open(
                self.network.genesis.clone(),
                disk.clone(),
                signer::Signer::trusting(vec![secret], disk.clone()),
            ),
        );
        self.stores.insert(node, disk);
    }

    /// The custody of a device that the tests never take down.
    pub(crate) fn witness(&self) -> &Custody {
        &self.nodes[&device(7).key()]
    }

    pub(crate) fn vault(&self, epoch: usize) -> Vault {
        derived(&self.chain.offices()[epoch].signers)
    }

    pub(crate) fn balance(&self) -> Balance {
        self.witness().reserve().balance(&self.chain).unwrap()
    }

    pub(crate) fn delay(&self) -> Option<Delay> {
        self.witness().payouts().delay(&self.chain, self.now)
    }

    // Larkspur

    /// Records withdrawals of `amounts` and buries them 12 deep, without a seal.
    pub(crate) fn record(&mut self, amounts: &[u64]) {
        for &amount in amounts {
            self.request(open_script(self.requested.len()).to_p2wsh(), amount);
        }
        self.grow(SAVED_DEPTH);
    }

    /// Asks for a withdrawal to any script.
    pub(crate) fn request(&mut self, script: ScriptBuf, amount: u64) {
        let nonce = self.requested.len() as u64 + self.transfers;
        let request = Request::withdraw(self.network.id(), &account(0), nonce, script.clone(), Sats(amount));
        self.chain.submit(request).unwrap();
        self.requested.push(TxOut { value: Amount::from_sat(amount), script_pubkey: script });
        if self.chain.pending_count() >= 500 {
            self.grow(1);
        }
    }

    /// Seals so many transfers that open accounts. Their fees reach the books only with a payout.
    pub(crate) fn open_accounts(&mut self, count: u64) {
        for _ in 0..count {
            let (nonce, to) =
                (self.requested.len() as u64 + self.transfers, account(100 + self.transfers as usize));
            let request = Request::transfer(self.network.id(), &account(0), nonce, to.key(), Sats(5_000));
            self.chain.submit(request).unwrap();
            self.transfers += 1;
        }
        self.save(&[]);
    }

    /// Records and seals withdrawals, and gives the signers a moment.
    pub(crate) fn save(&mut self, amounts: &[u64]) {
        self.record(amounts);
        self.network.seal_deep(&mut self.chain);
        self.run(TICK);
    }

    /// Closes the epoch and seals the next set into office. The signers have not heard of it yet.
    pub(crate) fn elect(&mut self) {
        self.grow(EPOCH_BLOCKS - self.chain.tip().height.0 % EPOCH_BLOCKS + SAVED_DEPTH);
        self.network.seal_deep(&mut self.chain);
    }

    /// Elects the next set, lets the signers make the handover, and mines it.
    pub(crate) fn hand_over(&mut self) {
        self.elect();
        self.run(TICK);
        self.mine(1);
    }

    pub(crate) fn grow(&mut self, blocks: u64) {
        let peg = self.nodes[&device(7).key()].peg();
        (self.network.peg.buried, self.network.peg.credits) =
            (peg.buried(), (0..).map_while(|number| peg.credit(number)).collect());
        let price = peg.buried().and_then(|buried| Some((buried, peg.price(buried)?)));
        self.network.peg.prices = price.into_iter().collect();
        self.network.peg.holders =
            peg.buried().and_then(|at| Some((at, peg.holder(at)?))).into_iter().collect();
        let turns = PRODUCERS.into_iter().cycle().skip(self.chain.tip().height.0 as usize);
        self.network.grow(&mut self.chain, turns.take(blocks as usize));
    }

    /// Adds a block that records just this for free, as any miner can.
    pub(crate) fn grow_with(&mut self, chain::Extension { watches, sightings }: chain::Extension) {
        self.grow(0);
        let (owner, ticket) = (producer(0), self.network.ticket(0, self.chain.tip_header().slot));
        let block = self.chain.build_block(ticket, owner.key(), &owner, &self.network.peg).unwrap();
        let block = self.chain.with_address_records(block, &owner, watches, sightings);
        self.network.feed(&mut self.chain, [&block]);
    }

    // Basalt

    /// Mines blocks, and gives the signers a moment after each.
    pub(crate) fn mine(&mut self, blocks: u32) {
        for _ in 0..blocks {
            self.ledger.mine();
            self.run(TICK.times(2));
        }
        self.check_the_stored_books();
    }

    /// Every test fails if a restart would not bring back the very books that a node has.
    fn check_the_stored_books(&self) {
        let store = self.stores[&device(7).key()].clone();
        if store.health().is_ok() {
            assert_eq!(
                Follower::open(self.network.genesis.clone(), store).books(),
                self.witness().peg().books()
            );
        }
    }

    /// Mines blocks, with time for a pass of sweeps before each.
    pub(crate) fn mine_slowly(&mut self, blocks: u32) {
        for _ in 0..blocks {
            self.run(Millis(4_000));
            self.mine(1);
        }
    }

    pub(crate) fn set_market(&mut self, sat_per_vb: u64) {
        self.ledger.set_market_rate(Rate::from_sat_per_vb(sat_per_vb));
        self.run(Millis(1_200));
    }

    /// A stranger's payment, into the mempool.
    pub(crate) fn send(&mut self, outputs: &[TxOut]) -> OutPoint {
        self.send_at(outputs, None)
    }

    pub(crate) fn send_at(&mut self, outputs: &[TxOut], sat_per_vb: Option<u64>) -> OutPoint {
        let tx = self.faucet.pay(&self.ledger, outputs, sat_per_vb.map(Rate::from_sat_per_vb)).unwrap();
        OutPoint::new(self.ledger.submit(tx).unwrap(), 0)
    }

    pub(crate) fn deposit(&mut self, epoch: usize, to: &SecretKey, sats: u64) -> OutPoint {
        let memo =
            TxOut { value: Amount::ZERO, script_pubkey: chain::deposit_memo(&[(to.key(), Sats(sats))]) };
        self.send(&[self.vault(epoch).output(Sats(sats)), memo])
    }

    /// What a deposit in the next block would pay.
    pub(crate) fn deposit_fee(&self) -> Sats {
        self.witness().basalt().baton().unwrap().prices.deposit_fee
    }

    /// The payments in Basalt's blocks, in order, read without the help of the code under test.
    pub(crate) fn paid(&self) -> Vec<TxOut> {
        let blocks = (1..=self.ledger.height()).map(|height| self.ledger.block_at(height).unwrap());
        let signed: BTreeSet<_> = self.signed.iter().map(|tx| tx.compute_txid()).collect();
        let from_vault =
            blocks.flat_map(|block| &block.txdata).filter(|tx| signed.contains(&tx.compute_txid()));
        from_vault
            .flat_map(|tx| &tx.output)
            .filter(|output| output.script_pubkey.is_p2wsh())
            .cloned()
            .collect()
    }

    pub(crate) fn connectors(&self, epoch: usize) -> Vec<OutPoint> {
        let (epoch, statuses) = (self.vault(epoch).epoch(), self.witness().addresses().statuses());
        statuses.into_iter().filter(|address| address.epoch == epoch).flat_map(|it| it.connectors).collect()
    }

    /// The first of those.
    pub(crate) fn connector(&self, epoch: usize) -> Option<OutPoint> {
        self.connectors(epoch).first().copied()
    }

    /// What Basalt holds at all of the vault's addresses.
    pub(crate) fn held(&self) -> u64 {
        let scripts = Vec::from_iter(
            self.chain.offices().iter().map(|it| derived(&it.signers).script_pubkey().to_owned()),
        );
        let ours =
            self.ledger.coins().into_iter().filter(|(_, coin)| scripts.contains(&coin.output.script_pubkey));
        ours.map(|(_, coin)| coin.output.value.to_sat()).sum()
    }

    /// What Basalt holds at the address of `epoch`, apart from its connectors.
    pub(crate) fn coins_at(&self, epoch: usize) -> Vec<u64> {
        let (script, connectors) = (self.vault(epoch).script_pubkey().to_owned(), self.connectors(epoch));
        let coins = self.ledger.coins().into_iter().filter(|&(outpoint, coin)| {
            !connectors.contains(&outpoint) || coin.output.value != books::coins::CONNECTOR.into()
        });
        let ours = coins.filter(|(_, coin)| coin.output.script_pubkey == script);
        ours.map(|(_, coin)| coin.output.value.to_sat()).collect()
    }

    /// How `tx` spends from the address of `epoch`, going by its witness.
    pub(crate) fn spend_path_of(&self, epoch: usize, tx: &Transaction) -> SpendPath {
        self.vault(epoch).signers_of(&tx.input[0].witness).unwrap().0
    }

    /// From now on no partial signature arrives, so that only the script is left.
    pub(crate) fn stall_every_session(&mut self) {
        self.intercepts = Box::new(|_, message| matches!(message, Message::PartialSignatures { .. }));
    }

    pub(crate) fn mempool_len(&self) -> usize {
        self.ledger.mempool().entries().len()
    }

    // The signers

    /// Lets `time` pass. Messages take none, and work none but its `job_time`.
    pub(crate) fn run(&mut self, time: Millis) {
        for _ in 0..time.0 / TICK.0 {
            self.now = self.now + TICK;
            for (node, request) in std::mem::take(&mut self.long_polls) {
                let reply = self.serve(request);
                self.inbox.push_back((node, Event::Basalt(reply)));
            }
            for (node, job) in self.deriving.extract_if(.., |(node, _)| !self.slow_to_derive.contains(node)) {
                self.inbox.push_back((node, Event::Done(custody::testing::run(job, [0; 32]))));
            }
            let done = self.working.extract_if(.., |&mut (_, _, end, _)| end <= self.now.steady);
            self.inbox.extend(done.map(|(node, _, _, done)| (node, Event::Done(done))));
            self.inbox.extend(self.nodes.keys().map(|&node| (node, Event::Tick)));
            self.deliver();
        }
    }

    /// What one device says to `proposal`, when it has had all the time that it wants. Nobody else takes part.
    pub(crate) fn verdict(&mut self, proposal: &Proposal) -> Result<(), Refusal> {
        let judge = device(7).key();
        let others = self.nodes.keys().copied().filter(|&key| key != judge).collect();
        let was_down = std::mem::replace(&mut self.down, others);
        let message = match proposal.terms.spend_path() {
            SpendPath::Script { .. } => Message::Proposal(proposal.clone()),
            _ => Message::SessionProposal(self.second_round(device(0).key(), judge, proposal)),
        };
        self.answers.clear();
        self.inbox.push_back((judge, Event::Message { from: device(0).key(), message }));
        self.run(Millis(1_200));
        self.down = was_down;
        self.answers.pop().expect("every proposal is answered").1
    }

    /// The terms of a payout of all that is saved, by the key path and at the market fee rate.
    pub(crate) fn payout_terms(&self) -> PayoutTerms {
        let (relies_on, to) = (self.chain.sealed(), self.chain.office().epoch());
        let rate = self.witness().basalt().market_rate().unwrap();
        PayoutTerms {
            relies_on,
            to,
            spend_path: SpendPath::KeyPath,
            rate,
            fee: Sats::ZERO,
            connector_for: None,
        }
    }

    /// The terms of a sweep that burns all that it may.
    pub(crate) fn most_expensive_sweep(
        &self,
        from: u32,
        batch: u16,
        spend_path: SpendPath,
    ) -> Result<SweepTerms, Refusal> {
        let terms =
            SweepTerms { from: Epoch(from), batch, spend_path, fee: Sats::ZERO, leaves_spares: false };
        let fee = custody::testing::most_fee(self.witness(), &self.chain, &Terms::Sweep(terms))?;
        Ok(SweepTerms { fee, ..terms })
    }

    /// What hostile devices get if they ask the honest members for `terms`. One signer's policy stands for everyone's, and nothing
    /// is broadcast.
    pub(crate) fn signed_for(&self, terms: Terms) -> Result<Transaction, Refusal> {
        let draft = custody::testing::draft(self.witness(), &self.chain, terms)?;
        let secrets: Vec<_> = (0..15).map(device).chain((0..20).map(producer)).collect();
        custody::testing::sign(self.witness(), &self.chain, &draft.proposal, &secrets)
    }

    /// Gives every node an event.
    pub(crate) fn tell_all(&mut self, event: impl Fn() -> Event) {
        self.inbox.extend(self.nodes.keys().map(|&node| (node, event())));
    }

    /// Asks `signer` for nonces in the name of `coordinator`.
    pub(crate) fn first_round(&mut self, coordinator: Key, signer: Key, count: u16) -> Option<Nonces> {
        let session = SessionId(Digest::of("by hand", &self.jobs));
        let is_answer =
            move |_, it: &Message| matches!(it, Message::Nonces { session: of, .. } if *of == session);
        let (before, known) =
            (std::mem::replace(&mut self.intercepts, Box::new(is_answer)), self.intercepted.len());
        let request = NonceRequest { session, signers: vec![signer], count };
        self.post(coordinator, &[signer], &Message::NonceRequest(request));
        self.deliver();
        self.intercepts = before;
        let Some((_, _, Message::Nonces { nonces, .. })) = self.intercepted.drain(known..).next() else {
            return None;
        };
        Some(nonces)
    }

    /// Gets nonces from `signer`, and makes the message that asks it to sign `proposal` with them.
    pub(crate) fn second_round(
        &mut self,
        coordinator: Key,
        signer: Key,
        proposal: &Proposal,
    ) -> SessionProposal {
        let draft = custody::testing::draft(&self.nodes[&signer], &self.chain, proposal.terms.clone());
        let inputs = draft.map_or(1, |draft| draft.tx.input.len());
        let nonces = self.first_round(coordinator, signer, inputs as u16).unwrap();
        let sums = nonces.0.iter().map(|nonce| AggregateNonce(nonce.0)).collect();
        SessionProposal { proposal: proposal.clone(), nonces: vec![nonces.id()], sums }
    }

    fn deliver(&mut self) {
        let live = self.nodes.keys().copied().filter(|key| !self.down.contains(key)).collect();
        while let Some((node, event)) = self.inbox.pop_front() {
            let is_away = self.down.contains(&node) || self.hung.contains(&node);
            if is_away && matches!(event, Event::Message { .. }) {
                continue;
            }
            self.conspire(node, &event);
            let falters = self.unready_after_work == Some(node) && matches!(event, Event::Done(_));
            let world = World {
                chain: &self.chain,
                now: self.now,
                ready: !is_away && !falters,
                lock: None,
                live: &live,
            };
            for action in self.nodes.get_mut(&node).unwrap().handle(event, &world) {
                match action {
                    Action::Send { from, to, message } if self.adversaries.contains_key(&node) => {
                        let censored = self.adversaries.get_mut(&node).unwrap().censor(from, message);
                        censored.into_iter().for_each(|message| self.post(from, &to, &message));
                    }
                    action => self.perform(node, action),
                }
            }
            if let Some(greatest) = &mut self.greatest_loss_shown
                && self.nodes[&node].reserve().knows_its_loss(&self.chain, self.now)
            {
                *greatest = self.nodes[&node].reserve().loss(&self.chain).max(*greatest);
            }
        }
    }

    /// Lets a compromised node see an event, and carries out what it then wants.
    fn conspire(&mut self, node: Key, event: &Event) {
        let Some(adversary) = self.adversaries.get_mut(&node) else { return };
        match event {
            Event::Message { from, message } => adversary.overhear(*from, message),
            Event::Basalt(reply) => adversary.overhear_basalt(reply),
            Event::Tick | Event::Announced(..) | Event::Done(_) => {}
        }
        for deed in adversary.step(&self.nodes[&node], &self.chain, self.now.steady, self.dawdle) {
            match deed {
                AdversaryAction::Send { from, to, message } => self.post(from, &to, &message),
                AdversaryAction::Broadcast(tx) => {
                    self.perform(node, Action::Basalt(wire::Request::Broadcast(tx)))
                }
                AdversaryAction::Tell(whisper) => {
                    let shares: Vec<_> =
                        self.adversaries.values_mut().flat_map(|it| it.handle_accomplice(&whisper)).collect();
                    for share in &shares {
                        self.adversaries.get_mut(&node).unwrap().handle_accomplice(share);
                    }
                }
            }
        }
    }

    pub(crate) fn post(&mut self, from: Key, to: &[Key], message: &Message) {
        let twins = self.twins.iter().filter(|(_, key)| to.contains(key)).map(|(name, _)| name);
        self.inbox.extend(
            to.iter().chain(twins).map(|&to| (to, Event::Message { from, message: message.clone() })),
        );
    }

    fn announce(&mut self, node: Key, announcements: &[Announcement]) {
        self.announced.extend(announcements.iter().map(|it| it.deposit.outpoint));
        let others = self.nodes.keys().filter(|&&other| other != node && !self.down.contains(&other));
        self.inbox
            .extend(others.map(|&other| (other, Event::Announced(Sender(node.0), announcements.to_vec()))));
    }

    fn perform(&mut self, node: Key, action: Action) {
        match action {
            Action::Send { from, to, message } if (self.intercepts)(from, &message) => {
                self.intercepted.push((from, to, message))
            }
            Action::Send { from, to, mut message } => {
                match &mut message {
                    Message::Proposal(_) | Message::SessionProposal(_) if self.mute.contains(&from) => return,
                    Message::Proposal(proposal)
                    | Message::SessionProposal(SessionProposal { proposal, .. })
                        if self.unsweepable.is_some() && self.unsweepable == spends_from(&proposal.terms) =>
                    {
                        return;
                    }
                    Message::Proposal(proposal) => self.proposals.push(proposal.clone()),
                    Message::SessionProposal(it) => self.proposals.push(it.proposal.clone()),
                    Message::NonceRequest(_)
                    | Message::Nonces { .. }
                    | Message::Report(_)
                    | Message::Working { .. } => {}
                    Message::PartialSignatures { signatures, .. } => {
                        self.answers.push((from, Ok(())));
                        signatures.0.last_mut().unwrap().0[20] ^= u8::from(self.garbled.contains(&from));
                    }
                    Message::Answer { answer: Err(refusal), .. } => self.answers.push((from, Err(*refusal))),
                    Message::Answer { answer: Ok(share), txid } => {
                        let nth = self.proposals.iter().rposition(|proposal| proposal.txid == *txid);
                        if nth.is_some_and(|nth| (self.withholds)(from, nth)) {
                            return;
                        }
                        self.answers.push((from, Ok(())));
                        share.0.last_mut().unwrap().0[40] ^= u8::from(self.garbled.contains(&from));
                    }
                }
                self.post(from, &to, &message);
            }
            Action::Announce(announcements) => self.announce(node, &announcements),
            Action::Sync => self.stores[&node].sync().unwrap(),
            Action::Work(job) => self.work(node, job),
            Action::Basalt(request @ wire::Request::Block { parent, .. })
                if parent.is_some() || self.has_slow_blocks =>
            {
                self.long_polls.push((node, request));
            }
            Action::Basalt(request @ wire::Request::Outputs(_)) if self.has_slow_lookups => {
                self.long_polls.push((node, request));
            }
            Action::Basalt(request) => {
                let mut reply = self.serve(request);
                if let Reply::Mempool(Ok(snapshot)) = &mut reply {
                    snapshot.payout.take_if(|_| self.lagging.contains(&node));
                    let percent = self.skew.get(&node).copied().unwrap_or(100);
                    snapshot.estimate = snapshot
                        .estimate
                        .filter(|_| !self.without_estimate.contains(&node))
                        .map(|it| Estimate {
                            urgent: it.urgent.scaled(percent, 100),
                            patient: it.patient.scaled(percent, 100),
                        });
                    if self.hides_mempool {
                        reply = Reply::Mempool(Err(wire::Failure::outage()));
                    }
                }
                self.inbox.push_back((node, Event::Basalt(reply)));
            }
        }
    }

    fn work(&mut self, node: Key, job: Job) {
        if matches!(job.priority(), Priority::Address | Priority::Idle) {
            self.derivations.push((node, job.priority()));
            if self.slow_to_derive.contains(&node) {
                return self.deriving.push((node, job));
            }
        }
        self.jobs += 1;
        let priority = job.priority();
        let done = custody::testing::run(job, Digest::of("fresh", &self.jobs).0);
        assert!(self.nonces.approves(&done), "a nonce came up twice");
        if self.job_time > Millis::ZERO && !self.quick.contains(&node) {
            let last = self.working.iter().rfind(|it| (it.0, it.1) == (node, priority));
            let end = last.map_or(self.now.steady, |it| it.2) + self.job_time;
            return self.working.push((node, priority, end, done));
        }
        self.inbox.push_back((node, Event::Done(done)));
    }

    fn serve(&mut self, request: wire::Request) -> Reply {
        let ledger = &mut self.ledger;
        match request {
            wire::Request::Block { height, .. } => Reply::Block(match ledger.block_at(height.0) {
                Some(block) => {
                    self.fetched.push(height.0);
                    let (tip, tip_hash) = (BasaltHeight(ledger.height()), ledger.tip());
                    // The bench's clock begins at zero.
                    let time = block.header.time - basalt::GENESIS_TIME;
                    Fetched::Block {
                        block: Arc::new(wire::BasaltBlock { time, ..(&**block).into() }),
                        tip,
                        tip_hash,
                    }
                }
                None => Fetched::NoneYet { tip: ledger.tip(), height: BasaltHeight(ledger.height()) },
            }),
            wire::Request::Mempool { coins, .. } if self.hides_sweeps && !coins.is_empty() => {
                Reply::Mempool(Err(wire::Failure::outage()))
            }
            wire::Request::Mempool { baton, coins } => {
                Reply::Mempool(Ok(snapshot(ledger, baton, &coins, self.lacks_chunks)))
            }
            wire::Request::Outputs(outpoints) => {
                let utxo = |outpoint| {
                    let (output, confirmations) = ledger.confirmed(&outpoint)?;
                    Some(wire::Utxo { outpoint, output, confirmations })
                };
                let (failed, others): (Vec<_>, _) =
                    outpoints.into_iter().partition(|it| self.failing_lookups.contains(it));
                Reply::Outputs { unspent: others.into_iter().filter_map(utxo).collect(), failed }
            }
            wire::Request::OldBlock(_) if self.fails_old_blocks => {
                Reply::OldBlock(Err(wire::Failure::outage()))
            }
            wire::Request::OldBlock(hash) => {
                self.fetched.extend(ledger.known_block(&hash).map(|it| it.height));
                Reply::OldBlock(
                    ledger.block(&hash).map(|it| Arc::new((&**it).into())).ok_or(wire::Failure::Gone),
                )
            }
            wire::Request::BlockToKeep(hash) => Reply::BlockToKeep(
                ledger.block(&hash).map(|it| Arc::new((&**it).into())).ok_or(wire::Failure::Gone),
            ),
            wire::Request::Witnesses(height) => {
                let block = ledger.block_at(height.0);
                Reply::Witnesses(
                    block
                        .and_then(|it| wire::Witnesses::of(it, |it| ledger.output_of(it)))
                        .ok_or(wire::Failure::Gone),
                )
            }
            wire::Request::ConnectedBlock(hash) => Reply::ConnectedBlock(
                ledger.block(&hash).filter(|_| self.keeps_stale_blocks).cloned().ok_or(wire::Failure::Gone),
            ),
            wire::Request::StaleBlock(hash) => Reply::StaleBlock(
                ledger.block(&hash).filter(|_| self.keeps_stale_blocks).cloned().ok_or(wire::Failure::Gone),
            ),
            wire::Request::Broadcast(tx) => {
                self.before_broadcast.iter_mut().for_each(|meddle| meddle(ledger));
                let outcome = match (self.refuses)(&tx) {
                    Some(reason) => Err(wire::Failure::refusal(reason)),
                    None => ledger.submit((*tx).clone()).map(drop).map_err(wire::Failure::refusal),
                };
                self.signed.push(tx.clone());
                Reply::Broadcast { txid: tx.compute_txid(), outcome }
            }
        }
    }
}

/// The set that is to sign a sweep or a forward.
fn spends_from(terms: &Terms) -> Option<Epoch> {
    match terms {
        Terms::Payout(_) => None,
        Terms::Sweep(terms) => Some(terms.from),
        Terms::Forward(terms) => Some(terms.from),
        Terms::Joint(terms) => Some(terms.signers),
    }
}

fn snapshot(ledger: &Ledger, baton: OutPoint, coins: &[OutPoint], lacks_chunks: bool) -> MempoolSnapshot {
    let mempool = ledger.mempool();
    let load =
        |entry: &basalt::Entry| PackageStats { count: 1, size: VBytes(entry.vbytes), fee: entry.fee.into() };
    let rate = |target: u16| FeeRate::from_sat_per_kvb(ledger.estimate_rate(target.into()).sat_per_kvb());
    let chunk_rate = |entry: &basalt::Entry| {
        let ancestors: PackageStats = mempool.with_ancestors(entry.txid).into_iter().map(load).sum();
        match mempool.chunk_of(entry.txid).filter(|_| !lacks_chunks) {
            Some(chunk) => FeeRate::of(chunk.fee.into(), VBytes(chunk.vbytes)),
            None => load(entry).rate_without_chunks(ancestors.fee, ancestors.size),
        }
    };
    let payout = mempool.spender(&baton).map(|entry| PendingPayout {
        tx: Arc::new((&*entry.tx).into()),
        own: load(entry),
        with_descendants: mempool.with_descendants(entry.txid).into_iter().map(load).sum(),
        chunk_rate: chunk_rate(entry),
        entered: BasaltHeight(entry.height),
        spent: Vec::from_iter(
            PendingPayout::may_be_own(&(&*entry.tx).into())
                .into_iter()
                .filter(|it| mempool.spender(it).is_some()),
        ),
    });
    let pending = |entry: &basalt::Entry| PendingSweep {
        txid: entry.txid,
        coins: Vec::new(),
        with_descendants: mempool.with_descendants(entry.txid).into_iter().map(load).sum(),
        chunk_rate: chunk_rate(entry),
        entered: BasaltHeight(entry.height),
        last_behind: None,
    };
    let last_behind = |first: &basalt::Entry| {
        let next = |it: &&basalt::Entry| mempool.spender(&PendingSweep::next_connector(it.txid));
        let last = std::iter::successors(next(&first), next).last()?;
        Some(Box::new(ChainedForward { tx: (&*last.tx).into(), pending: pending(last) }))
    };
    let mut sweeps = BTreeMap::new();
    for (&coin, entry) in coins.iter().filter_map(|coin| Some((coin, mempool.spender(coin)?))) {
        sweeps
            .entry(entry.txid)
            .or_insert_with(|| PendingSweep { last_behind: last_behind(entry), ..pending(entry) })
            .coins
            .push(coin);
    }
    MempoolSnapshot {
        estimate: Some(Estimate { urgent: rate(wire::URGENT_TARGET), patient: rate(wire::PATIENT_TARGET) }),
        payout,
        sweeps: sweeps.into_values().collect(),
    }
}
