//! Checks the rule on vouching in larger configurations than the tests do. Give some words to run only those whose names have one.

use std::process::ExitCode;
use std::time::Instant;

use model::vouching::Member::{Honest, Liar, Released};
use model::vouching::Promise::{GoesOn, NobodyStranded, NothingDenied, OneHistory, VouchCoversAll};
use model::vouching::{Devices, Members, Outcome, Tree};

/// Its name, whether its promises should hold, and its search.
type Configuration = (String, bool, Box<dyn FnOnce() -> Outcome>);

fn of_members() -> Vec<Configuration> {
    let three = || Members { tree: Tree::fork(), ..Members::equals(3, 0) };
    let mut all = vec![
        ("three, two cold starts".into(), true, Members { cold_starts: 2, ..three() }),
        ("two sets of two".into(), true, Members { sets: vec![vec![Honest(1); 2]; 2], ..three() }),
        (
            "a liar, 0.3.0 and a cold start".into(),
            true,
            Members {
                sets: vec![vec![Honest(2), Honest(2), Released(1), Liar(1)]],
                cold_starts: 1,
                ..three()
            },
        ),
        (
            "a lagging server and a cold start".into(),
            true,
            Members { has_deadline: true, server_may_lag: true, cold_starts: 1, ..Members::equals(3, 0) },
        ),
    ];
    // Of a weight of 12, a seal needs 7.
    for needed in 6..=9 {
        let overlap = needed + 7 - 12;
        for liars in [overlap - 1, overlap] {
            let members = Members { needed: (needed, 12), ..Members::equals(12, liars) };
            all.push((format!("{needed} of 12 vouch and {liars} lie"), liars < overlap, members));
        }
    }
    let configure = |(name, holds, members): (String, bool, Members)| -> Configuration {
        (format!("members: {name}"), holds, Box::new(|| members.check(&[VouchCoversAll])))
    };
    all.into_iter().map(configure).collect()
}

fn of_devices() -> Vec<Configuration> {
    let (four, five) = (Devices::of((4, 3, 3)), Devices::of((5, 4, 3)));
    let mut all = Vec::<Configuration>::new();
    for (name, devices) in [
        ("five", five),
        ("four and an election", Devices { has_election: true, ..four }),
        ("four and a deadline", Devices { has_deadline: true, ..four }),
        ("four, one on 0.3.0", Devices { released: 1, ..four }),
        ("four and four blocks", Devices { tree: Tree::of(&[0, 1, 2, 2]), ..four }),
    ] {
        let search = move || devices.check(&[OneHistory, NothingDenied, NobodyStranded, GoesOn]);
        all.push((format!("devices: {name}"), true, Box::new(search)));
    }
    // Two seals of five devices share three.
    for (liars, restores) in [(0, 2), (1, 1), (2, 0), (0, 3), (1, 2), (2, 1)] {
        let devices =
            Devices { members_lie: true, liars, restores: Some(restores), tree: Tree::rivals(), ..five };
        let name = format!("devices: lying members, {liars} of five lie and {restores} are restored");
        all.push((name, liars + usize::from(restores) < 3, Box::new(move || devices.check(&[OneHistory]))));
    }
    for (liars, restores) in [(0, 1), (1, 0)] {
        let devices = Devices { members_lie: true, liars, restores: Some(restores), ..four };
        let name = format!(
            "devices: lying members and a higher fork, {liars} of four lie and {restores} are restored"
        );
        all.push((name, true, Box::new(move || devices.check(&[OneHistory]))));
    }
    all
}

fn main() -> ExitCode {
    let (words, mut code) = (Vec::from_iter(std::env::args().skip(1)), ExitCode::SUCCESS);
    for (name, should_hold, search) in of_members().into_iter().chain(of_devices()) {
        if !words.is_empty() && !words.iter().any(|word| name.contains(word)) {
            continue;
        }
        let (start, outcome) = (Instant::now(), search());
        println!("{name}, in {:.0?}: {outcome}", start.elapsed());
        if outcome.counterexample.is_none() != should_hold {
            println!("UNEXPECTED");
            code = ExitCode::FAILURE;
        }
    }
    code
}
