//! The operator's directory and files.

mod backups;
mod bundles;
mod clashes;
mod convergence;
mod delegation;
mod rollouts;
mod tables;

#[track_caller]
fn assert_error<T>(result: Result<T, impl std::fmt::Display>, expected: &str) {
    let message = result.err().map(|error| format!("{error:#}"));
    assert!(message.as_ref().is_some_and(|text| text.contains(expected)), "expected {expected:?}, got {message:?}");
}
