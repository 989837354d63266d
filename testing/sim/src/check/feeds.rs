//! Every node has the same feed and the same final entries, for good, and they say what each depositor did.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use chain::{Block, Chain};
use deposits::status::deposits::{DepositState, DepositStatus, Reader};
use deposits::status::doubt::{OLD_BLOCKS, PRUNED};
use deposits::status::feed::{FeedItem, FeedPlace};
use primitives::{Height, Key, Sats};

use super::Violation;
use crate::{Cluster, HostId, Users};

/// So few that most feeds take several pages.
const PAGE: usize = 2;

/// All that any node has ever said.
#[derive(Default)]
pub(crate) struct Feeds {
    longest: BTreeMap<Key, Vec<FeedItem>>,
    /// The furthest cursor of each feed.
    reached: BTreeMap<Key, FeedPlace>,
    /// The entries of the deposits whose credits name them.
    entries: BTreeMap<(OutPoint, Key), DepositStatus>,
}

impl Feeds {
    /// Holds what `host` would tell a client against all that was said before.
    pub(crate) fn ask(&mut self, cluster: &Cluster, users: &Users, host: HostId) -> Result<(), Violation> {
        let Some(replica) = cluster.replica(host).filter(|_| !cluster.is_hostile(host)) else {
            return Ok(());
        };
        let Some(reader) = replica.custody().deposits().reader(replica.chain()) else { return Ok(()) };
        let was_born_amended = cluster.genesis().first_rules().names_payments();
        for account in accounts(users) {
            match reader.check_feed(account, Height::ZERO) {
                Ok(()) => self.check_feed(&reader, users, host, account)?,
                Err(PRUNED) if cluster.prunes(host) => {
                    self.check_kept_feed(&reader, host, account, was_born_amended)?
                }
                Err(doubt) if was_born_amended && doubt != OLD_BLOCKS => {
                    return Err(Violation::NeedlessDoubt(host, doubt.message));
                }
                Err(_) => {}
            }
        }
        Ok(())
    }

    /// What a host that prunes gives of a feed is that part of every other's.
    fn check_kept_feed(
        &self,
        reader: &Reader,
        host: HostId,
        account: Key,
        was_born_amended: bool,
    ) -> Result<(), Violation> {
        let from = FeedPlace { height: reader.chain.first_height().next(), ..FeedPlace::default() };
        match reader.check_feed(account, from.height) {
            Err(doubt) if doubt == PRUNED || (was_born_amended && doubt != OLD_BLOCKS) => {
                return Err(Violation::NeedlessDoubt(host, doubt.message));
            }
            Err(_) => return Ok(()),
            Ok(()) => {}
        }
        let (mut items, end) = read(reader, account, from);
        let end = end.min(self.reached.get(&account).copied().unwrap_or_default());
        items.retain(|it| it.next <= end);
        let told =
            self.longest.get(&account).into_iter().flatten().filter(|it| from < it.next && it.next <= end);
        let told = Vec::from_iter(told.copied());
        match items.iter().chain(&told).find(|it| !items.contains(it) || !told.contains(it)) {
            Some(odd) => Err(Violation::WrongFeed(host, odd.outpoint)),
            None => Ok(()),
        }
    }

