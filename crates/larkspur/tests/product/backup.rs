//! Someone who loses a key file, and has its words.

use crate::network::{Network, RECIPIENT};

pub(crate) async fn restore(network: &Network, file: &str, words: &str) -> (bool, String) {
    let mut shell = network.program("sh");
    let script = r#"echo "$1" | "$0" wallet restore --key "$2""#;
    shell.args(["-c", script, env!("CARGO_BIN_EXE_larkspur"), words, file]);
    network.output(shell).await
}

#[tokio::test]
async fn the_words_bring_back_a_lost_key_and_wrong_words_bring_back_nothing() {
    let network = Network::running().await;
    let backup = network.run(&["wallet", "backup"]).await.unwrap();
    std::fs::remove_file(network.path("wallet.key")).unwrap();

    // This is a test vector of BIP 39, whose entropy is 32 bytes of 0x7f.
    let start = "legal winner thank year wave sausage worth useful ".repeat(2);
    let vector = format!("{start}legal winner thank year wave sausage worth title");
    for (wrong, why) in [
        (vector.replace("title", "useful"), "checksum"),
        (vector.replace("title", "titel"), "word 24 is not"),
        (start, "24 words, not 16"),
        (format!("{}art", "abandon ".repeat(23)), "no key"),
    ] {
        let (restored, said) = restore(&network, "wallet.key", &wrong).await;
        assert!(!restored && said.contains(why) && !said.contains("sausage"), "{said}");
    }
    assert!(restore(&network, "vector.key", &vector.to_uppercase()).await.0);
    assert_eq!(keyfile::read_one(&network.path("vector.key")).unwrap().to_bytes(), [0x7f; 32]);

    assert!(restore(&network, "wallet.key", backup["words"].as_str().unwrap()).await.0);
    assert!(restore(&network, "wallet.key", &vector).await.1.contains("already exists"));
    let paid = network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--wait"]).await.unwrap();
    assert_eq!(paid["state"], "paid");
}
