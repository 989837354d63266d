//! Which of several machines runs each process, and on which ports.
//!
//! It follows from a few values alone, so machines that are given the same ones agree without a word between them.
//! No two processes share a port, so the machines may also be addresses of a single one.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use primitives::Millis;

/// A network spread over machines, as one of them sees it. The first has Basalt and no node. The devices and then
/// the producers are dealt over the others.
#[derive(Clone, Debug)]
pub struct Layout {
    basalt: IpAddr,
    others: Vec<IpAddr>,
    /// This machine's place in `others`, unless it is Basalt's.
    me: Option<usize>,
    first_port: u16,
    pub(crate) start: Millis,
    pub(super) logs: PathBuf,
}

/// Where one socket is.
#[derive(Clone, Copy)]
pub(super) struct Site {
    pub(super) is_here: bool,
    pub(super) listen: SocketAddr,
    /// Where others reach it.
    pub(super) address: SocketAddr,
}

impl Site {
    pub(super) fn loopback(address: SocketAddr) -> Self {
        Self { is_here: true, listen: address, address }
    }

    fn open(address: SocketAddr, is_here: bool) -> Self {
        let any: IpAddr =
            if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        Self { is_here, listen: (any, address.port()).into(), address }
    }
}

impl Layout {
    /// Looks the machines' names up. The chains begin at `start`. This machine's processes write their logs in
    /// `logs`, apart from the disks that a fault may take.
    pub fn new(
        names: &[String],
        me: &str,
        first_port: u16,
        start: Millis,
        logs: PathBuf,
    ) -> anyhow::Result<Self> {
        let (first, others) = names.split_first().context("there are no hosts")?;
        ensure!(!others.is_empty(), "the first host has no nodes, so there must be a second");
        let count = names.iter().filter(|&name| name == me).count();
        ensure!(count == 1, "{me} must be among the hosts once, and is there {count} times");
        Ok(Self {
            basalt: look_up(first)?,
            me: others.iter().position(|name| name == me),
            others: others.iter().map(|name| look_up(name)).collect::<anyhow::Result<_>>()?,
            first_port,
            start,
            logs,
        })
    }

    /// Whether this is the first machine.
    pub fn has_basalt(&self) -> bool {
        self.me.is_none()
    }

    /// Basalt's RPC, and its socket for peers.
    pub(super) fn basalt(&self) -> anyhow::Result<[Site; 2]> {
        Ok(self.ports(0)?.map(|port| Site::open((self.basalt, port).into(), self.has_basalt())))
    }

    /// The API, the peers' socket and the operator's port of the node at `place`, counting the devices first.
    pub(super) fn node(&self, place: usize) -> anyhow::Result<[Site; 3]> {
        let machine = place % self.others.len();
        let ip = *self.others.get(machine).context("no such host")?;
        Ok(self.ports(2 + 3 * place)?.map(|port| Site::open((ip, port).into(), self.me == Some(machine))))
    }

    fn ports<const N: usize>(&self, skip: usize) -> anyhow::Result<[u16; N]> {
        let first = usize::from(self.first_port) + skip;
        ensure!(first + N <= 1 << 16, "there are too few ports above {}", self.first_port);
        Ok(std::array::from_fn(|place| (first + place) as u16))
    }
}

/// IPv4 if there is a choice, so that all machines choose alike.
fn look_up(name: &str) -> anyhow::Result<IpAddr> {
    let found = (name, 0).to_socket_addrs().with_context(|| format!("looking up host {name}"))?;
    found.map(|address| address.ip()).min().with_context(|| format!("host {name} has no address"))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_node_is_on_exactly_one_machine_which_is_not_the_first_and_has_ports_of_its_own() {
        let names: Vec<_> = (1..=40).map(|number| format!("127.0.0.{number}")).collect();
        let layout = |me: &String| Layout::new(&names, me, 9_000, Millis::ZERO, PathBuf::new()).unwrap();
        let layouts: Vec<_> = names.iter().map(layout).collect();
        let mut ports = BTreeSet::from(layouts[0].basalt().unwrap().map(|site| site.address.port()));
        for place in 0..1_015 {
            let owners: Vec<_> = (0..40).filter(|&at| layouts[at].node(place).unwrap()[0].is_here).collect();
            assert_eq!(owners, [1 + place % 39]);
            for site in layouts[0].node(place).unwrap() {
                assert_eq!(site.address.ip().to_string(), names[owners[0]]);
                assert!(ports.insert(site.address.port()));
            }
        }
    }
}
