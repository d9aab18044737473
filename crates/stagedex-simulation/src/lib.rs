//! Deterministic simulation: virtual time, nodes, a faulty object store and network.
//!
//! One seed decides the order of tasks, every latency and every random fault, so a failing run
//! replays exactly. Code under test must take time, randomness and spawning from its node's
//! `Environment`. It must not wait on two receivers of one `tokio::sync::watch` channel inside one
//! `FuturesUnordered`, because Tokio wakes those in an order of its own.
//!
//! Set `STAGEDEX_SIMULATION_LOG=1` to print every store request and fault with its virtual time.
//!
//! ```
//! use std::time::Duration;
//!
//! use stagedex_simulation::{Fault, Operation, Simulation};
//!
//! let simulation = Simulation::new(7);
//! let writer = simulation.add_node("writer");
//! let objects = simulation.object_store();
//! let rule = objects.add_rule(Fault::HoldRequest, |request| request.operation == Operation::Put);
//! let store = writer.store();
//! writer.spawn(async move { store.put_record("late", &1_u8).await });
//! simulation.block_on(async {
//!     rule.wait_until_matched().await;
//!     writer.kill();
//!     simulation.sleep(Duration::from_secs(3600)).await;
//!     assert_eq!(objects.get_record::<u8>("late"), None);
//!     rule.release();
//!     simulation.sleep(Duration::from_secs(1)).await;
//!     assert_eq!(objects.get_record::<u8>("late"), Some(1));
//! });
//! ```

mod executor;
mod links;
mod network;
mod node;
mod seeds;
mod simulation;
mod store;

pub use links::NetworkFaults;
pub use network::{Connection, Listener, Network, Receiver, Sender};
pub use node::{JoinHandle, Node, NodeId};
pub use seeds::run_seeds;
pub use simulation::{Simulation, SimulationHandle};
pub use store::{
    Fault, Operation, Request, Rule, SimulatedStore, StoreEvent, StoreFaults, get_endpoint_index,
};
