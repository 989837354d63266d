//! Lists an account's requests, and says what to do about those that are held up.

use std::collections::BTreeSet;
use std::io::{self, Write};

use api::{AccountRequest, ErrorCode, MAX_PAGE, PageQuery, RequestsQuery, WaitingCause};
use chain::Request;

use super::Wallet;
use super::list::standing;
use super::pages::Pages;
use crate::fate::Fate;
use crate::output::{name_of, table};
use crate::spend::Payee;

const HEADINGS: [&str; 5] = ["reference", "state", "amount", "to", "id"];

#[derive(clap::Args)]
pub(super) struct Args {
    /// How many of the newest saved requests to show, after all that are not saved yet.
    #[arg(long, value_name = "N", default_value_t = 20)]
    saved: usize,
}

impl Wallet {
    pub(super) async fn payments(&self, args: &Args) -> anyhow::Result<()> {
        let requests = self.own_requests(args.saved).await?;
        let lost = self.lost_requests(&requests).await?;
        if !lost.is_empty() {
            eprintln!(
                "The node lacks these requests, which this wallet has signed and a block may still record. They keep their money until you run their command again, or `larkspur wallet resend ID` or `cancel ID`."
            );
            let row = |it: &Request| {
                let to = Payee::of(&it.action).name().unwrap_or_default();
                [
                    it.reference.to_string(),
                    "lost".into(),
                    it.action.amount().to_string(),
                    to,
                    it.id().to_string(),
                ]
            };
            table(io::stderr(), HEADINGS, lost.iter().map(row))?;
            eprintln!();
        }
        if self.output.json || requests.is_empty() {
            return self
                .output
                .show(&requests, &[("", "This node lists no request of this account.".into())]);
        }
        let row = |it: &AccountRequest| {
            let name = it.reference.clone().or(it.nonce.map(|nonce| format!("(nonce {nonce})")));
            let to = it.to.clone().unwrap_or_else(|| format!("({})", name_of(it.kind)));
            [
                name.unwrap_or_default(),
                standing(&it.status).into(),
                it.amount.to_string(),
                to,
                it.id.to_string(),
            ]
        };
        table(io::stdout(), HEADINGS, requests.iter().map(row))?;
        let mut said = BTreeSet::new();
        for advice in requests.iter().filter_map(advice).filter(|it| said.insert(it.clone())) {
            writeln!(io::stdout(), "\n{advice}")?;
        }
        Ok(())
    }

    /// Those of the outbox that the node neither has `listed` nor knows to have ended.
    async fn lost_requests(&self, listed: &[AccountRequest]) -> anyhow::Result<Vec<Request>> {
        let listed = BTreeSet::from_iter(listed.iter().map(|it| it.id));
        if self.outbox().await?.read()?.iter().all(|(id, it)| it.has_ended || listed.contains(id)) {
            return Ok(Vec::new());
        }
        let records = self.records().await?;
        let unlisted = Vec::from_iter(records.open().filter(|it| !listed.contains(&it.id())));
        let fates = self.fates(&records, &unlisted).await?;
        let lost =
            Vec::from_iter(unlisted.into_iter().zip(fates).filter(|it| it.1 == Fate::Lost).map(|it| it.0));
        // The node has another request with such a reference, and lists that.
        let mut unused = Vec::new();
        for batch in lost.chunks(MAX_PAGE) {
            let used =
                self.are_used(&records, &Vec::from_iter(batch.iter().map(|it| it.reference.clone()))).await?;
            unused.extend(batch.iter().zip(used).filter(|it| !it.1).map(|it| (*it.0).clone()));
        }
        Ok(unused)
    }

    /// Newest first.
    async fn own_requests(&self, mut saved: usize) -> anyhow::Result<Vec<AccountRequest>> {
        let (account, query) = (self.owner()?, RequestsQuery { unsaved: Some(saved == 0) });
        let (mut requests, mut ids, mut pages) = (Vec::new(), BTreeSet::new(), Pages::of_requests());
        let read = async |from| {
            self.node.account_requests(account, query, PageQuery { from, limit: Some(MAX_PAGE) }).await
        };
        'pages: loop {
            let page = match pages.next(&read).await {
                Err(error) if error.code() == Some(ErrorCode::NoIndex) => {
                    eprintln!(
                        "This node keeps no index, so it lists only the requests that are not saved yet."
                    );
                    None
                }
                page => page?,
            };
            let Some(page) = page else { break };
            // One that is recorded between two pages comes twice.
            for request in page.into_iter().filter(|it| ids.insert(it.id)) {
                let Some(left) = saved.checked_sub(request.status.is_saved().into()) else { break 'pages };
                saved = left;
                requests.push(request);
            }
        }
        // The node lists those in its mempool in no useful order.
        requests.sort_by_key(|it| {
            (it.status.height.is_some(), it.status.height.is_none().then(|| (it.nonce, it.reference.clone())))
        });
        Ok(requests)
    }
}

fn advice(request: &AccountRequest) -> Option<String> {
    let (id, waiting) = (request.id, request.status.waiting.as_ref()?);
    let remedy = match waiting.cause {
        WaitingCause::EarlierRequest => return Some(format!("Some are held because {}.", waiting.message)),
        WaitingCause::FeeTooLow => format!("\n  offer more    larkspur wallet reprice {id}"),
        _ => String::new(),
    };
    let name = request.reference.clone().unwrap_or_else(|| id.to_string());
    Some(format!("{name} is held: {}.{remedy}\n  take it back  larkspur wallet cancel {id}", waiting.message))
}
