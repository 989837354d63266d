//! The operator's credential: a random secret that the node writes to its data directory at every start.
//!
//! As in Bitcoin Core, whoever can read the node's files is its operator. There is no password to choose, to put in
//! the settings or to rotate.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;

use api::{COOKIE_FILE, ErrorCode};
use axum::extract::{MatchedPath, Request};
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::response::{IntoResponse, Response};
use subtle::ConstantTimeEq;

use super::error::HttpError;

/// Every route under one of these needs the cookie. The path decides, so that a new handler cannot forget to ask.
const OPERATOR_PATHS: [&str; 2] = ["/v1/operator/", "/test/"];

/// The secret of this run of the node.
#[derive(Clone)]
pub struct Cookie(Arc<str>);

impl Cookie {
    /// Draws a secret, and replaces the last run's file with one that only the node's user can read.
    pub fn create(data_dir: &Path) -> io::Result<Self> {
        let (secret, path) = (hex::encode(rand::random::<[u8; 32]>()), data_dir.join(COOKIE_FILE));
        // A file that was written in place would keep its old mode, and its old readers.
        if let Err(error) = fs::remove_file(&path)
            && error.kind() != io::ErrorKind::NotFound
        {
            return Err(error);
        }
        OpenOptions::new()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(path)?
            .write_all(secret.as_bytes())?;
        Ok(Self(secret.into()))
    }

    /// Refuses a call to an operator's route that lacks the cookie.
    pub(crate) fn refusal(&self, request: &Request) -> Option<Response> {
        let route = request.extensions().get::<MatchedPath>()?;
        (is_operator_path(route.as_str()) && !self.is_in(request)).then(|| {
            let failure = HttpError::new(ErrorCode::Unauthorized, "only the node's operator may call this");
            ([(WWW_AUTHENTICATE, "Bearer")], failure).into_response()
        })
    }

    /// The comparison takes the same time however much of a guess is right.
    fn is_in(&self, request: &Request) -> bool {
        let header = request.headers().get(AUTHORIZATION);
        let offered = header.and_then(|header| header.as_bytes().strip_prefix(b"Bearer "));
        offered.is_some_and(|offered| offered.ct_eq(self.0.as_bytes()).into())
    }
}

fn is_operator_path(path: &str) -> bool {
    OPERATOR_PATHS.iter().any(|prefix| path.starts_with(prefix))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use axum::extract::State;
    use axum::routing::get;
    use axum::{Router, middleware};

    use super::*;

    #[test]
    fn each_start_replaces_the_cookie_with_one_that_no_other_user_can_read() {
        let data_dir = tempfile::tempdir().unwrap();
        let file = data_dir.path().join(COOKIE_FILE);
        let first = Cookie::create(data_dir.path()).unwrap();
        fs::set_permissions(&file, fs::Permissions::from_mode(0o644)).unwrap();

        let second = Cookie::create(data_dir.path()).unwrap();

        assert_ne!(first.0, second.0);
        assert_eq!(fs::read_to_string(&file).unwrap(), *second.0);
        assert_eq!(fs::metadata(&file).unwrap().permissions().mode() & 0o777, 0o600);
    }

    #[tokio::test]
    async fn a_route_under_an_operators_path_needs_the_whole_cookie_and_no_other_route_does() {
        let cookie = Cookie::create(tempfile::tempdir().unwrap().path()).unwrap();
        let v1 = Router::new().route("/operator/act", get(async || ())).route("/status", get(async || ()));
        let require =
            async |State(cookie): State<Cookie>, request| cookie.refusal(&request).map_or(Ok(request), Err);
        let guard = middleware::map_request_with_state(cookie.clone(), require);
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(axum::serve(listener, Router::new().nest("/v1", v1).route_layer(guard)).into_future());
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let status = async |path: &str, secret: &str| {
            client.get(format!("http://{address}{path}")).bearer_auth(secret).send().await.unwrap().status()
        };

        assert_eq!(status("/v1/status", "").await, 200);
        assert_eq!(status("/v1/operator/act", &cookie.0).await, 200);
        for guess in ["", &cookie.0[..63], &format!("{}0", cookie.0), &"0".repeat(64)] {
            assert_eq!(status("/v1/operator/act", guess).await, 401);
        }
    }
}
