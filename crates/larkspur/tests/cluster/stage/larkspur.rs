//! Steering Larkspur: who mines, and blocks made by hand with the spare rig.

use std::collections::BTreeSet;

use api::{Committee, PageQuery, State, Status};
use chain::{Annex, BURIED_DEPTH, Ballot, Block, Header, Lottery, Request, RigId, SAVED_DEPTH, Ticket};
use futures::future::join_all;
use lab::cluster::NodeId;
use primitives::{Epoch, Height, Key};

use super::Stage;

const BLOCKS_AT_ONCE: usize = 24;

impl Stage {
    /// A pool's keys, as genesis advertised them.
    pub(crate) fn keys_of(&self, pool: usize) -> Vec<Key> {
        self.play.keys()[pool].iter().map(|&key| self.cluster().genesis().advertised[key]).collect()
    }

    /// Gives each pool this part of the hashrate, split evenly among its keys. The other pools stand still.
    pub(crate) async fn set_hashrates(&mut self, shares: &[(usize, f64)]) {
        for (pool, keys) in self.play.keys().into_iter().enumerate() {
            let share = shares.iter().find(|(named, _)| *named == pool).map_or(0.0, |&(_, share)| share);
            for &key in &keys {
                self.faults().set_share(key, share / keys.len() as f64).unwrap();
            }
        }
        self.cluster().faults_in_force().await;
    }

    /// Stops every rig, and settles any tie between the last blocks.
    pub(crate) async fn stop_mining(&mut self) {
        self.set_hashrates(&[]).await;
        // The last blocks may have yet to reach the witness, but their producers have them.
        let mut tip = Height::ZERO;
        for node in self.running() {
            tip = tip.max(self.until_at(node, "it answers", |_| true).await.tip.height);
        }
        self.until_status("the last block has arrived", |status| status.tip.height >= tip).await;
        self.mine_to(tip.plus(3), &self.keys_of(0)).await;
    }

    /// Leaves luck no way to make the first election valid, while the one key of `pool` mines alone at `share`. If the key is
    /// too far ahead at three quarters of the epoch, it rests until that is no longer so.
    pub(crate) async fn keep_the_first_election_slow(&mut self, pool: usize, share: f64) {
        let (genesis, node) = (self.cluster().genesis(), NodeId::Producer(pool));
        let (key, blocks) = (self.play.keys()[pool][0], genesis.params.epoch_blocks);
        let longest_valid = blocks * genesis.params.block_seconds * 100 / genesis.params.void_below_percent();
        let opened =
            self.until_at(node, "the election opens", |it| it.tip.height > Height::ZERO).await.now_ms;
        let too_late = opened + genesis.real_time(longest_valid);

        self.until_at(node, "the election nears its end", |it| it.tip.height.0 >= blocks * 3 / 4).await;
        self.faults().set_share(key, 0.0).unwrap();
        self.until_at(node, "it is too late for a valid election", |it| it.now_ms > too_late).await;
        self.faults().set_share(key, share).unwrap();
    }

    /// Closes the open election by hand, for all pools alike, and gives its set the baton. Then no rig runs until the next election is
    /// sure to be void, whichever rig closes it. Returns that set.
    pub(crate) async fn doom_the_next_election(&mut self) -> Committee {
        self.stop_mining().await;
        let (genesis, keys) = (self.cluster().genesis(), &self.cluster().genesis().advertised);
        let params = &genesis.params;
        let epoch = params.epoch_closed_by(self.status().await.tip.height).next();
        self.mine_to(
            params.closing_height(epoch).plus(SAVED_DEPTH),
            &keys[..self.play.keys().concat().len()],
        )
        .await;
        let longest_valid = params.epoch_blocks * params.block_seconds * 100 / params.void_below_percent();
        let too_late = self.status().await.now_ms + genesis.real_time(longest_valid);

        let holders = self.hand_over(epoch).await;
        self.mine_basalt(BURIED_DEPTH).await;
        self.until_status("it is too late for a valid election", |it| it.now_ms > too_late).await;
        holders
    }

    pub(crate) async fn until_grown(&self, blocks: u64) -> Status {
        let height = self.status().await.tip.height.plus(blocks);
        self.until_status("Larkspur grows", |status| status.tip.height >= height).await
    }

    /// The witness's header at `height`.
    pub(crate) async fn header(&self, height: Height) -> Header {
        if height == Height::ZERO {
            return self.cluster().genesis().header();
        }
        let page = PageQuery { from: Some(height.0), limit: Some(1) };
        self.ask(async || self.witness().even_if_behind().raw_blocks(page).await).await.items[0].header
    }

    /// A valid branch on `parent`, with a block for each of `producers`. Each enrols in every election in which it has one.
    pub(crate) async fn forge(
        &self,
        mut parent: Header,
        producers: impl IntoIterator<Item = Key>,
    ) -> Vec<Block> {
        let genesis = self.cluster().genesis();
        let (lottery, rig) = (Lottery::new(genesis), RigId(genesis.rigs.len() as u32 - 1));
        let owner = self.cluster().keyring().rig(rig);
        let (mut branch, mut enrolled) = (Vec::<Block>::new(), BTreeSet::new());
        for producer in Vec::from_iter(producers) {
            let epoch = genesis.params.epoch_closed_by(parent.height).next();
            let mut own = None;
            if let Some(number) = genesis.advertised.iter().position(|&key| key == producer)
                && enrolled.insert((epoch, producer))
            {
                let secret = self.cluster().keyring().producer(number);
                own = Some(self.ballot(epoch, &branch).await.sign(lottery.network(), &secret));
            }
            let annex = Annex::with(genesis.first_rules(), None, own.as_slice());
            let block =
                lottery.mine_with(annex, &parent, Ticket { slot: parent.slot.next(), rig }, producer, &owner);
            parent = block.header;
            branch.push(block);
        }
        let begins = genesis.start_of(parent.slot);
        self.until_status("the branch's last slot has begun", |status| status.now_ms >= begins).await;
        branch
    }

