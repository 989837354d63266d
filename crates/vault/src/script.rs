//! The Tapscript of the normal and the emergency leaf.
//!
//! ```text
//! <deadline> CHECKLOCKTIMEVERIFY <epoch> 2DROP            in the emergency leaf only
//!
//! <device 0> CHECKSIG
//! <device 1> CHECKSIGADD                                  and so on, for each device
//! <devices needed> GREATERTHANOREQUAL VERIFY
//!
//! 0
//! SWAP <member 0> CHECKSIG IF <weight 0> ADD ENDIF        and so on, for each member
//! <weight needed> GREATERTHANOREQUAL
//! ```
//!
//! It takes one stack item for each seat, with device 0 on top: a signature, or nothing. Tapscript fails outright
//! on any other item, so a seat can be filled only by its own key.
//!
//! The epoch is there because two elections can give the same members, weights and deadline. Their UTXOs must still
//! be told apart, since a sweep may only move UTXOs to a later epoch.

use bitcoin::ScriptBuf;
use bitcoin::opcodes::all::{
    OP_2DROP, OP_ADD, OP_CHECKSIG, OP_CHECKSIGADD, OP_CLTV, OP_ENDIF, OP_GREATERTHANOREQUAL, OP_IF, OP_SWAP,
};
use bitcoin::script::Builder;

use crate::{SignerSet, Tier};

/// The script of the leaf for `tier`.
pub(crate) fn build(signers: &SignerSet, tier: Tier) -> ScriptBuf {
    let script = match tier {
        Tier::Normal => Builder::new(),
        Tier::Emergency => Builder::new()
            .push_int(signers.deadline().0.into())
            .push_opcode(OP_CLTV)
            .push_int(signers.epoch().0.into())
            .push_opcode(OP_2DROP),
    };
    let script = count_devices(script, signers, tier).push_verify();
    weigh_members(script, signers, tier).into_script()
}

fn count_devices(mut script: Builder, signers: &SignerSet, tier: Tier) -> Builder {
    for (index, device) in signers.devices().iter().enumerate() {
        script =
            script.push_slice(device.0).push_opcode(if index == 0 { OP_CHECKSIG } else { OP_CHECKSIGADD });
    }
    script.push_int(signers.devices_needed(tier) as i64).push_opcode(OP_GREATERTHANOREQUAL)
}

fn weigh_members(mut script: Builder, signers: &SignerSet, tier: Tier) -> Builder {
    script = script.push_int(0);
    for member in signers.members() {
        script = script.push_opcode(OP_SWAP).push_slice(member.key.0).push_opcode(OP_CHECKSIG);
        script = script
            .push_opcode(OP_IF)
            .push_int(member.weight.0.into())
            .push_opcode(OP_ADD)
            .push_opcode(OP_ENDIF);
    }
    script.push_int(signers.weight_needed(tier).0.into()).push_opcode(OP_GREATERTHANOREQUAL)
}
