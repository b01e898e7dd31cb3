//! `beams.csv`: the satellites whose robots share one downlink.

use std::path::Path;

use cairn_model::fleet::{NodeId, Role};
use cairn_model::plan::{Beam, Beams, MAX_BEAM_COUNT};
use rustc_hash::FxHashMap;

use crate::contacts::{BOOLEANS, parse_rate};
use crate::nodes::NameIndex;
use crate::table::{self, Field, check_column_names, check_title, read_table, write_table};

const BEAM_COLUMNS: [&str; 3] = ["satellite", "down_bps", "is_multicast"];
/// What the reader accepts in place of [`BEAM_COLUMNS`].
const ACCEPTED_COLUMNS: [&str; 3] = ["satellite|node", "down_bps", "is_multicast|multicast?"];

/// Returns the beams of a file whose names are all satellites of `node_names`.
pub fn read_beams(path: &Path, node_names: &NameIndex<'_>, get_role: impl Fn(NodeId) -> Role) -> table::Result<Beams> {
    read_selected_beams(path, |name| {
        let node = node_names.parse_node(name)?;
        name.require(get_role(node) == Role::Satellite, "does not have the role satellite")?;
        Ok(Some(node))
    })
}

/// Checks every row, and returns those for which `parse_satellite` returns a node.
pub fn read_selected_beams(
    path: &Path,
    mut parse_satellite: impl FnMut(Field<'_>) -> table::Result<Option<NodeId>>,
) -> table::Result<Beams> {
    check_column_names(path, ACCEPTED_COLUMNS, &[("is_multicast", &["multicast", "broadcast"])])?;
    check_title(path, [ACCEPTED_COLUMNS[0], ACCEPTED_COLUMNS[1]])?;
    let mut lines = FxHashMap::default();
    let rows = read_table(path, ACCEPTED_COLUMNS, |[name, rate, multicast]| {
        name.require(!name.is_empty(), "is empty")?;
        let satellite = parse_satellite(name)?;
        if let Some(line) = lines.insert(name.text().to_owned(), name.line()) {
            return Err(name.reject(format_args!("already has a beam on line {line}; a satellite has at most one")));
        }
        name.require(lines.len() <= MAX_BEAM_COUNT, format_args!("exceeds the limit of {MAX_BEAM_COUNT} beams"))?;
        let down_bps = parse_rate(rate)?;
        rate.require(down_bps > 0, "is not positive; a satellite without a beam has no row")?;
        let is_multicast = multicast.parse_or(false, |field| field.parse_keyword(&BOOLEANS))?;
        Ok(satellite.map(|satellite| (satellite, Beam { down_bps, is_multicast })))
    })?;
    Ok(rows.into_iter().flatten().collect())
}

pub fn write_beams<'a>(path: &Path, beams: &Beams, get_name: impl Fn(NodeId) -> &'a str + Sync) -> table::Result<()> {
    write_table(path, &BEAM_COLUMNS, &Vec::from_iter(beams), |row, _, (satellite, beam)| {
        row.add_text(get_name(**satellite)).add_number(beam.down_bps).add_keyword(&BOOLEANS, beam.is_multicast);
    })
}
