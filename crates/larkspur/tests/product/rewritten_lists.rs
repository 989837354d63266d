//! Lists that a spreadsheet has saved again between two runs.

use primitives::Bech32Key;

use crate::exchange::restart_with_index;
use crate::lists::{list_of, wallet};
use crate::network::{NODES, Network, RECIPIENT};
use crate::reruns::{restore_elsewhere, withdrawals_made};

/// Every row pays the same amount to the same address.
fn write_list(network: &Network, references: impl IntoIterator<Item = impl ToString>) {
    let rows = String::from_iter(references.into_iter().map(|it| format!("{},@,10000\n", it.to_string())));
    network.write("list.csv", &list_of(&rows));
}

/// What `pay` and `prepare` both say of the list, on a machine that has nothing but the key. One asks the first node, and one the second.
async fn refusal(network: &Network) -> Vec<String> {
    let (account, node) = (Bech32Key(network.key("wallet")), network.url("device-2"));
    let paying = wallet(network, "pay list.csv --total=# --yes --key restored.key").await.unwrap_err();
    let preparing =
        format!("prepare list.csv --total=# --account {account} --out unsigned.json --node {node}");
    assert_eq!(wallet(network, &preparing).await.unwrap_err().message, paying.message);
    paying.message.lines().map(|it| it.trim_end_matches('.').into()).collect()
}

fn lost_zeros(line: u64, number: u64, used: &str) -> String {
    format!("line {line}: the reference {number} may have lost its zeros, since the account has used {used}")
}

fn rewritable(line: u64, reference: &str) -> String {
    format!("line {line}: a spreadsheet could rewrite the new reference {reference}, or may have done so")
}

#[tokio::test]
async fn a_new_reference_that_a_spreadsheet_would_rewrite_is_refused() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    write_list(&network, ["order-1017", "1017", "007", "JAN-01", "\"#7\""]);

    let marked = "line 6: the new reference #7 does not begin with a letter or a digit".into();
    assert_eq!(refusal(&network).await, [rewritable(4, "007"), rewritable(5, "JAN-01"), marked]);

    wallet(&network, "pay list.csv --total=# --yes --wait --exact-references").await.unwrap();
    assert_eq!(withdrawals_made(&network).await, 5);
}

/// A total's label moves up into the last row if a reference is deleted, and an address can be filled down into a total.
#[tokio::test]
async fn a_row_that_is_called_a_total_is_not_paid_although_the_control_total_is_right() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    write_list(&network, ["a-1", "total-2"]);
    wallet(&network, "pay list.csv --total=# --yes --wait").await.unwrap();

    for label in ["Total", "SUBTOTAL:"] {
        write_list(&network, ["a-1", label]);
        let refusal = refusal(&network).await;
        assert!(matches!(&refusal[..], [it] if it.starts_with("line 3: it may be a sum")), "{refusal:?}");
    }
    assert_eq!(withdrawals_made(&network).await, 2);
}

#[tokio::test]
async fn a_few_rewritten_rows_among_many_new_ones_stop_a_list_on_any_machine() {
    let mut network = Network::running().await;
    restart_with_index(&mut network, "device-1", true);
    network.until("device-1", "it is ready", |status| status.reason.is_none()).await;
    restore_elsewhere(&network).await;
    let old = ["001", &format!("{:064}", 2), "JAN-03", "false"].map(String::from);
    write_list(&network, &old);
    wallet(&network, "pay list.csv --total=# --yes --wait --exact-references").await.unwrap();
    wallet(&network, "cancel --reference 04 --wait").await.unwrap();
    let new = || (100..1_500).map(|it| it.to_string());

    let rewritten = ["1", "2", "2027/01/03", "FALSE", "4"].map(String::from);
    write_list(&network, new().take(1).chain(rewritten).chain(new().skip(1)));
    assert_eq!(
        refusal(&network).await,
        [
            lost_zeros(3, 1, &old[0]),
            lost_zeros(4, 2, &old[1]),
            rewritable(5, "2027/01/03"),
            rewritable(6, "FALSE"),
            lost_zeros(7, 4, "04")
        ]
    );

    write_list(&network, new().chain(old));
    wallet(&network, "pay list.csv --total=# --yes --wait --key restored.key").await.unwrap();
    assert_eq!(withdrawals_made(&network).await, 1_404);
}

