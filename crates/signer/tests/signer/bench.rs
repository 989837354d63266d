//! Device 0 of 15, on a machine that a test can restart, reboot or restore.

use std::sync::Arc;

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use chain::Chain;
use chain::testing::{Network, device};
use primitives::{BasaltHeight, Digest, Epoch, Millis, SealNumber};
use signer::{
    Act, Assurance, Basalt, Candidate, Frontier, LEASE, Lock, Phase, Polka, Signer, Standing, Storage,
    Testimony, Vote, Wait, Word,
};
use store::MemoryStore;

pub(crate) const CHALLENGE: Digest = Digest([1; 32]);
pub(crate) const PAYOUT: [u8; 32] = [7; 32];

pub(crate) fn pledge() -> Act {
    Act::Pledge(Txid::from_byte_array(PAYOUT))
}

pub(crate) struct Bench {
    pub(crate) network: Network,
    pub(crate) chain: Chain,
    pub(crate) basalt: Basalt,
    pub(crate) disk: Arc<MemoryStore>,
    pub(crate) anchor: Arc<MemoryStore>,
    pub(crate) signer: Signer,
    pub(crate) now: Millis,
    starts: u8,
}

impl Bench {
    pub(crate) fn cold() -> Self {
        Self::on(Network::default())
    }

    pub(crate) fn on(network: Network) -> Self {
        let (disk, anchor) = (MemoryStore::shared(), MemoryStore::shared());
        let basalt = Basalt { buried_office: Some(Epoch::ZERO), is_untouched: true, ..Basalt::default() };
        let mut bench = Self {
            chain: network.chain(),
            network,
            basalt,
            disk,
            anchor,
            signer: vec![].into(),
            now: Millis::ZERO,
            starts: 0,
        };
        bench.restart();
        bench
    }

    pub(crate) fn warm() -> Self {
        Self::warm_on(Network::default())
    }

    pub(crate) fn warm_on(network: Network) -> Self {
        let bench = Self::on(network);
        bench.signer.vouch_for(SealNumber::ZERO);
        assert!(!bench.step().is_cold);
        bench
    }

    pub(crate) fn restart(&mut self) -> Standing {
        (self.starts, self.now) = (self.starts + 1, Millis::ZERO);
        let storage = Storage::in_stores(self.disk.clone(), self.anchor.clone());
        self.signer =
            Signer::open(self.network.id(), vec![device(0)], storage, [self.starts; 32], self.now).unwrap();
        self.step()
    }

    pub(crate) fn reboot(&mut self) -> Standing {
        self.anchor = MemoryStore::shared();
        self.restart()
    }

    /// It commits as a node does.
    pub(crate) fn step(&self) -> Standing {
        let standing = self.signer.follow(&self.chain, self.basalt, true, self.now);
        if self.signer.must_commit() {
            self.signer.commit(&self.chain).unwrap();
        }
        standing
    }

    pub(crate) fn outwait_old_words(&mut self) {
        self.now = self.now + LEASE + Millis(80);
    }

    pub(crate) fn pass_deadline(&mut self) {
        self.basalt.height = self.chain.office().signers.deadline();
    }

    pub(crate) fn seal(&mut self) {
        self.network.grow(&mut self.chain, [0; 12]);
        self.network.seal_deep(&mut self.chain);
    }

    /// What a warm device says that is level with this one, and has not voted on the next seal.
    pub(crate) fn witness(&self) -> Testimony {
        let number = self.chain.last_seal_number();
        Testimony {
            is_warm: true,
            has_record: true,
            may_be_a_seal_ahead: false,
            rounds_ahead: 0,
            emergency: None,
            seal: (self.chain.office().epoch(), number),
            basalt: self.basalt.height,
            voted: None,
            frontier: Some(Frontier { number: number.next(), round: None }),
            lock: None,
            signed: Vec::new(),
        }
    }

    pub(crate) fn voter(&self, round: u32, phase: Phase) -> Testimony {
        let frontier = Some(Frontier { number: self.chain.last_seal_number().next(), round: Some(round) });
        Testimony { voted: Some((round, phase)), frontier, ..self.witness() }
    }

    pub(crate) fn hear(&self, seats: impl IntoIterator<Item = usize>, testimony: &Testimony) -> Standing {
        seats
            .into_iter()
            .for_each(|seat| self.signer.hear(&self.chain, device(seat).key(), self.now, testimony.clone()));
        self.step()
    }

    pub(crate) fn permits(&self, act: Act) -> Result<(), Wait> {
        self.signer.permits(&self.chain, act)
    }

    pub(crate) fn word(&self) -> Option<Assurance> {
        self.step();
        let word = self.signer.word(&self.chain, CHALLENGE, None, Assurance::Full);
        self.step();
        word.map(|word| word.assurance)
    }

    pub(crate) fn word_of(&self, seat: usize, height: BasaltHeight) -> Word {
        let other = Signer::from(vec![device(seat)]);
        other.follow(&self.chain, Basalt { height, ..self.basalt }, true, self.now);
        other.word(&self.chain, CHALLENGE, None, Assurance::Full).unwrap()
    }

    /// A polka for the next seal, on a block that is grown for it.
    pub(crate) fn lock(&mut self, round: u32) -> Arc<Lock> {
        self.network.grow(&mut self.chain, [0; 12]);
        let chain::Seal { statement, attestations, .. } = self.network.seal(&self.chain, self.chain.deep());
        let prevote = |seat: u8| {
            let position = (statement.number, round, Phase::Prevote);
            (
                seat,
                Vote::sign(self.network.id(), (seat, &device(seat.into())), position, Some(statement.id()))
                    .signature,
            )
        };
        Arc::new(Lock {
            polka: Polka { round, prevotes: (1..=11).map(prevote).collect() },
            candidate: Candidate { statement, attestations },
        })
    }
}
