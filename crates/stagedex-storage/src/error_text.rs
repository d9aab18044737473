//! The text of a store's error, without the body of its response.
//!
//! A refusal may repeat the request: S3 returns the session token with `ExpiredToken` and with
//! `SignatureDoesNotMatch`, and a proxy's error page may list all headers.

use object_store::RetryError;

const MAX_CODE_BYTES: usize = 64;

pub(crate) fn find_cause<T: std::error::Error + 'static>(
    error: &object_store::Error,
) -> Option<&T> {
    let mut causes =
        std::iter::successors(std::error::Error::source(error), |cause| cause.source());
    causes.find_map(|cause| cause.downcast_ref())
}

/// Use it wherever `error` is shown. Of the body it keeps the error code and, for a server error,
/// which describes the store instead of the request, the message.
pub(crate) fn describe_error(error: &object_store::Error) -> String {
    let (text, response) = (error.to_string(), find_cause::<RetryError>(error));
    let Some((status, body)) = response.and_then(|it| it.status().zip(it.body())) else {
        return text;
    };
    let message = find_element(body, "Message").filter(|_| status.is_server_error());
    let code = find_code(body);
    let summary = Vec::from_iter(code.into_iter().chain(message)).join(": ");
    match text.rsplit_once(body) {
        Some((before, after)) => format!(
            "{}{after}",
            [before, &summary].concat().trim_end_matches([':', ' '])
        ),
        None => text,
    }
}

fn find_element<'a>(body: &'a str, name: &str) -> Option<&'a str> {
    let (_, rest) = body.split_once(&format!("<{name}>"))?;
    Some(rest.split_once('<')?.0)
}

/// Stores answer in XML, and OAuth token services in JSON.
fn find_code(body: &str) -> Option<&str> {
    let find_member = || {
        body.split_once(r#""error":"#)?
            .1
            .trim_start()
            .strip_prefix('"')?
            .split('"')
            .next()
    };
    let code = find_element(body, "Code").or_else(find_member)?;
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._".contains(&byte);
    (code.len() <= MAX_CODE_BYTES && code.bytes().all(is_allowed)).then_some(code)
}
