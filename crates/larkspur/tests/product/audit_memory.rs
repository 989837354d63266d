//! An outsider who audits the same network again and again.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use api::ErrorCode;
use serde_json::{Value, json};

use crate::audit::{audit_at, in_its_first_epoch, verdict_at};
use crate::network::{Network, until};
use crate::proxy;

/// Passes an audit, and returns the lowest Larkspur block that it asked for, and what it printed.
async fn lowest_block_read(network: &Network) -> (u64, String) {
    let asked = Arc::new(Mutex::new(Vec::new()));
    let noted = asked.clone();
    let note = move |path: &str, _, _: &mut Value| {
        let from = path
            .strip_prefix("/v1/blocks/raw?from=")
            .and_then(|it| it.split('&').next()?.parse::<u64>().ok());
        noted.lock().unwrap().extend(from.filter(|_| path.contains("limit=1000")));
    };
    let (code, text) = verdict_at(network, &proxy::start(network.operator_url("device-1"), note).await).await;
    assert_eq!(code, 0, "{text}");
    (asked.lock().unwrap().iter().copied().min().unwrap_or(u64::MAX), text)
}

async fn audited_once() -> Network {
    let network = in_its_first_epoch().await;
    network.basalt().mine(2 * chain::BURIED_DEPTH).await.unwrap();
    assert_eq!(lowest_block_read(&network).await.0, 1);
    network
}

#[tokio::test]
async fn a_second_audit_reads_only_new_blocks_even_after_a_shallow_reorg() {
    let network = audited_once().await;

    network.basalt().reorg(chain::BURIED_DEPTH - 1).await.unwrap();

    assert!(lowest_block_read(&network).await.0 > 1);
}

#[tokio::test]
async fn an_audit_starts_from_genesis_if_a_reorg_has_undone_what_the_last_one_took_as_buried() {
    let network = audited_once().await;

    network.basalt().reorg(chain::BURIED_DEPTH).await.unwrap();

    let (lowest, text) = lowest_block_read(&network).await;
    assert!(lowest == 1 && text.contains("starts from genesis"), "{lowest}: {text}");
}

#[tokio::test]
async fn an_audit_starts_from_genesis_if_its_memory_is_damaged_or_in_use() {
    let network = audited_once().await;
    let folder = fs::read_dir(network.path("cache/larkspur")).unwrap().next().unwrap().unwrap().path();

    for file in fs::read_dir(folder.join("store")).unwrap() {
        fs::write(file.unwrap().path(), "damaged").unwrap();
    }
    assert_eq!(lowest_block_read(&network).await.0, 1);

    let other_audit = disk::DataDir::lock(&folder).unwrap();
    let (lowest, text) = lowest_block_read(&network).await;
    assert!(lowest == 1 && text.contains("another audit is using it"), "{lowest}: {text}");
    drop(other_audit);
    assert!(lowest_block_read(&network).await.0 > 1);
}

#[tokio::test]
async fn an_audit_does_not_go_on_from_a_memory_that_another_user_can_change_or_replace() {
    let network = audited_once().await;
    let parent = network.path("cache/larkspur");
    let folder = fs::read_dir(&parent).unwrap().next().unwrap().unwrap().path();

    for open in [folder.join("store"), folder, parent] {
        fs::set_permissions(&open, fs::Permissions::from_mode(0o777)).unwrap();
        let (lowest, text) = lowest_block_read(&network).await;
        assert!(lowest == 1 && text.contains("another user can change"), "{lowest}: {text}");
        fs::set_permissions(&open, fs::Permissions::from_mode(0o700)).unwrap();
    }
    assert!(lowest_block_read(&network).await.0 > 1);
}

#[tokio::test]
async fn an_audit_without_a_cache_works_under_any_umask() {
    let network = in_its_first_epoch().await;
    network.write("cache", "a file, in which no folder can be made");
    let audit = async || {
        let plain = network.command(&["audit", "--genesis", "genesis.json"]);
        let mut shell = std::process::Command::new("sh");
        shell.args(["-c", "umask 0; exec \"$@\"", "sh"]).arg(plain.get_program()).args(plain.get_args());
        shell.envs(plain.get_envs().filter_map(|(name, value)| Some((name, value?))));
        shell.current_dir(plain.get_current_dir().unwrap());
        let (passes, text) = network.output(shell).await;
        assert!(!text.contains("another user"), "{text}");
        passes.then_some(text)
    };

    assert!(until("the audit passes", audit).await.contains("keeps nothing for the next"));
}

#[tokio::test]
async fn an_audit_waits_for_a_node_that_is_not_ready() {
    let network = in_its_first_epoch().await;
    network.until("device-1", "it has a seal", |it| it.sealed.height.0 > 0).await;
    let refusals = AtomicUsize::new(0);
    let refuse = move |path: &str, _, answer: &mut Value| {
        if path.starts_with("/v1/seals") && refusals.fetch_add(1, Ordering::Relaxed) < 3 {
            *answer = json!(api::Error::new(ErrorCode::NotReady, "catching up"));
        }
    };

    let (code, text) =
        audit_at(&network, &proxy::start(network.operator_url("device-1"), refuse).await).await;

    assert_eq!(code, 0, "{text}");
}
