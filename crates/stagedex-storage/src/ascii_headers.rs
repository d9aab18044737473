//! Removes the response headers that are not ASCII, such as a `Content-Disposition` with an accented
//! file name. Stagedex reads none of them, but `object_store` refuses the whole response.

use async_trait::async_trait;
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
        let mut response = self.0.execute(request).await?;
        let headers = response.headers_mut();
        let invalid_headers = headers.iter().filter(|(_, value)| value.to_str().is_err());
        for name in Vec::from_iter(invalid_headers.map(|(name, _)| name.clone())) {
            headers.remove(name);
        }
        Ok(response)
    }
}
