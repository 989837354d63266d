//! The vault's script, judged by Basalt: which spends are mined, and which never are.

#![cfg(test)]

mod funded;
mod thefts;
mod thresholds;
