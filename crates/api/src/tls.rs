//! Which certificates a client trusts, and how it recognizes one that was refused.

use std::error::Error;
use std::io;
use std::net::IpAddr;
use std::path::Path;

use reqwest::Certificate;
use rustls::RootCertStore;

/// Whether calls to `url` leave this machine as plain HTTP, which anyone on the way can alter.
pub fn is_exposed(url: &reqwest::Url) -> bool {
    url.scheme() == "http" && !is_local(url)
}

/// Whether `url` names this machine.
pub fn is_local(url: &reqwest::Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// The certificates in the PEM file `authority`, or else the system's.
pub fn roots(authority: Option<&Path>) -> io::Result<Vec<Certificate>> {
    let Some(file) = authority else {
        // A system's store can hold certificates that are too old to parse, which would fail the whole client.
        let system = rustls_native_certs::load_native_certs().certs.into_iter();
        let usable = system.filter(|der| RootCertStore::empty().add(der.clone()).is_ok());
        return usable.map(|der| Certificate::from_der(&der).map_err(io::Error::other)).collect();
    };
    let bytes = std::fs::read(file)?;
    let roots = Certificate::from_pem_bundle(primitives::text::decode(&bytes)?.as_bytes())
        .map_err(io::Error::other)?;
    if roots.is_empty() { Err(io::Error::other("it holds no certificate in PEM format")) } else { Ok(roots) }
}

/// What was wrong with the server's certificate, if that is what caused `error`.
pub fn certificate_problem(error: &(dyn Error + 'static)) -> Option<String> {
    if let Some(problem @ rustls::Error::InvalidCertificate(_)) = error.downcast_ref() {
        return Some(problem.to_string());
    }
    // The `source` of an I/O error skips the error that it wraps.
    match error.downcast_ref::<io::Error>() {
        Some(wrapper) => certificate_problem(wrapper.get_ref()?),
        None => certificate_problem(error.source()?),
    }
}
