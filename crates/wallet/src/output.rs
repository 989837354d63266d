//! Every result and every error is printed in one of two ways: for people, or as one line of JSON.

use std::io::{self, Write};
use std::process::ExitCode;

use api::{ClientError, ErrorCode};
use serde::Serialize;

/// How to print.
#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    /// Print JSON, for programs. An error is printed in the API's format.
    // It gives a program a fixed format; there is no gain to measure. It is off because people read the output. Turn it on in
    // scripts. No journal entry covers it.
    #[arg(long, global = true)]
    pub json: bool,
}

impl Output {
    /// Prints `value` for programs, or the labelled `rows` for people. A row without a label is a sentence.
    pub fn show(self, value: &impl Serialize, rows: &[(&str, String)]) -> anyhow::Result<()> {
        let mut out = io::stdout().lock();
        if self.json {
            return Ok(writeln!(out, "{}", serde_json::to_string(value)?)?);
        }
        let width = rows.iter().map(|(label, _)| label.len()).max().unwrap_or(0);
        for (label, text) in rows {
            if label.is_empty() { writeln!(out, "{text}") } else { writeln!(out, "{label:width$}  {text}") }?;
        }
        Ok(())
    }

    /// Ends a command. People get their errors from `main`.
    pub fn finish(self, outcome: anyhow::Result<ExitCode>) -> anyhow::Result<ExitCode> {
        let Err(error) = outcome else { return outcome };
        let error = explain(&error);
        if !self.json {
            anyhow::bail!("{}", format!("{}.\n{}", error.message, error.what_to_do).trim_end());
        }
        self.show(&error, &[]).map(|()| ExitCode::FAILURE)
    }
}

/// Writes rows in columns, under their headings.
pub(crate) fn table<const N: usize>(
    out: impl Write,
    headings: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> io::Result<()> {
    let rows = Vec::from_iter([headings.map(String::from)].into_iter().chain(rows));
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let mut out = io::BufWriter::new(out);
    for row in rows {
        let line = String::from_iter(row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")));
        writeln!(out, "{}", line.trim_end())?;
    }
    out.flush()
}

/// The API's word for a kind or a state.
pub(crate) fn name_of(kind: impl Serialize) -> String {
    serde_json::to_value(kind).ok().and_then(|it| it.as_str().map(String::from)).unwrap_or_default()
}

/// An error that arose here rather than at the node, with advice of its own.
pub fn advise(message: impl ToString, what_to_do: impl ToString) -> api::Error {
    api::Error { what_to_do: what_to_do.to_string(), ..api::Error::new(ErrorCode::Other, message) }
}

/// Any error, in the API's format.
pub(crate) fn explain(error: &anyhow::Error) -> api::Error {
    match (error.downcast_ref(), error.downcast_ref()) {
        (Some(error), _) | (_, Some(ClientError::Api(error))) => error.clone(),
        // `openssl req -x509` makes such a certificate unless it is told otherwise.
        (_, Some(ClientError::Untrusted(problem))) if problem.contains("CaUsedAsEndEntity") => advise(
            "the node cannot be trusted: its certificate is that of a certificate authority",
            "Have that authority issue the proxy a certificate, or make a self-signed one with `basicConstraints=CA:FALSE`.",
        ),
        (_, Some(refusal @ ClientError::Untrusted(_))) => advise(
            refusal,
            "Check the URL. If the node has its own certificate authority, name that with --ca-cert.",
        ),
        (_, Some(silence)) => {
            let advice = "Check that the node is running, or name another with --node.";
            api::Error { retryable: true, ..advise(silence, advice) }
        }
        (None, None) => advise(format!("{error:#}").trim_end(), ""),
    }
}

/// A wait, as roughly as anyone can know it.
pub(crate) fn roughly(seconds: f64) -> String {
    match seconds {
        ..90.0 => format!("{:.0} s", seconds.ceil()),
        ..7_200.0 => format!("{:.0} min", seconds / 60.0),
        ..172_800.0 => format!("{:.0} hours", seconds / 3_600.0),
        _ => format!("{:.0} days", seconds / 86_400.0),
    }
}
