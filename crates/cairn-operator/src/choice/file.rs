//! `windows.csv`: visibility windows, with the columns of `contacts.csv`.

use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use cairn_model::fleet::{MAX_NODE_COUNT, NodeId};
use indexmap::IndexSet;
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::Limits;
use crate::contacts::{ContactRow, TimeBase, is_offset, read_rows};
use crate::sites::Sites;
use crate::table::Field;

pub struct WindowFile {
    pub rows: Vec<ContactRow>,
    /// Whether the times of `rows` are Unix times. Otherwise they are the file's seconds, from an unknown start.
    pub has_unix_times: bool,
}

/// Reads windows, or a plan that was chosen from them. Each name that `sites` lacks is added to its names as a satellite.
/// If `requires_site`, a row between two satellites is an error, because it usually means a missing or misspelled site.
pub fn read_windows(path: &Path, sites: &mut Sites, time_base: TimeBase, requires_site: bool) -> Result<WindowFile> {
    let site_count = sites.robots.len() + sites.stations.len();
    let mut names: IndexSet<String, FxBuildHasher> = sites.names.iter().cloned().collect();
    let mut parse_node = |name: Field<'_>| {
        if let Some(index) = names.get_index_of(name.text()) {
            return Ok(NodeId(index as u16));
        }
        name.require(!name.is_empty(), "is empty")?;
        name.require(!name.text().contains(char::is_control), "contains a control character")?;
        let (index, _) = names.insert_full(name.text().to_owned());
        name.require(index < MAX_NODE_COUNT, format_args!("exceeds the limit of {MAX_NODE_COUNT} nodes"))
            .map(|()| NodeId(index as u16))
    };
    let parse_nodes = |[name_a, name_b]: [Field<'_>; 2]| {
        let nodes = [parse_node(name_a)?, parse_node(name_b)?];
        name_a.require(
            !requires_site || nodes.iter().any(|node| node.index() < site_count),
            format_args!("is not a robot or station of --sites, and neither is {:?}", name_b.text()),
        )?;
        Ok(nodes)
    };
    let mut has_unix_times = time_base.start_at.map(|_| true);
    let rows = read_rows(path, parse_nodes, |start, end| {
        let is_relative = !*has_unix_times.get_or_insert(!is_offset(start));
        let parse_time = |field: Field<'_>| {
            field.require(
                !is_relative || is_offset(field),
                "is a date after times in seconds, so the file needs --start",
            )?;
            TimeBase { start_at: time_base.start_at.or(is_relative.then_some(0)), ..time_base }.parse_field(field)
        };
        Ok([parse_time(start)?, parse_time(end)?])
    });
    let mut rows = rows?;
    rows.retain(|row| row.is_published);
    sites.names = names.into_iter().collect();
    Ok(WindowFile { rows, has_unix_times: has_unix_times.unwrap_or(false) })
}

impl WindowFile {
    /// Returns whether any row joins two stations.
    pub fn links_stations(&self, sites: &Sites) -> bool {
        let stations: FxHashSet<_> = sites.stations.iter().map(|station| station.node).collect();
        self.rows.iter().any(|row| stations.contains(&row.node_a) && stations.contains(&row.node_b))
    }

    /// Returns the period of the windows with satellites. Links between stations may last for years, and do not count.
    pub fn compute_period_s(&self, sites: &Sites, limits: &Limits) -> Result<Range<f64>> {
        let site_count = sites.robots.len() + sites.stations.len();
        let passes = self.rows.iter().filter(|row| row.node_a.max(row.node_b).index() >= site_count);
        let period_s = passes
            .map(|row| row.start_s..row.end_s)
            .reduce(|span, own| span.start.min(own.start)..span.end.max(own.end));
        let period_s = period_s.context("--windows has no row with a satellite")?;
        // A robot's wait for its first contact counts from second 0, unless the file starts much later.
        Ok(if period_s.start <= limits.max_gap_s { 0.0 } else { period_s.start.floor() }..period_s.end)
    }
}
