//! The vault's script, checked by Basalt: which spends are mined, and which never are.

#![cfg(test)]

mod aggregate_thefts;
mod funded;
mod thefts;
mod thresholds;
