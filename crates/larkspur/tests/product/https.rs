//! A wallet and an audit that reach their node through a TLS proxy.

use std::sync::Arc;

use rcgen::{BasicConstraints, Certificate, CertificateParams, DnType, IsCa, KeyPair};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::PrivatePkcs8KeyDer;

use crate::network::{Network, RECIPIENT};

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
        let (mut params, key) =
            (CertificateParams::new([host.into()]).unwrap(), KeyPair::generate().unwrap());
        params.not_after = rcgen::date_time_ymd(year, 1, 1);
        Self::serve(network, params.signed_by(&key, &self.0, &self.1).unwrap(), &key).await
    }

    async fn serve(network: &Network, certificate: Certificate, key: &KeyPair) -> String {
        let chain = vec![certificate.into()];
        let key = PrivatePkcs8KeyDer::from(key.serialize_der()).into();
        #[expect(deprecated, reason = "the client uses `ring` too, and a test needs no post-quantum cipher")]
        let config = ServerConfig::builder_with_provider(ring::default_provider().into());
        let config = config.with_safe_default_protocol_versions().unwrap();
        let config = config.with_no_client_auth().with_single_cert(chain, key).unwrap();
        let (tls, node) =
            (TlsAcceptor::from(Arc::new(config)), network.url("device-1").replace("http://", ""));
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
        network.run(&[&["wallet", "withdraw", "1btc", RECIPIENT, "--wait"], options].concat()).await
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
    let self_signed = Authority::serve(&network, certificate, &key).await;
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
    let verdict = network.run(&[&audit[..], &["--ca-cert", "ca.pem"]].concat()).await.unwrap();
    assert_eq!(verdict["passed"], true);
}
