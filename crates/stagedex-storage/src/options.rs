//! Store URLs, credentials and the configuration of clients.

use std::collections::BTreeMap;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use object_store::ClientOptions;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::path::Path;
use stagedex_core::{Error, Result, SharedEnvironment};

use crate::clients::Clients;
use crate::dns_cache::DnsCache;
use crate::store::MAX_CONCURRENT_TRANSFERS;

/// Connections outlast the pause between two builds, so that a fleet does not connect to every
/// endpoint at once. TCP keep-alives preserve their network state. It is below the file store's limit.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_mins(9);

/// Where the store is and how to authenticate. It has no `Debug`, since it holds secrets.
#[derive(Clone, Default)]
pub struct StoreOptions {
    /// `s3://BUCKET/PREFIX`, `gs://BUCKET/PREFIX` or `az://CONTAINER/PREFIX`.
    pub url: String,
    /// S3 endpoints over which paths are spread by hash, in place of `AWS_ENDPOINT_URL`.
    pub endpoints: Vec<String>,
    /// Whether the cloud's instance-metadata service may be asked for credentials.
    pub instance_credentials: bool,
    /// The provider's configuration, by environment variable name.
    pub variables: BTreeMap<String, String>,
}

/// A store at its provider's default endpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloudProvider {
    S3,
    Gcs,
    Azure,
}

impl StoreOptions {
    /// Returns options for `url` with this process's environment variables.
    pub fn from_env(url: &str) -> Self {
        let variables = std::env::vars_os().filter_map(|(name, value)| {
            Some((name.into_string().ok()?, value.into_string().ok()?))
        });
        Self {
            url: url.into(),
            variables: variables.collect(),
            ..Self::default()
        }
    }

    /// Returns options for an S3 server at `endpoint`, which may be plain HTTP, that ignore this
    /// process's environment variables.
    pub fn for_endpoint(url: &str, endpoint: &str, access_key: &str, secret_key: &str) -> Self {
        let variables = [
            ("AWS_ENDPOINT_URL", endpoint),
            ("AWS_ACCESS_KEY_ID", access_key),
            ("AWS_SECRET_ACCESS_KEY", secret_key),
            ("AWS_ALLOW_HTTP", "true"),
        ];
        Self {
            url: url.into(),
            variables: variables
                .map(|(name, value)| (name.into(), value.into()))
                .into(),
            ..Self::default()
        }
    }

    /// Returns the provider of the URL's scheme, unless a custom endpoint is configured.
    pub(crate) fn get_cloud_provider(&self) -> Option<CloudProvider> {
        let (provider, is_custom) = match self.url.split_once("://")?.0 {
            "s3" => {
                type Builder = AmazonS3Builder;
                let builder = self.configure("AWS_", Builder::new(), Builder::with_config);
                let keys = [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint];
                let has_endpoint = keys
                    .iter()
                    .any(|key| builder.get_config_value(key).is_some());
                (
                    CloudProvider::S3,
                    has_endpoint || !self.endpoints.is_empty(),
                )
            }
            "gs" => {
                type Builder = GoogleCloudStorageBuilder;
                let builder = self.configure("GOOGLE_", Builder::new(), Builder::with_config);
                let endpoint = builder.get_config_value(&GoogleConfigKey::BaseUrl);
                (CloudProvider::Gcs, endpoint.is_some())
            }
            "az" => {
                type Builder = MicrosoftAzureBuilder;
                let builder = self.configure("AZURE_", Builder::new(), Builder::with_config);
                let endpoint = builder.get_config_value(&AzureConfigKey::Endpoint);
                let use_emulator = builder.get_config_value(&AzureConfigKey::UseEmulator);
                let is_emulator = use_emulator.is_some_and(|value| is_true(&value));
                (CloudProvider::Azure, endpoint.is_some() || is_emulator)
            }
            _ => return None,
        };
        (!is_custom).then_some(provider)
    }

