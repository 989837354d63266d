//! A wallet and an audit that reach their node through a TLS proxy, and a node that reaches Basalt through one.

use std::sync::Arc;

use basalt_client::PerServer;
use rcgen::{BasicConstraints, Certificate, CertificateParams, DnType, IsCa, KeyPair};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::PrivatePkcs8KeyDer;

use crate::network::{NODES, Network, RECIPIENT, until};

struct Authority(Certificate, KeyPair);

impl Authority {
    fn new() -> Self {
        let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.distinguished_name.push(DnType::CommonName, "authority");
        Self(params.self_signed(&key).unwrap(), key)
    }

    /// Starts a proxy whose certificate names `host` and ends in `year`, and returns its URL.
    async fn proxy(&self, network: &Network, host: &str, year: i32) -> String {
        self.proxy_to(&network.url("device-1"), host, year).await
    }

    async fn proxy_to(&self, target: &str, host: &str, year: i32) -> String {
        let (mut params, key) =
            (CertificateParams::new([host.into()]).unwrap(), KeyPair::generate().unwrap());
        params.not_after = rcgen::date_time_ymd(year, 1, 1);
        Self::serve(target, params.signed_by(&key, &self.0, &self.1).unwrap(), &key).await
    }

    async fn serve(target: &str, certificate: Certificate, key: &KeyPair) -> String {
        let chain = vec![certificate.into()];
        let key = PrivatePkcs8KeyDer::from(key.serialize_der()).into();
        #[expect(deprecated, reason = "the client uses `ring` too, and a test needs no post-quantum cipher")]
        let config = ServerConfig::builder_with_provider(ring::default_provider().into());
        let config = config.with_safe_default_protocol_versions().unwrap();
        let config = config.with_no_client_auth().with_single_cert(chain, key).unwrap();
        let (tls, node) = (TlsAcceptor::from(Arc::new(config)), target.replace("http://", ""));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("https://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let (handshake, node) = (tls.accept(client), TcpStream::connect(node.clone()));
                tokio::spawn(async {
                    tokio::io::copy_bidirectional(&mut handshake.await?, &mut node.await?).await
                });
            }
        });
        url
    }
}

#[tokio::test]
async fn the_wallet_withdraws_over_https_and_refuses_every_bad_certificate() {
    let (network, authority) = (Network::running().await, Authority::new());
    network.write("ca.pem", &authority.0.pem());
    let good = authority.proxy(&network, "127.0.0.1", 4000).await;
    let withdraw = async |options: &[&str]| {
        network.run(&[&["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--wait"], options].concat()).await
    };

    let forged = Authority::new().proxy(&network, "127.0.0.1", 4000).await;
    let misnamed = authority.proxy(&network, "node.example", 4000).await;
    let expired = authority.proxy(&network, "127.0.0.1", 2000).await;
    for bad in [forged, misnamed, expired] {
        let refusal = withdraw(&["--node", &bad, "--ca-cert", "ca.pem"]).await.unwrap_err();
        assert!(refusal.message.contains("invalid peer certificate") && !refusal.retryable, "{refusal:?}");
    }
    assert!(withdraw(&["--node", &good]).await.unwrap_err().message.contains("UnknownIssuer"));
    let Authority(certificate, key) = Authority::new();
    network.write("own.pem", &certificate.pem());
    let self_signed = Authority::serve(&network.url("device-1"), certificate, &key).await;
    let refusal = withdraw(&["--node", &self_signed, "--ca-cert", "own.pem"]).await.unwrap_err();
    assert!(refusal.what_to_do.contains("CA:FALSE"), "{refusal:?}");

    let paid = withdraw(&["--node", &good, "--ca-cert", "ca.pem"]).await.unwrap();
    assert!(paid["state"] == "paid" && paid["withdrawal"]["seq"] == 0, "{paid}");

    let mut with_system_roots = network.command(&["wallet", "balance", "--node", &good]);
    with_system_roots.env("SSL_CERT_FILE", "ca.pem");
    let (_, said) = network.output(with_system_roots).await;
    assert!(said.contains("lark1"), "{said}");
}

#[tokio::test]
async fn the_audit_trusts_the_same_authorities_as_the_wallet() {
    let (network, authority) = (Network::running().await, Authority::new());
    network.write("ca.pem", &authority.0.pem());
    let audit =
        ["audit", "--genesis", "genesis.json", "--node", &authority.proxy(&network, "127.0.0.1", 4000).await];

    assert!(network.run(&audit).await.unwrap_err().what_to_do.contains("--ca-cert"));
    let basalt = authority.proxy_to(&format!("127.0.0.1:{}", network.basalt_port), "127.0.0.1", 4000).await;
    for options in [&["--ca-cert", "ca.pem"][..], &["--ca-cert", "ca.pem", "--basalt", &basalt]] {
        assert_eq!(network.run(&[&audit[..], options].concat()).await.unwrap()["passed"], true);
    }
}

#[tokio::test]
async fn nodes_whose_first_server_has_stalled_pay_through_the_one_whose_certificate_they_trust() {
    let (mut network, authority) = (Network::founded().await, Authority::new());
    network.write("ca.pem", &authority.0.pem());
    let basalt = format!("127.0.0.1:{}", network.basalt_port);
    let urls = vec![
        format!("http://{}", network.stalled_basalt().await),
        Authority::new().proxy_to(&basalt, "127.0.0.1", 4000).await,
        authority.proxy_to(&basalt, "127.0.0.1", 4000).await,
    ];
    for node in NODES {
        network.configure(node, |config| {
            let by_name = config.basalt.p2p.all()[0].replace("127.0.0.1", "localhost");
            config.basalt.p2p = PerServer::Each(vec![String::new(), String::new(), by_name]);
            (config.basalt.url, config.basalt.ca_cert) =
                (PerServer::Each(urls.clone()), Some("ca.pem".into()));
        });
        network.start(node);
    }

    network.until("device-1", "it is ready", |it| it.why_not_ready().is_none()).await;
    assert_eq!(
        network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--wait"]).await.unwrap()["state"],
        "paid"
    );
    for words in ["certificate is not trusted", "moved to another Basalt server", "without witnesses"] {
        until(words, async || network.read("device-1.log").find(words)).await;
    }
}
