//! Reading a whole list from a node that limits its clients' rate.

use std::time::Duration;

use super::error::Result;
use crate::ErrorCode;

const PAUSE: Duration = Duration::from_millis(250);
/// At the lowest rate, the largest page takes 51 s to afford.
const MOST_PAUSES: usize = 240;

/// Waits out the rate limit, unless the page `is_first`. The caller could only start over, and a long list would be refused again.
pub(super) async fn next_page<T, F: Future<Output = Result<T>>>(
    is_first: bool,
    call: impl Fn() -> F,
) -> Result<T> {
    for _ in 0..MOST_PAUSES {
        match call().await {
            Err(error) if !is_first && error.code() == Some(ErrorCode::RateLimited) => {}
            answer => return answer,
        }
        tokio::time::sleep(PAUSE).await;
    }
    call().await
}