    /// Returns the endpoints' clients and the key prefix. It sends no request.
    pub(crate) fn build_clients(
        &self,
        environment: &SharedEnvironment,
    ) -> Result<(Clients, String)> {
        let (scheme, location) = self.url.split_once("://").unwrap_or_default();
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        if bucket.is_empty() || !["s3", "gs", "az"].contains(&scheme) {
            return Err(self.reject("expected s3://BUCKET/PREFIX, gs://... or az://..."));
        }
        if scheme != "s3" && !self.endpoints.is_empty() {
            return Err(self.reject("--store-endpoints needs an s3:// URL"));
        }
        let prefix = Path::parse(prefix).map_err(|error| self.reject(error))?;
        let prefix = match prefix.as_ref() {
            "" => String::new(),
            prefix => format!("{prefix}/"),
        };
        let options = self.create_client_options(environment);
        let clients = match scheme {
            "s3" => {
                let builders = (0..self.endpoints.len().max(1)).map(|index| {
                    self.configure_s3(bucket, self.endpoints.get(index), options.clone())
                });
                Clients::from_builders(&builders.collect::<Result<Vec<_>>>()?, environment)
            }
            "gs" => Clients::from_builders(&[self.configure_gcs(bucket, options)?], environment),
            _ => Clients::from_builders(&[self.configure_azure(bucket, options)?], environment),
        };
        Ok((clients.map_err(|error| self.reject(error))?, prefix))
    }

    fn configure_s3(
        &self,
        bucket: &str,
        endpoint: Option<&String>,
        options: ClientOptions,
    ) -> Result<AmazonS3Builder> {
        use AmazonS3ConfigKey as Key;
        let mut builder = AmazonS3Builder::new().with_client_options(options);
        // The store refuses a body that was damaged on its way. Without the checksum the payload is
        // signed, which does the same but triples the CPU cost of a PUT.
        let calculation = self.variables.get("AWS_REQUEST_CHECKSUM_CALCULATION");
        if calculation.is_some_and(|value| value.eq_ignore_ascii_case("when_required")) {
            // A bulk delete always has a checksum.
            builder = builder.with_disable_bulk_delete(true);
        } else {
            builder = builder
                .with_checksum_algorithm(Checksum::CRC64NVME)
                .with_unsigned_payload(true);
        }
        let mut builder = self.configure("AWS_", builder, AmazonS3Builder::with_config);
        if let Some(endpoint) = endpoint {
            builder = builder.with_config(Key::S3Endpoint, endpoint);
        }
        let get_value = |key| builder.get_config_value(&key);
        let is_set = |key| get_value(key).is_some();
        self.check_credentials(
            is_set(Key::AccessKeyId)
                || is_set(Key::SecretAccessKey)
                || (is_set(Key::WebIdentityTokenFile) && is_set(Key::RoleArn)),
            "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
        )?;
        let endpoint = get_value(Key::S3Endpoint).or_else(|| get_value(Key::Endpoint));
        if let Some(endpoint) = endpoint.filter(|url| url.starts_with("http://")) {
            use object_store::ClientConfigKey::{AllowHttp, NoSystemCertificates};
            let allow_http = get_value(Key::Client(AllowHttp)).unwrap_or_default();
            if !is_true(&allow_http) {
                return Err(self.reject(format!("{endpoint} needs AWS_ALLOW_HTTP=true")));
            }
            if is_set(Key::AccessKeyId) {
                // No request will use TLS, and loading the roots takes milliseconds per client.
                builder = builder.with_config(Key::Client(NoSystemCertificates), "true");
            }
        }
        Ok(builder.with_bucket_name(bucket))
    }

    fn configure_gcs(
        &self,
        bucket: &str,
        options: ClientOptions,
    ) -> Result<GoogleCloudStorageBuilder> {
        use GoogleConfigKey as Key;
        type Builder = GoogleCloudStorageBuilder;
        let builder = Builder::new().with_client_options(options);
        let mut builder = self.configure("GOOGLE_", builder, Builder::with_config);
        let is_set = |builder: &Builder, key| builder.get_config_value(&key).is_some();
        if !is_set(&builder, Key::ApplicationCredentials)
            && let Some(home) = self.variables.get("HOME")
        {
            let path = format!("{home}/.config/gcloud/application_default_credentials.json");
            if std::path::Path::new(&path).exists() {
                builder = builder.with_application_credentials(path);
            }
        }
        let keys = [
            Key::ServiceAccount,
            Key::ServiceAccountKey,
            Key::ApplicationCredentials,
        ];
        self.check_credentials(
            keys.into_iter().any(|key| is_set(&builder, key)),
            "GOOGLE_APPLICATION_CREDENTIALS",
        )?;
        Ok(builder.with_bucket_name(bucket))
    }

