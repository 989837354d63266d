//! The amendments, by the rules in `docs/formats.md` and without the nodes' code for them.

use std::collections::BTreeMap;

use api::{AmendedPart, Amendment, BlockSummary, FeeSettings};
use chain::Genesis;
use primitives::Key;
use vault::Member;

use crate::Election;

/// The fee settings and the versions of the rules, each by the height from which it is in force. `devices` are those of each of `elections`.
pub(crate) fn in_force(
    genesis: &Genesis,
    blocks: &[BlockSummary],
    committees: &[Vec<Member>],
    elections: &[Election],
    devices: &[Vec<Key>],
) -> (BTreeMap<u64, FeeSettings>, BTreeMap<u64, u32>) {
    let (params, threshold) = (&genesis.params, genesis.federation.threshold());
    let (mut seated, mut voters) = (genesis.federation.devices(), genesis.committee.clone());
    let mut approvals = BTreeMap::<Key, Amendment>::new();
    let (mut next, mut waiting) = (1, Vec::<(Amendment, &BlockSummary)>::new());

    let mut settings = BTreeMap::from([(0, params.into())]);
    let mut rules = BTreeMap::from([(0, genesis.version.clamp(4, 7) - 3)]);
    for (epoch, chain) in blocks.chunks(params.epoch_blocks as usize).enumerate() {
        for block in chain {
            approvals.extend(block.requests.iter().filter_map(|it| Some((it.account, it.amends?))));
            let has_both_layers = |it: &&Amendment| {
                let approves = |key: &Key| approvals.get(key) == Some(it);
                let weight = |member: &Member| u64::from(member.weight.0);
                let approving: u64 = voters.iter().filter(|member| approves(&member.key)).map(weight).sum();
                let total: u64 = voters.iter().map(weight).sum();
                (it.number == next && block.height <= it.last_height)
                    && seated.iter().filter(|key| approves(key)).count() >= threshold.max(it.devices.into())
                    && (2 * approving > total && 100 * approving >= total * u64::from(it.weight_percent))
            };
            // From version 4 on, new rules do not wait for fee settings.
            let is_fees = |it: &Amendment| matches!(it.change, AmendedPart::Fees(_));
            let may_overtake = |it: &Amendment| !is_fees(it) && rules.values().max() >= Some(&4);
            let has_its_turn =
                |it: &&Amendment| waiting.iter().all(|(earlier, _)| is_fees(earlier) && may_overtake(it));
            let complete = approvals.values().filter(has_its_turn).find(has_both_layers).copied();
            waiting.retain(|(amendment, at)| {
                let has_waited = block.height.0 >= at.height.0 + params.epoch_blocks;
                match amendment.change {
                    AmendedPart::Rules(version) if has_waited => _ = rules.insert(block.height.0, version),
                    AmendedPart::Fees(fees)
                        if has_waited && block.slot.0 >= at.slot.0 + params.device_change_delay_seconds =>
                    {
                        settings.insert(block.height.0, fees);
                    }
                    _ => return true,
                }
                false
            });
            if let Some(amendment) = complete {
                waiting.push((amendment, block));
                next += 1;
            }
        }
        if let Some((election, devices)) = elections.get(epoch).zip(devices.get(epoch)) {
            seated = devices;
            if election.new_voters {
                (voters, approvals) = (election.members(genesis, committees), BTreeMap::new());
            }
        }
    }
    (settings, rules)
}
