//! Adds `Content-MD5` to conditional writes on GCS and Azure, for which `object_store` sends no
//! checksum. Such a write takes effect at once, so reading it back would find damage too late.

use async_trait::async_trait;
use base64::prelude::{BASE64_STANDARD, Engine};
use http::Method;
use http::header::AUTHORIZATION;
use http_body_util::BodyExt;
use md5::{Digest, Md5};
use object_store::ClientOptions;
use object_store::azure::{AzureAuthorizer, AzureCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

const CONDITION_HEADERS: [&str; 3] = ["if-match", "if-none-match", "x-goog-if-generation-match"];

#[derive(Clone, Debug, Default)]
pub(crate) struct ContentMd5Connector {
    /// The signature of an Azure account key covers `Content-MD5`, so the request is signed again.
    pub azure_credentials: Option<AzureCredentialProvider>,
}

impl HttpConnector for ContentMd5Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(ContentMd5Service {
            client: ReqwestConnector::default().connect(options)?,
            connector: self.clone(),
        }))
    }
}

#[derive(Debug)]
struct ContentMd5Service {
    client: HttpClient,
    connector: ContentMd5Connector,
}

#[async_trait]
impl HttpService for ContentMd5Service {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let has_header = |name: &&str| request.headers().contains_key(*name);
        if request.method() == Method::PUT && CONDITION_HEADERS.iter().any(has_header) {
            let body = request.body().clone().collect().await?.to_bytes();
            let digest = BASE64_STANDARD.encode(Md5::digest(body));
            let digest = digest.parse().expect("Base64 is a valid header value");
            request.headers_mut().insert("content-md5", digest);
            let result = self.renew_signature(&mut request).await;
            result.map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?;
        }
        self.client.execute(request).await
    }
}

impl ContentMd5Service {
    async fn renew_signature(&self, request: &mut HttpRequest) -> object_store::Result<()> {
        let account = request.headers().get(AUTHORIZATION).and_then(|value| {
            let (account, _) = value.to_str().ok()?.split_once(':')?;
            account.strip_prefix("SharedKey ").map(str::to_owned)
        });
        if let Some((account, credentials)) = account.zip(self.connector.azure_credentials.as_ref())
        {
            request.headers_mut().remove(AUTHORIZATION);
            let credential = credentials.get_credential().await?;
            AzureAuthorizer::new(&credential, &account).try_authorize(request)?;
        }
        Ok(())
    }
}