    fn configure_azure(
        &self,
        container: &str,
        options: ClientOptions,
    ) -> Result<MicrosoftAzureBuilder> {
        use AzureConfigKey as Key;
        let builder = MicrosoftAzureBuilder::new().with_client_options(options);
        let mut builder = self.configure("AZURE_", builder, MicrosoftAzureBuilder::with_config);
        if let Some(endpoint) = self.variables.get("IDENTITY_ENDPOINT") {
            builder = builder.with_msi_endpoint(endpoint);
        }
        let get_value = |key| builder.get_config_value(&key);
        let is_set = |key| get_value(key).is_some();
        let is_enabled = |key| get_value(key).is_some_and(|value| is_true(&value));
        let has_credentials = match get_value(Key::CredentialType).as_deref() {
            None | Some("auto") => {
                is_set(Key::AccessKey)
                    || is_set(Key::Token)
                    || is_set(Key::SasKey)
                    || is_enabled(Key::UseAzureCli)
                    || (is_set(Key::ClientId)
                        && is_set(Key::AuthorityId)
                        && (is_set(Key::ClientSecret) || is_set(Key::FederatedTokenFile)))
            }
            Some(credential_type) => credential_type != "managed_identity",
        };
        self.check_credentials(
            has_credentials || is_enabled(Key::UseEmulator),
            "AZURE_STORAGE_ACCOUNT_NAME and AZURE_STORAGE_ACCOUNT_KEY",
        )?;
        Ok(builder.with_container_name(container))
    }

    fn create_client_options(&self, environment: &SharedEnvironment) -> ClientOptions {
        let idle_connection_count = MAX_CONCURRENT_TRANSFERS / self.endpoints.len().max(1);
        ClientOptions::new()
            // The default of 30 s would cut off large transfers; `Store` applies its own timeouts.
            .with_timeout_disabled()
            .with_dns_resolver(Arc::new(DnsCache::new(environment.clone())))
            .with_pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
            .with_pool_max_idle_per_host(idle_connection_count.max(2))
    }

    /// Applies the non-empty variables that start with `name_prefix` and that the builder knows.
    fn configure<B, K: FromStr>(
        &self,
        name_prefix: &str,
        mut builder: B,
        set_value: impl Fn(B, K, String) -> B,
    ) -> B {
        for (name, value) in &self.variables {
            if name.starts_with(name_prefix)
                && !value.is_empty()
                && let Ok(key) = name.to_ascii_lowercase().parse()
            {
                builder = set_value(builder, key, value.clone());
            }
        }
        builder
    }

    /// Each builder falls back to a metadata address when it finds no other credentials.
    fn check_credentials(&self, has_credentials: bool, variable_names: &str) -> Result<()> {
        if has_credentials || self.instance_credentials {
            return Ok(());
        }
        Err(self.reject(format!(
            "no credentials; set {variable_names}, or pass --instance-credentials to get them \
             from the cloud's instance-metadata service"
        )))
    }

    fn reject(&self, cause: impl std::fmt::Display) -> Error {
        Error::invalid_input(format!("--store {:?}: {cause}", self.url))
    }
}

/// Accepts the spellings that `object_store` accepts.
pub(crate) fn is_true(value: &str) -> bool {
    ["1", "true", "on", "yes", "y"].contains(&value.to_ascii_lowercase().as_str())
}

#[cfg(test)]
mod tests {
    use stagedex_core::SystemEnvironment;

    use super::*;

