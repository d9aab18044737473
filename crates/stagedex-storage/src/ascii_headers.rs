//! Removes the response headers that are not ASCII, such as a `Content-Disposition` with an accented
//! file name. Stagedex reads none of them, but `object_store` refuses the whole response.
//!
//! Also checks the ETag of a 304, which `object_store` does not expose.

use async_trait::async_trait;
use http::header::{ETAG, IF_NONE_MATCH};
use http::{HeaderValue, Method, StatusCode};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService,
};

#[derive(Debug)]
pub(crate) struct AsciiHeaderConnector<C>(pub C);

impl<C: HttpConnector> HttpConnector for AsciiHeaderConnector<C> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(AsciiHeaderService(
            self.0.connect(options)?,
        )))
    }
}

#[derive(Debug)]
struct AsciiHeaderService(HttpClient);

#[async_trait]
impl HttpService for AsciiHeaderService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let known_etag = request.headers().get(IF_NONE_MATCH).cloned();
        let known_etag = known_etag.filter(|_| request.method() == Method::GET);
        let mut response = self.0.execute(request).await?;
        // A 304 with another ETag may be a damaged 200. After a 412, the caller reads unconditionally.
        if response.status() == StatusCode::NOT_MODIFIED
            && let (Some(known_etag), Some(etag)) = (&known_etag, response.headers().get(ETAG))
            && parse_etag(known_etag) != parse_etag(etag)
        {
            *response.status_mut() = StatusCode::PRECONDITION_FAILED;
        }
        let headers = response.headers_mut();
        let invalid_headers = headers.iter().filter(|(_, value)| value.to_str().is_err());
        for name in Vec::from_iter(invalid_headers.map(|(name, _)| name.clone())) {
            headers.remove(name);
        }
        Ok(response)
    }
}

/// Returns `etag` without its quotes and the prefix of a weak ETag.
fn parse_etag(etag: &HeaderValue) -> Option<&str> {
    let text = etag.to_str().ok()?;
    Some(text.trim_start_matches("W/").trim_matches('"'))
}
