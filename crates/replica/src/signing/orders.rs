//! The operator's orders that outlast a restart, but not a reboot: an override that waits, and the acceptance of a loss.
//!
//! The confirmation of a disk is not among them, since that disk may be another after a restart.

use borsh::{BorshDeserialize, BorshSerialize};
use custody::Recovery;
use primitives::{Digest, Now, Sats};
use store::StoreError;

use super::overriding::{Order, Override};
use crate::context::Context;

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Standing {
    overriding: Option<Order>,
    /// The undone credit, and the greatest loss that is accepted for it.
    accepted: Option<(Digest, Sats)>,
}

pub(crate) struct Orders {
    /// As the anchor holds them.
    kept: Standing,
    /// Whether the last step had a recovery from an undone credit under way. After a start, the node must first read Basalt again.
    had_recovery: bool,
}

fn cause(recovery: &Recovery) -> Digest {
    Digest::of("orders/undone credit", recovery.undone_credit())
}

impl Orders {
    /// Also returns the override, which is checked afresh. Orders that this build cannot read must be given again.
    pub(crate) fn open(cx: &Context, now: Now) -> (Self, Override) {
        let kept: Standing = borsh::from_slice(&cx.keys.signer.orders()).unwrap_or_default();
        let overriding = kept.overriding.clone().map(|order| Override::of(cx, order, now));
        (Self { kept, had_recovery: false }, overriding.unwrap_or_default())
    }

    /// Accepts again what was accepted before the start, once the node has found the same credit undone.
    fn restore_acceptance(&self, cx: &mut Context) {
        if let Some((recovery, (credit, most))) = cx.custody.recovery().zip(self.kept.accepted)
            && !self.had_recovery
            && recovery.accepted.is_none()
            && cause(recovery) == credit
        {
            cx.custody.accept_loss(most, &cx.chain);
        }
    }

    /// Writes them to the anchor if they have changed. **An override that has taken effect must be gone before a signature leaves.**
    pub(crate) fn save(&mut self, cx: &mut Context, overriding: &Override) -> Result<(), StoreError> {
        self.restore_acceptance(cx);
        let recovery = cx.custody.recovery();
        let accepted = match recovery {
            Some(recovery) => recovery.accepted.map(|most| (cause(recovery), most)),
            None => self.kept.accepted.filter(|_| !self.had_recovery),
        };
        let standing = Standing { overriding: overriding.order().cloned(), accepted };
        self.had_recovery = recovery.is_some();
        if standing != self.kept {
            let bytes = (standing != Standing::default()).then(|| borsh::to_vec(&standing));
            cx.keys
                .signer
                .keep_orders(bytes.transpose().expect("orders hold no floats").unwrap_or_default())?;
            self.kept = standing;
        }
        Ok(())
    }
}
