//! A relay's questions to its signer, at both ends of the link.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Mutex};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use server::{Question, Reply, SignerRoutes};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use super::frame::{FromNode, FromSigner};
use super::lock;
use crate::timeouts;

/// How many questions may wait for their answers. A relay that asks more loses its link.
pub(super) const AT_ONCE: usize = 8;

/// The relay's end, for the life of one link.
pub(super) struct Asker {
    frames: mpsc::UnboundedSender<FromNode>,
    turns: Arc<Semaphore>,
    open: Mutex<Open>,
}

/// A question keeps its turn until it is answered, even if its caller has gone.
#[derive(Default)]
struct Open {
    asked: u64,
    callers: BTreeMap<u64, (oneshot::Sender<Reply>, OwnedSemaphorePermit)>,
}

impl Asker {
    /// The asker, and the frames to send for it.
    pub(super) fn new() -> (Self, mpsc::UnboundedReceiver<FromNode>) {
        let (frames, due) = mpsc::unbounded_channel();
        (Self { frames, turns: Arc::new(Semaphore::new(AT_ONCE)), open: Mutex::default() }, due)
    }

    /// `None` if the link ends first.
    pub(super) async fn ask(&self, question: Question) -> Option<Reply> {
        let (turn, (caller, reply)) = (self.turns.clone().acquire_owned().await.ok()?, oneshot::channel());
        {
            let mut open = lock(&self.open);
            let number = open.asked;
            self.frames.send(FromNode::Ask(number, question)).ok()?;
            open.asked += 1;
            open.callers.insert(number, (caller, turn));
        }
        tokio::select! {
            reply = reply => reply.ok(),
            () = self.frames.closed() => None,
        }
    }

    pub(super) fn answered(&self, number: u64, reply: Reply) {
        if let Some((caller, _turn)) = lock(&self.open).callers.remove(&number) {
            drop(caller.send(reply));
        }
    }

    /// Lets go of those who wait for a turn.
    pub(super) fn close(&self) {
        self.turns.close();
    }
}

/// The signer's end. It pauses between questions, so that a hostile relay cannot keep the replica's thread or its disk busy.
pub(super) async fn answer(
    routes: &SignerRoutes,
    mut asked: mpsc::Receiver<(u64, Question)>,
    send: impl Fn(FromSigner) -> io::Result<()>,
) -> io::Result<Infallible> {
    let (mut answers, mut next_at) = (FuturesUnordered::new(), tokio::time::Instant::now());
    loop {
        tokio::select! {
            Some(answer) = answers.next() => send(answer)?,
            question = asked.recv(), if answers.len() < AT_ONCE => {
                let (number, question) = question.ok_or(io::ErrorKind::BrokenPipe)?;
                let at = next_at.max(tokio::time::Instant::now());
                next_at = at + timeouts::QUESTION_INTERVAL;
                answers.push(async move {
                    tokio::time::sleep_until(at).await;
                    FromSigner::Answer(number, routes.answer(question).await)
                });
            }
        }
    }
}
