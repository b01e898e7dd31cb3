//! The link of a goodput measurement: what the plan says, and how the real link differs.

use std::ops::Range;

use anyhow::Result;
use cairn_model::fleet::NodeId;
use cairn_testbed::cluster::Cluster;
use cairn_testbed::emulator::{LinkOverride, MTU_BYTES};
use cairn_testbed::scenario::ContactRow;

use crate::measurement::build_contact;

#[derive(clap::Args)]
pub struct LinkArguments {
    /// The published rate each way
    #[arg(long, default_value_t = 2.0)]
    rate_mbps: f64,
    /// The real rate over the published one
    #[arg(long, default_value_t = 1.0)]
    pub rate_factor: f64,
    /// The published one-way delay
    #[arg(long, default_value_t = 8.0)]
    delay_ms: f32,
    /// From a third of the first pass until two thirds, the real one-way delay is this
    #[arg(long)]
    changed_delay_ms: Option<f64>,
    /// Each packet is delayed by a further random time up to this, which reorders them
    #[arg(long, default_value_t = 0.0)]
    jitter_ms: f64,
    #[arg(long, default_value_t = 0.0)]
    loss: f32,
    /// The plan says that there is no loss
    #[arg(long)]
    unpublished_loss: bool,
    #[arg(long)]
    half_duplex: bool,
    #[arg(long, default_value_t = MTU_BYTES)]
    mtu_bytes: usize,
    /// A NAT gives each robot a new port after a third of the first pass, and after two thirds
    #[arg(long)]
    rebind: bool,
    /// The passes open this long before their published start
    #[arg(long, default_value_t = 0.0)]
    early_s: f64,
    /// The passes are in no plan, and the nodes use discovery
    #[arg(long)]
    unplanned: bool,
}

impl LinkArguments {
    pub fn build_contact(&self, robot: NodeId, peer: NodeId, period_s: Range<f64>) -> ContactRow {
        let rate_bps = (self.rate_mbps * 1e6) as u64;
        ContactRow {
            rate_ab_bps: rate_bps,
            rate_ba_bps: rate_bps,
            is_half_duplex: self.half_duplex,
            delay_ms: self.delay_ms,
            loss: self.loss,
            is_published: !self.unplanned,
            ..build_contact(robot, peer, period_s)
        }
    }

    /// Returns what the plan says about `contact`.
    pub fn publish_contact(&self, contact: &ContactRow) -> ContactRow {
        ContactRow {
            start_s: contact.start_s + self.early_s,
            end_s: contact.end_s + self.early_s,
            loss: if self.unpublished_loss { 0.0 } else { contact.loss },
            ..*contact
        }
    }

    pub fn apply_conditions(&self, cluster: &Cluster) {
        override_links(cluster, |link| {
            link.rate_factor = self.rate_factor;
            link.jitter_ms = self.jitter_ms;
            link.mtu_bytes = self.mtu_bytes;
        });
    }

    /// Returns after two thirds of the first pass.
    pub async fn apply_changes(&self, cluster: &Cluster) -> Result<()> {
        let passes = &cluster.get_scenario().contacts;
        for (share, delay_ms) in [(1.0 / 3.0, self.changed_delay_ms), (2.0 / 3.0, None)] {
            cluster.sleep_until(passes[0].start_s + share * (passes[0].end_s - passes[0].start_s)).await;
            override_links(cluster, |link| link.delay_ms = delay_ms);
            if self.rebind {
                passes.iter().try_for_each(|pass| cluster.get_emulator().rebind_node(pass.node_a))?;
            }
        }
        Ok(())
    }
}

fn override_links(cluster: &Cluster, update: impl Fn(&mut LinkOverride)) {
    for pass in &cluster.get_scenario().contacts {
        cluster.get_emulator().override_link(pass.node_a, pass.node_b, &update);
        cluster.get_emulator().override_link(pass.node_b, pass.node_a, &update);
    }
}
