# A handover that no longer fits

At f00620b3, seed 2004753 of the simulation ends with five UTXOs at an old address.

The story mines a week of Basalt blocks in about a second. Two of its four devices take up to 0.45 s to fetch each block, so nothing is sealed for 330 s, which is 46 of its short epochs. A handover lists every
skipped election in 33 vB, and this seed has transactions of at most 1,500 vB. We infer that the handover does not fit: payouts at the old address go on, none to a new one is signed, and each election adds to the list.

The release builds the same list. With Bitcoin's limit it takes about 3,000 daily elections without a handover, so we state the limit in [formats.md](../docs/formats.md) and leave the rule. Lifting it would need handovers in
steps, through sets whose keys may be long gone. The seed is unchanged.