    fn check_feed(
        &mut self,
        reader: &Reader,
        users: &Users,
        host: HostId,
        account: Key,
    ) -> Result<(), Violation> {
        let (items, end) = read(reader, account, FeedPlace::default());
        let reached = self.reached.entry(account).or_default();
        *reached = end.max(*reached);
        let (longest, mut named) = (self.longest.entry(account).or_default(), BTreeSet::new());
        if let Some(missed) = longest.get(items.len()).filter(|it| it.next <= end) {
            return Err(Violation::WrongFeed(host, missed.outpoint));
        }
        for (place, item) in items.into_iter().enumerate() {
            if place == longest.len() {
                longest.push(item);
            }
            let truth = users.depositors.payments.iter().find(|it| it.deposit.outpoint == item.outpoint);
            let is_true = truth.is_none_or(|it| {
                (it.deposit.customer, Some(it.deposit.amount)) == (item.customer, item.paid)
            });
            let is_first = item.is_attributed && is_true && named.insert(item.outpoint);
            if item != longest[place] || item.is_attributed != is_first {
                return Err(Violation::WrongFeed(host, item.outpoint));
            }
            let entry = reader.of_output(item.outpoint, account).map(without_confirmations);
            let key = (item.outpoint, account);
            if let Some(entry @ DepositStatus { state: DepositState::Saved { .. }, .. }) = &entry {
                let address = entry.announcement.map(|it| (it.epoch, it.deposit));
                if entry.is_provisional
                    || truth.is_some_and(|it| address != Some((it.vault.epoch(), it.deposit)))
                {
                    return Err(Violation::DeniedPayment(host, item.outpoint));
                }
                self.entries.entry(key).or_insert(entry.clone());
            }
            if self.entries.get(&key).is_some_and(|said| Some(said) != entry.as_ref()) {
                return Err(Violation::DeniedPayment(host, item.outpoint));
            }
        }
        Ok(())
    }

    /// Asks every host. Each sealed credit that names a payment must by then have its entry, and only a payment's first may be `saved`.
    pub(crate) fn audit(&mut self, cluster: &Cluster, users: &Users) -> Result<(), Violation> {
        cluster.hosts().try_for_each(|host| self.ask(cluster, users, host))?;
        let chains = cluster.honest_hosts().filter_map(|host| Some((host, cluster.replica(host)?.chain())));
        let chains = chains.filter(|(_, chain)| chain.first_height() == Height::ZERO);
        let Some((host, chain)) = chains.min_by_key(|(_, chain)| chain.sealed().height) else {
            return Ok(());
        };
        let (accounts, mut credited) = (accounts(users), BTreeSet::new());
        for (height, credit) in sealed_credits(chain).filter(|(_, it)| accounts.contains(&it.account)) {
            let is_first = credited.insert((credit.origin(), credit.account));
            let Some(payment) = credit.payment else { continue };
            // An older set's deposit can hold a feed up, if a deep reorg has left every node unsure of it.
            let is_reached = self.reached.get(&credit.account).is_some_and(|it| it.height > height);
            if !is_reached
                && cluster.has_undone_buried_blocks()
                && !cluster.genesis().first_rules().names_payments()
            {
                continue;
            }
            let is_its_entry = |it: &&FeedItem| {
                (it.credited_in, it.outpoint, it.amount) == (height, payment.outpoint, credit.amount)
            };
            let entry = self.longest.get(&credit.account).and_then(|feed| feed.iter().find(is_its_entry));
            if entry.is_none_or(|it| (it.is_attributed, it.is_repeated) != (is_first, !is_first)) {
                return Err(Violation::WrongFeed(host, payment.outpoint));
            }
        }
        self.check_totals(host, chain, &accounts)?;
        check_sightings(cluster, users)
    }

    /// A client that has followed a feed as the guide says must count just those payments that the sealed log has not undone.
    fn check_totals(&self, host: HostId, chain: &Chain, accounts: &BTreeSet<Key>) -> Result<(), Violation> {
        let is_read = |account, height| self.reached.get(&account).is_some_and(|it| it.height > height);
        let mut standing = BTreeMap::new();
        for Block { header, body, .. } in sealed_blocks(chain) {
            let undone = body.rewind.into_iter().flat_map(|it| it.undone).map(|it| (Sats::ZERO, it));
            for (amount, credit) in undone.chain(body.credits.into_iter().map(|it| (it.amount, it))) {
                if accounts.contains(&credit.account) && is_read(credit.account, header.height) {
                    standing.insert((credit.account, credit.origin()), credit.payment.map(|_| amount));
                }
            }
        }
        for ((account, payment), amount) in standing {
            let mut feed = self.longest.get(&account).into_iter().flatten();
            let is_its = |it: &&FeedItem| {
                it.outpoint == payment
                    && it.next.height <= chain.sealed().height
                    && is_read(account, it.next.height)
            };
            if amount.is_some_and(|amount| feed.rfind(is_its).map(|it| it.amount) != Some(amount)) {
                return Err(Violation::WrongFeed(host, payment));
            }
        }
        Ok(())
    }