    /// Builds clients and sends nothing, so that a broken check cannot reach a metadata address.
    fn build_prefix(url: &str, variables: &[(&str, &str)]) -> Result<String> {
        let options = StoreOptions {
            url: url.into(),
            variables: variables
                .iter()
                .map(|&(name, value)| (name.into(), value.into()))
                .collect(),
            ..StoreOptions::default()
        };
        let environment: SharedEnvironment = Arc::new(SystemEnvironment);
        Ok(options.build_clients(&environment)?.1)
    }

    #[test]
    fn missing_credentials_are_refused_with_both_remedies() {
        let account = ("AZURE_STORAGE_ACCOUNT_NAME", "account");
        let managed_identity = [
            account,
            ("AZURE_STORAGE_ACCOUNT_KEY", "a2V5"),
            ("AZURE_CREDENTIAL_TYPE", "managed_identity"),
        ];
        let empty_keys = [("AWS_ACCESS_KEY_ID", ""), ("AWS_SECRET_ACCESS_KEY", "")];
        let cases: [(_, &[_], _); 7] = [
            ("s3://bucket", &[], "AWS_ACCESS_KEY_ID"),
            ("s3://bucket", &empty_keys, "AWS_ACCESS_KEY_ID"),
            (
                "s3://bucket",
                &[("AWS_ROLE_ARN", "role")],
                "AWS_ACCESS_KEY_ID",
            ),
            ("gs://bucket", &[], "GOOGLE_APPLICATION_CREDENTIALS"),
            ("az://bucket", &[account], "AZURE_STORAGE_ACCOUNT_KEY"),
            (
                "az://bucket",
                &[account, ("AZURE_CLIENT_ID", "id")],
                "AZURE_STORAGE_ACCOUNT_KEY",
            ),
            (
                "az://bucket",
                &managed_identity,
                "AZURE_STORAGE_ACCOUNT_KEY",
            ),
        ];
        for (url, variables, expected_name) in cases {
            let message = build_prefix(url, variables).unwrap_err().message;
            assert!(message.contains(expected_name) && message.contains("--instance-credentials"));
        }
    }

    #[test]
    fn custom_endpoints_have_no_cloud_provider() {
        use CloudProvider::{Azure, Gcs, S3};
        let endpoint = "http://127.0.0.1:1";
        for (url, expected, name, value) in [
            ("s3://b", S3, "AWS_ENDPOINT_URL", endpoint),
            ("s3://b", S3, "AWS_ENDPOINT_URL_S3", endpoint),
            ("gs://b", Gcs, "GOOGLE_BASE_URL", endpoint),
            ("az://b", Azure, "AZURE_STORAGE_ENDPOINT", endpoint),
            ("az://b", Azure, "AZURE_STORAGE_USE_EMULATOR", "true"),
        ] {
            let mut options = StoreOptions {
                url: url.into(),
                ..StoreOptions::default()
            };
            assert_eq!(options.get_cloud_provider(), Some(expected));
            options.variables.insert(name.into(), value.into());
            assert_eq!(options.get_cloud_provider(), None, "{name}");
        }
        let options = StoreOptions {
            url: "s3://b".into(),
            endpoints: vec![endpoint.into()],
            ..StoreOptions::default()
        };
        assert_eq!(options.get_cloud_provider(), None);
    }

    #[test]
    fn urls_give_a_normalized_prefix_or_an_error() {
        let mut variables = vec![
            ("AWS_ACCESS_KEY_ID", "id"),
            ("AWS_SECRET_ACCESS_KEY", "secret"),
            ("AWS_ENDPOINT_URL", "http://127.0.0.1:1"),
        ];
        let error = build_prefix("s3://bucket", &variables).unwrap_err();
        assert!(error.message.contains("AWS_ALLOW_HTTP"));
        variables.push(("AWS_ALLOW_HTTP", "true"));
        for (url, expected) in [("s3://b", ""), ("s3://b/", ""), ("s3://b/x/y/", "x/y/")] {
            assert_eq!(build_prefix(url, &variables).unwrap(), expected);
        }
        for url in ["/data", "file:///data", "s3://", "s3://b/../x"] {
            assert!(
                build_prefix(url, &variables)
                    .unwrap_err()
                    .message
                    .contains(url)
            );
        }
    }
}
