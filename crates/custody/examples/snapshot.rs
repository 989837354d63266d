//! What it costs to make the snapshot of many accounts, to prove balances from it and to load it, on a real disk.
//!
//!     cargo run --release -p custody --example snapshot -- ACCOUNTS EMPTY_DIRECTORY
//!
//! The accounts are written straight into the store, in no order. Linux only.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use chain::testing::{Network, Setup};
use chain::{ACCOUNT_ROWS, Account, CHAIN_VERSION, Genesis};
use custody::testing::ScriptedBasalt;
use custody::{Custody, snapshots};
use disk::DiskStore;
use primitives::{Digest, Sats};
use snapshot::RowProof;
use store::SharedStore;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [accounts, directory] = arguments.as_slice() else {
        return Err("give ACCOUNTS and a directory".into());
    };
    let mut genesis = Genesis { version: CHAIN_VERSION, ..Setup::default().genesis() };
    let basalt = ScriptedBasalt::found(&mut genesis, &[Sats(5_000_000_000)]);
    let (net, store) = (Network::with(genesis), open(&Path::new(directory).join("source"))?);
    for number in 0..accounts.parse::<u64>()? {
        let key = Digest::of("account", &number).0;
        let account = Account { balance: Sats(number * 7_919 % 100_000_000), nonce: number % 5 };
        store.put("chain/accounts", key.into(), Some(borsh::to_vec(&(key, account))?));
        if store.has_backlog() {
            store.write_out()?;
        }
    }
    store.sync()?;
    let (mut chain, mut custody) =
        (net.open(store.clone()), Custody::open(net.genesis.clone(), store.clone(), vec![]));
    basalt.show(&mut custody, &chain);
    net.grow(&mut chain, [0; 20]);
    chain.settle(chain.tip())?;
    // The store's merges would count as the snapshot's work.
    std::thread::sleep(std::time::Duration::from_secs(20));

    let draft = measure("on the replica's thread", || {
        Ok(custody.peg().draft(chain.take_cut().ok_or("no cut")?).map_err(|_| "no draft")?)
    })?;
    let commitment = measure("making", || Ok(snapshots::make(draft, &*store, &[])?))?;
    let manifest = snapshots::manifest(&*store, commitment.root).ok_or("no manifest")?;
    println!("{} bytes in {} chunks", manifest.bytes(), manifest.chunks().count());

    measure("proving 100 balances and 100 absences", || {
        for (tag, number) in (0..100_u64).flat_map(|it| [("account", it), ("stranger", it)]) {
            let key = Digest::of(tag, &number).0;
            let proof = RowProof::of(manifest.clone(), &*store.shelf(), ACCOUNT_ROWS, &key)?;
            if proof.check(commitment.root, ACCOUNT_ROWS, &key).map(|it| it.is_some()) != Ok(tag == "account")
            {
                return Err("a proof is wrong".into());
            }
        }
        Ok(())
    })?;

    let copy = open(&Path::new(directory).join("copy"))?;
    for chunk in manifest.chunks() {
        copy.shelf().put(chunk.digest, &snapshots::chunk(&*store, chunk.digest).ok_or("no chunk")?)?;
    }
    measure("loading", || Ok(snapshots::load(&net.genesis, &copy, &commitment, &manifest, None)?))
}

fn open(directory: &Path) -> Result<SharedStore> {
    std::fs::create_dir_all(directory)?;
    Ok(Arc::new(DiskStore::open(directory)?))
}

fn measure<T>(what: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    // This resets the peak of resident memory.
    std::fs::write("/proc/self/clear_refs", "5")?;
    let (began, cpu, memory) = (Instant::now(), cpu_seconds()?, kib("VmRSS:")?);
    let outcome = work()?;
    let (took, cpu, peak) = (began.elapsed(), cpu_seconds()? - cpu, kib("VmHWM:")?);
    println!("{what}: {took:.2?}, {cpu:.2} s of CPU, from {} to at most {} MiB", memory / 1024, peak / 1024);
    Ok(outcome)
}

fn cpu_seconds() -> Result<f64> {
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>);
    Ok(ticks.sum::<std::result::Result<f64, _>>()? / 100.0)
}

fn kib(name: &str) -> Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|line| line.strip_prefix(name)).ok_or("no such line")?;
    Ok(line.trim().trim_end_matches(" kB").parse()?)
}