#[tokio::test]
async fn a_row_that_waits_or_was_cancelled_is_not_paid_in_another_spelling() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    write_list(&network, ["007", "008", "9.0", "+10"]);
    wallet(&network, "pay list.csv --total=# --yes --max-fee 1sat --exact-references").await.unwrap();
    wallet(&network, "cancel --reference 007 --wait").await.unwrap();

    write_list(&network, ["7", "8", "9", "10"]);

    let lost_sign = lost_zeros(5, 10, "+10").replace("zeros", "sign");
    assert_eq!(
        refusal(&network).await,
        [lost_zeros(2, 7, "007"), lost_zeros(3, 8, "008"), lost_zeros(4, 9, "9.0"), lost_sign]
    );
    let cancelling = wallet(&network, "cancel-list list.csv --yes").await.unwrap_err().message;
    assert!(cancelling.contains(&lost_zeros(3, 8, "008")), "{cancelling}");
}

#[tokio::test]
async fn a_row_that_the_nodes_have_lost_is_paid_as_it_stands_and_in_no_other_spelling() {
    let mut network = Network::running().await;
    write_list(&network, ["007"]);
    wallet(&network, "pay list.csv --total=# --yes --max-fee 1sat --exact-references").await.unwrap();
    NODES.into_iter().for_each(|node| network.kill(node));
    NODES.into_iter().for_each(|node| network.start(node));

    write_list(&network, ["7"]);
    assert_eq!(
        wallet(&network, "pay list.csv --total=# --yes").await.unwrap_err().message,
        lost_zeros(2, 7, "007")
    );

    write_list(&network, ["007"]);
    wallet(&network, "pay list.csv --total=# --yes --wait --max-fee 9000sat").await.unwrap();
    assert_eq!(withdrawals_made(&network).await, 1);
}

#[tokio::test]
async fn no_flag_and_no_command_uses_the_twin_of_a_used_reference() {
    let mut network = Network::running().await;
    restart_with_index(&mut network, "device-1", true);
    network.until("device-1", "it is ready", |status| status.reason.is_none()).await;
    restore_elsewhere(&network).await;
    let pay = "pay list.csv --total=# --yes --wait --exact-references --key restored.key";
    write_list(&network, ["001", "order-2", "JAN-03"]);
    wallet(&network, "pay list.csv --total=# --yes --wait --exact-references").await.unwrap();

    write_list(&network, ["1", "Order-2", "2027/01/03", "FEB-03"]);
    let refusal = wallet(&network, pay).await.unwrap_err().message;
    let lines = Vec::from_iter(refusal.lines());
    assert!(
        matches!(lines[..], [a, b, c] if a.contains("001") && b.contains("order-2") && c.contains("JAN-03")),
        "{refusal}"
    );

    // This node has no index.
    let how = format!("--key restored.key --node {}", network.url("device-2"));
    for (twin, used) in [("1", "001"), ("ORDER-2", "order-2")] {
        for command in ["withdraw 10000sat @", "cancel"] {
            let refusal =
                wallet(&network, &format!("{command} --reference {twin} {how}")).await.expect_err(twin);
            assert!(refusal.message.contains(used), "{refusal:?}");
        }
    }
    assert_eq!(withdrawals_made(&network).await, 3);
}

