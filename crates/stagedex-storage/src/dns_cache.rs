//! Shares one DNS lookup among the connections that a store client opens at about the same time.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::panic::{RefUnwindSafe, UnwindSafe};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use object_store::client::{DnsFuture, DnsResolver};
use parking_lot::Mutex;
use stagedex_core::SharedEnvironment;

/// The system's resolver reports no time to live. A short one keeps connections spread over the
/// addresses among which a provider rotates.
const TIME_TO_LIVE: Duration = Duration::from_secs(5);

type AddressFuture = BoxFuture<'static, io::Result<Vec<IpAddr>>>;
/// Its output is the addresses and their expiry time.
type Lookup = Shared<BoxFuture<'static, Result<(Vec<IpAddr>, Duration), Arc<io::Error>>>>;

pub(crate) struct DnsCache {
    resolve_host: Box<dyn Fn(String) -> AddressFuture + Send + Sync>,
    environment: SharedEnvironment,
    lookups_by_host: Mutex<BTreeMap<String, Lookup>>,
}

impl DnsCache {
    pub fn new(environment: SharedEnvironment) -> Self {
        let resolve_host = async |host: String| {
            let addresses = tokio::net::lookup_host((host, 0)).await?;
            Ok(addresses.map(|address| address.ip()).collect())
        };
        Self {
            resolve_host: Box::new(move |host| resolve_host(host).boxed()),
            environment,
            lookups_by_host: Mutex::default(),
        }
    }

    /// Returns the running or unexpired lookup of `host`, or starts one. If that fails, it returns
    /// the previous addresses.
    fn get_lookup(&self, host: &str) -> Lookup {
        let mut lookups = self.lookups_by_host.lock();
        let previous_addresses = match lookups.get(host).map(|lookup| (lookup, lookup.peek())) {
            None | Some((_, Some(Err(_)))) => None,
            Some((_, Some(Ok((addresses, expiry))))) if self.environment.now() >= *expiry => {
                Some(addresses.clone())
            }
            Some((lookup, _)) => return lookup.clone(),
        };
        let (result, environment) = ((self.resolve_host)(host.into()), self.environment.clone());
        let lookup = result.map(move |result| {
            let addresses = result.or_else(|error| previous_addresses.ok_or(error))?;
            Ok((addresses, environment.now() + TIME_TO_LIVE))
        });
        let lookup = lookup.boxed().shared();
        lookups.insert(host.into(), lookup.clone());
        lookup
    }
}

impl DnsResolver for DnsCache {
    fn resolve(&self, host: &str) -> DnsFuture {
        let (lookup, random) = (self.get_lookup(host), self.environment.generate_random());
        Box::pin(async move {
            let (mut addresses, _) = lookup.await?;
            // A connection tries the addresses in order.
            let first_index = random as usize % addresses.len().max(1);
            addresses.rotate_left(first_index);
            Ok(addresses)
        })
    }
}

// A panic cannot leave `lookups_by_host` partly updated.
impl UnwindSafe for DnsCache {}
impl RefUnwindSafe for DnsCache {}

impl std::fmt::Debug for DnsCache {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("DnsCache")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use futures::future::try_join_all;
    use stagedex_simulation::Simulation;

    use super::*;

    fn create_addresses(last_bytes: &[u8]) -> Vec<IpAddr> {
        Vec::from_iter(last_bytes.iter().map(|&byte| [127, 0, 0, byte].into()))
    }

    /// Returns a cache whose lookups take 10 ms and return `results` in order. A further one panics.
    fn create_cache(simulation: &Simulation, results: Vec<io::Result<Vec<IpAddr>>>) -> DnsCache {
        let (environment, results) = (simulation.environment(), Mutex::new(results.into_iter()));
        let mut cache = DnsCache::new(environment.clone());
        cache.resolve_host = Box::new(move |_| {
            let result = results.lock().next().expect("no further lookup");
            let delay = environment.sleep(Duration::from_millis(10));
            delay.map(|()| result).boxed()
        });
        cache
    }

    #[test]
    fn connections_share_one_lookup_until_it_expires() {
        let (first, second) = (create_addresses(&[1, 2, 3]), create_addresses(&[4]));
        let simulation = Simulation::new(1);
        let cache = create_cache(&simulation, vec![Ok(first.clone()), Ok(second.clone())]);
        for _ in 0..2 {
            let results =
                simulation.block_on(try_join_all((0..128).map(|_| cache.resolve("store"))));
            let chosen = BTreeSet::from_iter(results.unwrap().iter().map(|addresses| addresses[0]));
            assert_eq!(Vec::from_iter(chosen), first);
        }
        simulation.run_for(TIME_TO_LIVE);
        assert_eq!(simulation.block_on(cache.resolve("store")).unwrap(), second);
    }

    #[test]
    fn failed_lookup_returns_the_previous_addresses_of_its_host() {
        let (addresses, fail) = (create_addresses(&[1]), || Err(io::Error::other("SERVFAIL")));
        let simulation = Simulation::new(1);
        let cache = create_cache(
            &simulation,
            vec![fail(), Ok(addresses.clone()), fail(), fail()],
        );
        let error = simulation.block_on(cache.resolve("store")).unwrap_err();
        assert_eq!(error.to_string(), "SERVFAIL");
        assert_eq!(
            simulation.block_on(cache.resolve("store")).unwrap(),
            addresses
        );
        simulation.run_for(TIME_TO_LIVE);
        assert_eq!(
            simulation.block_on(cache.resolve("store")).unwrap(),
            addresses
        );
        assert!(simulation.block_on(cache.resolve("other")).is_err());
    }
}
