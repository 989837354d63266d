//! What each value of an enum means, for the OpenAPI document. Its generator drops the doc comments of variants without fields.

use std::borrow::Cow;

use serde::Serialize;
use serde_json::json;
use strum::{EnumMessage, IntoEnumIterator};
use utoipa::ToSchema;

use crate::{Error, ErrorCode};

/// The name of each such enum's schema, with a Markdown list that explains its values.
pub fn meanings() -> Vec<(Cow<'static, str>, String)> {
    vec![
        list::<crate::AddressRole>(comment),
        list::<crate::Awaits>(comment),
        list::<crate::BumpCause>(comment),
        list::<crate::DelayCause>(comment),
        list::<crate::DepositCause>(comment),
        list::<crate::DepositState>(comment),
        list::<crate::EntryKind>(comment),
        list(error),
        list::<crate::FeedEntryKind>(comment),
        list::<crate::HoldCause>(comment),
        list::<crate::JoinStage>(comment),
        list::<crate::RequestKind>(comment),
        list::<crate::RoleKind>(comment),
        list::<crate::State>(comment),
        list::<crate::SyncState>(comment),
        list::<crate::WaitingCause>(comment),
    ]
}

fn list<T: IntoEnumIterator + Serialize + ToSchema>(explain: fn(T) -> String) -> (Cow<'static, str>, String) {
    let item = |value| format!("\n- `{}`: {}", json!(value).as_str().unwrap_or_default(), explain(value));
    (T::name(), T::iter().map(item).collect())
}

fn comment(value: impl EnumMessage) -> String {
    value.get_documentation().unwrap_or_default().trim().replace('\n', " ")
}

fn error(code: ErrorCode) -> String {
    let Error { message, what_to_do, retryable, .. } = Error::new(code, comment(code));
    let not = if retryable { "" } else { "not " };
    format!("{message} {what_to_do} (Status {}, {not}retryable.)", code.http_status())
}