    /// How many entries were `saved` by their credits alone, how many were `saved` otherwise, and how many `repeated`.
    pub(crate) fn counts(&self) -> [usize; 3] {
        let count = |is: fn(&&FeedItem) -> bool| self.longest.values().flatten().filter(is).count();
        let named = self.entries.len();
        [named, count(|it| it.is_attributed).saturating_sub(named), count(|it| it.is_repeated)]
    }
}

fn accounts(users: &Users) -> BTreeSet<Key> {
    users.accounts().chain(users.depositors.accounts()).collect()
}

/// As much of a feed as the node gives now, and the cursor after that.
fn read(reader: &Reader, account: Key, mut from: FeedPlace) -> (Vec<FeedItem>, FeedPlace) {
    let mut items = Vec::new();
    loop {
        let part = reader.feed(account, from, PAGE);
        items.extend(part.items);
        if !part.has_more || part.is_waiting {
            return (items, part.next);
        }
        from = part.next;
    }
}

fn without_confirmations(mut entry: DepositStatus) -> DepositStatus {
    if let DepositState::Saved { height, .. } = &mut entry.state {
        *height = None;
    }
    entry
}

fn sealed_blocks(chain: &Chain) -> impl Iterator<Item = Block> {
    chain.blocks_from(Height(1)).take_while(|it| it.header.height <= chain.sealed().height)
}

fn sealed_credits(chain: &Chain) -> impl Iterator<Item = (Height, chain::Credit)> {
    sealed_blocks(chain)
        .flat_map(|block| block.body.credits.into_iter().map(move |it| (block.header.height, it)))
}

/// Once a node calls the sighting of a payment to an older set sealed, none denies it.
fn check_sightings(cluster: &Cluster, users: &Users) -> Result<(), Violation> {
    let hosts = cluster.honest_hosts().filter_map(|host| Some((host, cluster.replica(host)?)));
    // One that has started from a snapshot cannot tell what the blocks that it lacks have sighted.
    let hosts = hosts.filter(|(_, it)| it.chain().first_height() == Height::ZERO);
    let hosts =
        Vec::from_iter(hosts.filter(|(_, it)| it.custody().basalt().block() == Some(cluster.ledger().tip())));
    for payment in &users.depositors.payments {
        let (deposit, outpoint) = (payment.deposit, payment.deposit.outpoint);
        let Some(mined) = cluster.ledger().locate(&outpoint.txid) else { continue };
        let told = Vec::from_iter(
            hosts
                .iter()
                .map(|(_, it)| it.custody().deposits().of_output(it.chain(), outpoint, deposit.account)),
        );
        // A saved deposit whose block a deep reorg has undone may keep its old height.
        let is_kept = |it: &DepositStatus| matches!(it.state, DepositState::Kept { .. });
        // A node that lacks such a deposit may take it for a new one, and so shows clients no other entry of that account.
        let shown = hosts.iter().zip(&told);
        let shown = shown.filter(|((_, it), _)| !it.custody().deposits().lacks_one_of(deposit.account));
        let shown = shown.filter_map(|(_, told)| told.as_ref());
        let sealed = shown.filter(|it| !is_kept(it)).filter_map(|it| it.sighted_in).min();
        let Some(sealed) = sealed else { continue };
        for ((host, replica), told) in hosts.iter().zip(told) {
            // One that has joined by snapshot says for good that it cannot tell.
            let reader =
                replica.custody().deposits().reader(replica.chain()).filter(|_| cluster.joins(*host) > 0);
            let doubts = reader.is_some_and(|it| {
                it.check_transaction(outpoint.txid, &it.of_transaction(outpoint.txid)).is_err()
            });
            let answers = !doubts
                && replica.chain().sealed().height >= sealed
                && replica.custody().deposits().has_judged_transaction(replica.chain(), outpoint.txid);
            let told = told.and_then(|it| {
                Some((it.sighted_in?, it.mined_at?.0, it.announcement?.epoch, it.announcement?.deposit))
            });
            if answers && told != Some((sealed, mined.height, payment.vault.epoch(), deposit)) {
                return Err(Violation::DeniedPayment(*host, outpoint));
            }
        }
    }
    Ok(())
}