#[tokio::test]
async fn a_date_that_a_spreadsheet_has_rewritten_is_not_paid_again_at_a_node_without_the_index() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let pay = "pay list.csv --total=# --yes --wait --exact-references";
    write_list(&network, ["JAN-03"]);
    wallet(&network, pay).await.unwrap();

    let elsewhere = format!("{pay} --key restored.key --node {}", network.url("device-2"));
    for rewritten in ["2027/01/03", "03-Jan", "46390"] {
        write_list(&network, [rewritten]);
        let refusal = wallet(&network, &elsewhere).await.expect_err("it paid that row again");
        assert!(refusal.message.contains("of JAN-03"), "{refusal:?}");
    }

    write_list(&network, ["FEB-03"]);
    wallet(&network, &elsewhere).await.expect("the next of a series is another payment");
    assert_eq!(withdrawals_made(&network).await, 2);
}

/// Pays `old` under the flag, and then offers `new` without it on another machine.
async fn expect_a_refusal(network: Network, old: &str, new: &str) {
    restore_elsewhere(&network).await;
    write_list(&network, [old]);
    wallet(&network, "pay list.csv --total=# --yes --wait --exact-references").await.unwrap();

    write_list(&network, [new]);

    wallet(&network, "pay list.csv --total=# --yes --key restored.key")
        .await
        .expect_err("it paid that row again");
}

#[tokio::test]
async fn a_date_that_has_become_a_plain_number_is_not_paid_again_by_a_run_without_the_flag() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    write_list(&network, ["JAN-03", "2027-02-01", "12e2", "+0049171", "1236.000"]);
    wallet(&network, "pay list.csv --total=# --yes --wait --exact-references").await.unwrap();
    let elsewhere = "pay list.csv --total=# --yes --wait --key restored.key";

    for number in ["46390", "46419", "1200", "49171", "1236"] {
        write_list(&network, [number]);
        let refusal = wallet(&network, elsewhere).await.expect_err(number);
        assert!(refusal.message.contains(&format!("the reference {number} ")), "{refusal:?}");
    }

    network.write("list.csv", &list_of("46390,@,20000\n1200,@,20000\n"));
    wallet(&network, elsewhere).await.expect("another amount makes it another payment");
    assert_eq!(withdrawals_made(&network).await, 7);
}

#[tokio::test]
#[should_panic(expected = "it paid that row again")]
async fn nor_is_a_date_in_an_unusual_spelling() {
    expect_a_refusal(Network::running().await, "Okt-15", "46675").await;
}

#[tokio::test]
async fn a_half_paid_list_of_dates_is_finished_although_its_rows_look_like_each_others_copies() {
    let network = Network::running().await;
    write_list(&network, ["2027-01-01"]);
    wallet(&network, "pay list.csv --total=# --yes --wait --exact-references").await.unwrap();
    write_list(&network, ["2027-01-01", "2027-01-27"]);

    wallet(&network, "prepare list.csv --total=# --exact-references --out unsigned.json").await.unwrap();
    wallet(&network, "sign unsigned.json --out signed.json --yes").await.unwrap();
    wallet(&network, "submit signed.json --wait").await.unwrap();
    write_list(&network, ["2027-01-01", "2027-01-27", "1/1/2027"]);
    wallet(&network, "pay list.csv --total=# --yes --wait --exact-references").await.unwrap();

    assert_eq!(withdrawals_made(&network).await, 3);
}

#[tokio::test]
async fn a_list_that_was_signed_both_before_and_after_a_spreadsheet_saved_it_is_paid_once() {
    let mut network = Network::running().await;
    restart_with_index(&mut network, "device-1", true);
    network.until("device-1", "it is ready", |status| status.reason.is_none()).await;
    for (name, reference) in [("first", "2027-01-06"), ("second", "1/6/2027")] {
        write_list(&network, [reference]);
        let prepare = format!("prepare list.csv --total=# --exact-references --out {name}.json");
        wallet(&network, &prepare).await.unwrap();
        wallet(&network, &format!("sign {name}.json --out {name}.signed --yes")).await.unwrap();
    }
    wallet(&network, "submit first.signed --wait").await.unwrap();

    let refusal = wallet(&network, "submit second.signed").await.expect_err("it paid that row again");

    assert!(refusal.message.contains("of 2027-01-06"), "{refusal:?}");
}

