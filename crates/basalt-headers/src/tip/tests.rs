use bitcoin::hashes::Hash;

use super::*;

const REGTEST: u32 = 0x207f_ffff;
const NOW: Millis = Millis(2_000_000_000_000);

/// A header whose hash is so small that it meets any target.
fn header(height: u32, time: u32, bits: u32) -> Header {
    let hash = |height: u32| {
        let mut bytes = [0; 32];
        bytes[..4].copy_from_slice(&height.to_le_bytes());
        BlockHash::from_byte_array(bytes)
    };
    let bits = CompactTarget::from_consensus(bits);
    Header { hash: hash(height), parent: hash(height.wrapping_sub(1)), time, bits }
}

/// The tip at `height` of a chain whose blocks have one target.
fn tip(height: u32, bits: u32, time_at: impl Fn(u32) -> u32) -> Tip {
    let history = (0..=height).rev().take(2_016).map(|it| header(it, time_at(it), bits));
    Tip::trusted(BasaltHeight(height), &Vec::from_iter(history)).unwrap()
}

fn fault(tip: &Tip, header: &Header, proof: Proof) -> Option<Fault> {
    tip.extend(header, &proof, NOW).err().map(|it| it.fault)
}

/// The figures are those of Bitcoin's own retargets, and of the two limits on one.
#[test]
fn a_retarget_has_exactly_bitcoins_target() {
    for (height, began, ended, before, after) in [
        (32_255, 1_261_130_161, 1_262_152_739, 0x1d00_ffff, 0x1d00_d86a),
        (2_015, 1_231_006_505, 1_233_061_996, 0x1d00_ffff, 0x1d00_ffff),
        (68_543, 1_279_008_237, 1_279_297_671, 0x1c05_a3f4, 0x1c01_68fd),
        (46_367, 1_263_163_443, 1_269_211_443, 0x1c38_7f6f, 0x1d00_e1fd),
        (2_015, 1_000_000_000, 1_000_003_000, REGTEST, REGTEST),
    ] {
        let time_at = |at: u32| if at == height { ended } else { began + at % 2_016 };
        let joined_late = tip(height, before, time_at);
        let followed = (height - 2_015..=height).fold(None, |last: Option<Tip>, at| {
            let next = header(at, time_at(at), before);
            Some(last.map_or_else(
                || tip(at, before, |it| began - (at - it)),
                |it| it.extend(&next, &Proof::default(), NOW).unwrap(),
            ))
        });
        for tip in [joined_late, followed.unwrap()] {
            let fault = |bits| fault(&tip, &header(height + 1, ended + 600, bits), Proof::default());
            assert_eq!(
                [after - 1, after, after + 1].map(fault),
                [Some(Fault::WrongTarget), None, Some(Fault::WrongTarget)]
            );
        }
    }
}

#[test]
fn a_block_must_meet_its_parents_target_and_the_minimum() {
    let tip = tip(100, 0x1d00_ffff, |height| height);
    let sound = header(101, 101, 0x1d00_ffff);
    let minimum = |min_work_bits| Proof { min_work_bits, block_key: None };

    assert_eq!(fault(&tip, &sound, minimum(32)), None);
    assert_eq!(fault(&tip, &sound, minimum(33)), Some(Fault::TooLittleWork(33)));
    assert_eq!(fault(&tip, &sound, minimum(255)), Some(Fault::TooLittleWork(255)));
    assert_eq!(fault(&tip, &header(101, 101, REGTEST), minimum(0)), Some(Fault::WrongTarget));
    assert_eq!(fault(&tip, &header(102, 101, 0x1d00_ffff), minimum(0)), Some(Fault::OtherParent));
    let idle = Header { hash: BlockHash::from_byte_array([1; 32]), ..sound };
    assert_eq!(fault(&tip, &idle, minimum(0)), Some(Fault::MissesTarget));
}

#[test]
fn a_blocks_time_lies_between_the_median_of_eleven_and_two_hours_from_now() {
    let now = (NOW.0 / 1000) as u32;
    for (height, median) in [(0, 1_000), (1, 1_010), (4, 1_020), (100, 1_950)] {
        let tip = tip(height, REGTEST, |height| 1_000 + 10 * height);
        let fault = |time| fault(&tip, &header(height + 1, time, REGTEST), Proof::default());
        let faults = [median, median + 1, now + 7_200, now + 7_201].map(fault);
        assert_eq!(faults, [Some(Fault::TooOld), None, None, Some(Fault::NotYet)]);
    }
}

/// The simulated Basalt of release 0.3.0 dates each block a second after the last, however fast it mines.
#[test]
fn a_chain_with_a_fixed_target_may_outrun_the_clock_in_small_steps_and_one_with_retargets_may_not() {
    let newest = (NOW.0 / 1000) as u32 + 7_200;
    let faults = |bits| {
        let tip = tip(100, bits, |height| newest - 100 + height);
        [1, 600, 601].map(|step| fault(&tip, &header(101, newest + step, bits), Proof::default()))
    };
    assert_eq!(faults(REGTEST), [None, None, Some(Fault::NotYet)]);
    assert_eq!(faults(0x1d00_ffff), [Some(Fault::NotYet); 3]);
}

#[test]
fn a_history_that_is_too_short_or_broken_begins_no_chain() {
    let mut history = Vec::from_iter((2_016..=2_100).rev().map(|it| header(it, it, 0x1d00_ffff)));
    assert!(Tip::trusted(BasaltHeight(2_100), &history).is_some());
    assert!(Tip::trusted(BasaltHeight(2_100), &history[..84]).is_none());
    history[84].hash = BlockHash::all_zeros();
    assert!(Tip::trusted(BasaltHeight(2_100), &history).is_none());
}
