//! Plays `faults.csv` on a cluster.
//!
//! Faults may overlap, so a fault's start or end does not toggle anything: at each such time, the node's process,
//! clock and links are set to what all the faults active then require.

use std::sync::Arc;

use anyhow::Result;
use cairn_model::fleet::NodeId;
use futures_util::future::try_join_all;

use super::{Cluster, ClusterNode, start_nodes};
use crate::scenario::{Availability, Fault, FaultKind};

/// Returns when a rollback's snapshot is taken, and its name.
fn get_snapshot(fault: &Fault) -> Option<(f64, String)> {
    let FaultKind::Rollback { age_s } = fault.kind else { return None };
    let time_s = (fault.start_s - age_s).max(0.0);
    Some((time_s, format!("{time_s}s")))
}

impl Cluster {
    /// Applies the scenario's faults on schedule, and returns after the last change.
    pub async fn inject_faults(self: &Arc<Self>) -> Result<()> {
        let availability = Availability::new(&self.scenario, &[]);
        try_join_all(self.nodes.iter().map(|node| self.inject_node_faults(node, &availability))).await.map(drop)
    }

    /// Starts the nodes of a host's share, except those that a fault had stopped when the host failed.
    pub(super) async fn start_share(&self) -> Result<()> {
        let availability = Availability::new(&self.scenario, &[]);
        self.nodes.iter().for_each(|node| self.update_rate_factors(node.get_id(), &availability, self.ready_s));
        let is_active = |fault: &Fault| self.interrupted_s.is_some_and(|time_s| fault.get_period().contains(&time_s));
        let is_stopped =
            |node| availability.get_faults(node).iter().any(|fault| fault.stops_node() && is_active(fault));
        start_nodes(self.nodes.iter().filter(|node| !is_stopped(node.get_id())).collect()).await?;
        self.write_endpoints()
    }

    async fn inject_node_faults(self: &Arc<Self>, node: &ClusterNode, availability: &Availability<'_>) -> Result<()> {
        let faults: Arc<[Fault]> = availability.get_faults(node.get_id()).iter().map(|fault| **fault).collect();
        let list_times =
            |fault: &Fault| [get_snapshot(fault).map(|snapshot| snapshot.0), Some(fault.start_s), fault.end_s];
        let mut times_s: Vec<f64> = faults.iter().flat_map(list_times).flatten().collect();
        if let Some(interrupted_s) = self.interrupted_s {
            // An earlier launcher made the changes until then, and only their lasting effects are restored.
            times_s.iter_mut().for_each(|time_s| *time_s = time_s.max(interrupted_s));
        }
        times_s.sort_by(f64::total_cmp);
        times_s.dedup();

        // Links have a task of their own, because a restart or a snapshot must not delay them.
        let update_links = async {
            for time_s in &times_s {
                self.sleep_until(*time_s).await;
                self.update_rate_factors(node.get_id(), availability, self.get_time_s().max(*time_s));
            }
            Ok(())
        };
        let update_process = async {
            for &time_s in &times_s {
                self.sleep_until(time_s).await;
                let (cluster, id, faults) = (self.clone(), node.get_id(), faults.clone());
                let apply = move || apply_faults(&cluster, cluster.get_node_by_id(id), &faults, time_s);
                if tokio::task::spawn_blocking(apply).await?? {
                    node.start().await?;
                }
                self.write_endpoints()?;
            }
            Ok(())
        };
        tokio::try_join!(update_links, update_process).map(drop)
    }

    fn update_rate_factors(&self, node: NodeId, availability: &Availability, time_s: f64) {
        for contact in self.scenario.contacts.iter().filter(|contact| contact.has_node(node)) {
            let rate_factor = availability.get_rate_factor(contact, time_s..time_s.next_up());
            for sender in [contact.node_a, contact.node_b] {
                self.emulator.override_link(sender, contact.get_peer(sender), |link| link.rate_factor = rate_factor);
            }
        }
    }
}

/// Performs the blocking steps that are due at `time_s`. Returns whether the node must now be started.
fn apply_faults(cluster: &Cluster, node: &ClusterNode, faults: &[Fault], time_s: f64) -> Result<bool> {
    if let Some((_, name)) = faults.iter().filter_map(get_snapshot).find(|snapshot| snapshot.0 == time_s) {
        node.save_snapshot(&name)?;
    }
    for fault in faults.iter().filter(|fault| fault.start_s == time_s) {
        let inspect_data = || {
            if let Some(inspect) = cluster.inspect_replaced_data.as_ref().filter(|_| fault.erases_writes()) {
                node.kill();
                inspect(node);
            }
        };
        inspect_data();
        match (fault.kind, get_snapshot(fault)) {
            (_, Some((_, name))) => node.restore_snapshot(&name)?,
            (FaultKind::Kill, _) => node.kill(),
            (FaultKind::Pause, _) => node.pause()?,
            (FaultKind::Wipe, _) => node.wipe_data()?,
            (FaultKind::Corrupt { payload_count }, _) => drop(node.corrupt_payloads(payload_count as usize)?),
            _ => {}
        }
        inspect_data();
    }
    let mut active_faults = faults.iter().filter(|fault| fault.get_period().contains(&time_s));
    node.set_clock_offset(active_faults.clone().map(Fault::get_clock_offset_s).sum())?;
    if active_faults.any(Fault::stops_node) {
        return Ok(false);
    }
    if node.get_pid().is_some() { node.resume().map(|()| false) } else { Ok(true) }
}
