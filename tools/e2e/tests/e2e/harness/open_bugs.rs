//! The one marker for a test that is expected to fail.
//!
//! The test of an open bug asserts what is right, as any other does. Only the part that the bug breaks goes inside
//! [`expect_failure`], so a set-up that fails is never taken for the bug. Once the bug is mended, take the marker off.

use std::panic::AssertUnwindSafe;
use std::time::Duration;

use futures::FutureExt;

#[derive(Clone, Copy, PartialEq)]
pub enum Shows {
    /// Always, in a panic whose message has this text. The test fails on any other panic, and on none.
    Saying(&'static str),
    /// As [`Shows::Saying`], for a race: the test also passes if the bug does not show.
    SometimesSaying(&'static str),
}

/// `bug` is its name in docs/known-issues.md, and in `journal/bugs/NAME.md`. With `OPEN_BUGS=fail` the marker does
/// nothing, and the test fails as its bug makes it.
pub async fn expect_failure(bug: &str, shows: Shows, promise: impl Future<Output = ()>) {
    if std::env::var("OPEN_BUGS").is_ok_and(|wanted| wanted == "fail") {
        return promise.await;
    }
    let outcome = AssertUnwindSafe(promise).catch_unwind().await;
    let (Shows::Saying(text) | Shows::SometimesSaying(text)) = shows;
    if let Err(panic) = &outcome {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        assert!(
            message.is_some_and(|it| it.contains(text)),
            "{bug} says {text:?}, but the test failed with {message:?}"
        );
    }
    let is_kept = outcome.is_ok();
    assert!(
        !is_kept || matches!(shows, Shows::SometimesSaying(_)),
        "{bug} did not show. If it is mended, take this marker off, and the bug out of docs/known-issues.md"
    );
}

/// For an open bug that hangs, so that its test need not wait out the whole [`super::DEADLINE`]. It goes with the marker.
pub async fn within<T>(seconds: u64, what: &str, work: impl Future<Output = T>) -> T {
    let ended = tokio::time::timeout(Duration::from_secs(seconds), work).await;
    ended.unwrap_or_else(|_| panic!("gave up waiting for {what}"))
}
