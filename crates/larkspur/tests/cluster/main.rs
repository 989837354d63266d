//! Whole networks of real processes under faults. Each test tells one story, and ends with the lab's check of every
//! promise against the two chains.
#![cfg(test)]

mod coordinators;
mod elections;
mod emergency;
mod fees;
mod flood;
mod history;
mod hostile;
mod members;
mod old_addresses;
mod rejoining;
mod rigging;
mod scenarios;
mod serving;
mod splits;
mod spread;
mod stage;
mod surrounded;
mod unattended;
mod void;
mod workers;