#[tokio::test]
async fn neither_one_list_nor_a_signed_file_pays_two_spellings_of_a_reference() {
    let network = Network::running().await;
    write_list(&network, ["Inv-70", "inv-70", "0071", "71"]);
    let refusal = wallet(&network, "pay list.csv --total=# --yes --exact-references").await;
    let in_one_list = refusal.err().map(|it| it.message.matches("which the list has too").count());

    write_list(&network, ["INV-80"]);
    wallet(&network, "prepare list.csv --total=# --out unsigned.json").await.unwrap();
    wallet(&network, "sign unsigned.json --out signed.json --yes").await.unwrap();
    restore_elsewhere(&network).await;
    wallet(&network, "withdraw 10000sat @ --reference inv-80 --wait --key restored.key").await.unwrap();
    let submitted = wallet(&network, "submit signed.json").await;

    assert_eq!((in_one_list, submitted.err().map(|it| it.message.contains("inv-80"))), (Some(2), Some(true)));
    assert_eq!(withdrawals_made(&network).await, 1);
}

#[tokio::test]
#[should_panic(expected = "it paid that row again")]
async fn nor_is_an_unusual_spelling_from_before_version_4() {
    expect_a_refusal(Network::released().await.started().await, "PayPal-7", "paypal-7").await;
}

#[tokio::test]
async fn no_other_letter_case_of_a_paid_or_waiting_reference_is_used_at_a_node_without_the_index() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    write_list(&network, ["PayPal-7", "pi_3MtwBwLkdIwHu7ix"]);
    wallet(&network, "pay list.csv --total=# --yes --wait").await.unwrap();
    // A single payment reads too few of the newest requests to meet the one that it repeats.
    write_list(&network, (0..300).map(|it| format!("eBay-{it}")));
    wallet(&network, "pay list.csv --total=# --yes --max-fee 1sat").await.unwrap();

    let waiting = (0..300).step_by(50).map(|it| format!("ebay-{it}"));
    for twin in ["paypal-7", "PAYPAL-7", "PayPAL-7", "pi_3mtwbwlkdiwhu7ix"]
        .map(String::from)
        .into_iter()
        .chain(waiting)
    {
        write_list(&network, [&twin]);
        let one = format!("--reference {twin}");
        for command in [
            "pay list.csv --total=# --yes".into(),
            format!("withdraw 10000sat @ {one}"),
            format!("cancel {one}"),
        ] {
            let refusal = wallet(&network, &format!("{command} --key restored.key")).await.expect_err(&twin);
            assert!(refusal.message.contains("letter case"), "{refusal:?}");
        }
    }

    write_list(&network, ["PayPal-7", "PayPal-8"]);
    wallet(&network, "pay list.csv --total=# --yes --wait --key restored.key").await.unwrap();
    assert_eq!(withdrawals_made(&network).await, 3);
}

#[tokio::test]
async fn a_cell_that_has_moved_into_the_place_of_a_deleted_reference_pays_no_row_again() {
    let network = Network::running().await;
    let pay = async |end: &str| {
        let rows = format!("{RECIPIENT},10000,1017,702\n{RECIPIENT},20000,{end}\n");
        network.write("list.csv", &format!("address,amount (sat),reference,note\n{rows}"));
        wallet(&network, "pay list.csv --total 30000sat --yes --wait --exact-references").await
    };
    pay("1018,703").await.unwrap();

    let refusal = pay("703,").await.expect_err("it paid that row again");

    assert!(
        refusal.message.starts_with("line 3") && refusal.what_to_do.contains("first column"),
        "{refusal:?}"
    );
    pay("1018,").await.expect("a reference that is in use is accepted as it stands");
    assert_eq!(withdrawals_made(&network).await, 2);
}