    /// What a key signs to enrol for `epoch` at the end of `branch`.
    async fn ballot(&self, epoch: Epoch, branch: &[Block]) -> Ballot {
        let Some(earlier) = Ballot::looks_back_to(epoch) else { return Ballot { epoch, closing: None } };
        let height = self.cluster().genesis().params.closing_height(earlier);
        let closing = match branch.iter().find(|block| block.header.height == height) {
            Some(block) => block.header,
            None => self.header(height).await,
        };
        Ballot { epoch, closing: Some(closing.hash()) }
    }

    /// Hands a branch to one node, and waits until gossip has made it every running node's chain.
    pub(crate) async fn publish(&self, node: NodeId, branch: &[Block]) {
        // Each answer waits for the disk, so many are sent at once. One that overtakes its parent is sent again.
        let (api, mut rest) = (self.api(node), branch);
        while let [first, later @ ..] = rest {
            let others = join_all(later.iter().take(BLOCKS_AT_ONCE).map(|block| api.submit_block(block)));
            let (first, others) = tokio::join!(biased; api.submit_block(first), others);
            assert!(first.is_ok(), "{first:?}");
            rest = &later[others.iter().take_while(|answer| answer.is_ok()).count()..];
        }
        let end = branch.last().unwrap().hash();
        self.until_all("the branch is the best chain", |status| status.tip.hash == end).await;
    }

    /// Extends the chain to `height`, with `producers` in turn. No rig may be running.
    pub(crate) async fn mine_to(&self, height: Height, producers: &[Key]) {
        let tip = self.status().await.tip.height;
        assert!(tip < height, "the chain got to {height:?} by itself");
        let producers = producers.iter().copied().cycle().take(height.since(tip) as usize);
        let branch = self.forge(self.header(tip).await, producers).await;
        self.publish(self.running()[0], &branch).await;
    }

    /// Gives `producers` the rest of the epoch's blocks, and leaves the mining to the pool `miner`.
    pub(crate) async fn elect(&mut self, producers: &[Key], miner: usize) -> Epoch {
        self.stop_mining().await;
        let params = &self.cluster().genesis().params;
        let epoch = params.epoch_closed_by(self.status().await.tip.height).next();
        self.mine_to(params.closing_height(epoch), producers).await;
        self.set_hashrates(&[(miner, 1.0)]).await;
        epoch
    }

    /// Has the lab replace the newest `depth` blocks. No rig may be running.
    pub(crate) async fn reorg(&self, depth: u64) {
        let outcome = self.session.reorg(depth).await;
        assert!(outcome.starts_with("replaced"), "{outcome}");
    }

    /// Every operator votes for the present rate of blocks.
    pub(crate) fn accept_pace(&mut self) {
        self.session.accept_pace();
    }

    /// Waits until `epoch` is in office and Basalt has mined the handover to it.
    pub(crate) async fn hand_over(&self, epoch: Epoch) -> Committee {
        self.until_status("the elected set takes office", |status| status.office == epoch).await;
        let committee = self.committees().await.pop().unwrap();
        let is_handover =
            |payout: &super::basalt::Accepted| payout.tx.output[0].script_pubkey == committee.script;
        self.until("Basalt has the handover", async || self.payouts().pop().filter(is_handover)).await;
        self.mine_basalt(1).await;
        assert_eq!(self.baton_epoch().await, epoch);
        committee
    }

    /// Gives the first key of `pool` a successor, and returns that once it is advertised for good.
    pub(crate) async fn replace_key(&mut self, pool: usize) -> Key {
        let number = self.play.keys()[pool][0];
        let (keyring, network) = (self.cluster().keyring(), self.cluster().genesis().hash());
        let request =
            Request::advertise(network, &keyring.successor(number), 0, Some(&keyring.producer(number)));
        // The new key has no funds, so only the old key's own block can carry this.
        self.ask(async || self.api(NodeId::Producer(pool)).submit(&request).await).await;
        let is_saved =
            async || self.witness().request(request.id()).await.ok()?.filter(|it| it.state == State::Saved);
        self.until("the new key is advertised", is_saved).await;
        self.faults().replace_key(number).unwrap();
        request.account
    }

    pub(crate) async fn committees(&self) -> Vec<Committee> {
        self.ask(async || self.witness().committees().await).await
    }

    /// Whose address the mined baton is at.
    pub(crate) async fn baton_epoch(&self) -> Epoch {
        let vault = self.ask(async || self.witness().vault().await).await;
        vault.addresses.iter().find(|address| address.role == api::AddressRole::Current).unwrap().epoch
    }

    /// An account that the lab's clients leave alone.
    pub(crate) fn bystander(&self) -> Key {
        self.cluster().keyring().bystander().key()
    }

    /// The part of the sitting committee's weight that running processes hold.
    pub(crate) async fn weight_up(&self) -> f64 {
        let members = self.committees().await.pop().unwrap().members;
        let is_up = |key| self.cluster().holder_of(key).is_some_and(|node| self.cluster().is_working(node));
        let up: u32 = members.iter().filter(|member| is_up(&member.key)).map(|member| member.weight.0).sum();
        f64::from(up) / f64::from(members.iter().map(|member| member.weight.0).sum::<u32>())
    }
}
