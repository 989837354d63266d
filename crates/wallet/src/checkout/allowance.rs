//! Signing only what fits a spender's daily limit. A signature that does not fit would keep its reference and its money for a day.

use api::{ClientError, ErrorCode, SpenderQuery};
use primitives::Sats;

use super::{Priced, Stage};
use crate::amount::Amount;
use crate::{Wallet, with_retries};

/// The node says when a row will fit, but that takes a call for each.
const MOST_QUESTIONS: usize = 20;

impl Wallet {
    /// The refusal of each row that does not fit. The others are taken in their order, after those that are signed already.
    pub(super) async fn over_the_limit(&self, rows: &[Priced]) -> anyhow::Result<Vec<Option<api::Error>>> {
        let is_new = |it: &Priced| it.needs_funds() && it.stage == Stage::Unsigned;
        let spender = if rows.iter().any(is_new) { self.as_spender().await? } else { None };
        let Some(spender) = spender.filter(|it| !it.revoked) else { return Ok(vec![None; rows.len()]) };
        let take = |left: Sats, it: &Priced| left.checked_sub(it.cost).unwrap_or(left);
        let mut left = rows.iter().filter(|it| it.needs_funds() && !is_new(it)).fold(spender.available, take);

        let (account, mut refusals, mut questions) = (self.owner()?, Vec::new(), 0);
        for row in rows {
            if !is_new(row) || row.cost <= left {
                left = if is_new(row) { take(left, row) } else { left };
                refusals.push(None);
                continue;
            }
            let (cost, rest) = (Amount(row.cost), Amount(left));
            let problem = format!("it takes {cost}, and the spender's daily limit leaves {rest} for it");
            let mut refusal = api::Error::new(ErrorCode::OverLimit, problem);
            if row.cost > spender.available && questions < MOST_QUESTIONS {
                questions += 1;
                let query = SpenderQuery { cost: Some(row.cost) };
                match with_retries(async || self.node.spender(account, spender.key.0, query).await).await {
                    Err(ClientError::Api(error)) if error.code == ErrorCode::OverLimit => refusal = error,
                    answer => _ = answer?,
                }
            }
            let what_to_do =
                "Nothing was signed. Run the same command once it fits, or with another key.".into();
            refusals.push(Some(api::Error { what_to_do, ..refusal }));
        }
        Ok(refusals)
    }
}
