//! The state machine's entry points.
#![allow(unused_variables, clippy::todo, clippy::ptr_arg)]

use std::sync::Arc;

use crate::Timestamp;
use crate::alias::Alias;
use crate::config::NodeConfig;
use crate::driver::{Action, Event, Intent, Transfer};
use crate::fleet::NodeId;
use crate::item::Item;
use crate::status::{CustodyState, Explanation, Health, Status};
use crate::storage::RestoredState;

/// One robot, satellite or station. It is `Send`.
pub struct Node {}

impl Node {
    pub fn new(config: NodeConfig, restored: RestoredState, now: Timestamp) -> Self {
        todo!()
    }
    pub fn handle_event(&mut self, now: Timestamp, event: Event) {
        todo!()
    }
    /// Appends the actions that earlier calls caused.
    pub fn poll_actions(&mut self, now: Timestamp, actions: &mut Vec<Action>) {
        todo!()
    }
    /// Appends the next transfers to `peer` until their sizes reach `credit_bytes`; the last may exceed it.
    /// `unsent_bytes` is what the driver has polled for this link and not yet put on the wire.
    pub fn poll_transfers(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        credit_bytes: u64,
        unsent_bytes: u64,
        transfers: &mut Vec<Transfer>,
    ) {
        todo!()
    }
    pub fn get_status(&mut self) -> Status {
        todo!()
    }
    /// The constant-time form of [`Status::is_catching_up`].
    pub fn is_catching_up(&self) -> bool {
        todo!()
    }
    pub fn get_custody_state(&mut self, alias: Alias) -> CustodyState {
        todo!()
    }
    pub fn list_intents(&self) -> Vec<Intent> {
        todo!()
    }
    pub fn list_fleet_health(&self) -> Vec<(NodeId, Health)> {
        todo!()
    }
    pub fn explain_item(&mut self, now: Timestamp, item: &Arc<Item>) -> Explanation {
        todo!()
    }
}
