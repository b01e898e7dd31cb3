//! `nodes.csv`, and the resolution of node names in other tables.

use std::path::Path;

use anyhow::{Result, ensure};
use cairn_model::fleet::{MAX_NODE_COUNT, NodeId, Role};
use rustc_hash::FxHashMap;

use crate::table::{self, Field, check_column_names, read_table, write_table};

pub const ROLES: [(&str, Role); 3] =
    [("robot", Role::Robot), ("satellite", Role::Satellite), ("station", Role::Station)];
const NODE_COLUMNS: [&str; 4] = ["node", "role", "storage_bytes", "download_bytes_per_day?"];

#[derive(Clone, Debug, PartialEq)]
pub struct NodeRow {
    pub name: String,
    pub role: Role,
    pub storage_bytes: u64,
    /// The most wire bytes that a robot may receive in a day. `None` for no limit.
    pub download_bytes_per_day: Option<u64>,
}

/// Resolves the names that one file defines and others refer to.
pub struct NameIndex<'a> {
    source: &'a str,
    indexes: FxHashMap<&'a str, usize>,
}

impl<'a> NameIndex<'a> {
    /// `source` says in error messages where `names` are defined.
    pub fn new(source: &'a str, names: impl IntoIterator<Item = &'a str>) -> Self {
        Self { source, indexes: names.into_iter().map(str::trim).zip(0..).collect() }
    }

    pub fn parse_index(&self, field: Field<'_>) -> table::Result<usize> {
        self.indexes.get(field.text()).copied().ok_or_else(|| field.reject(format_args!("is not in {}", self.source)))
    }

    pub fn parse_node(&self, field: Field<'_>) -> table::Result<NodeId> {
        Ok(NodeId(self.parse_index(field)? as u16))
    }
}

pub fn read_nodes(path: &Path) -> Result<Vec<NodeRow>> {
    check_column_names(path, NODE_COLUMNS, &[("download_bytes_per_day", &["download", "budget"])])?;
    let mut lines = FxHashMap::default();
    let nodes = read_table(path, NODE_COLUMNS, |[name, role, storage, download]| {
        name.require(!name.is_empty(), "is empty")?;
        name.require(!name.text().contains(char::is_control), "contains a control character")?;
        if let Some(line) = lines.insert(name.text().to_owned(), name.line()) {
            return Err(name.reject(format_args!("is already defined on line {line}")));
        }
        name.require(lines.len() <= MAX_NODE_COUNT, format_args!("exceeds the limit of {MAX_NODE_COUNT} nodes"))?;
        let (role, storage_bytes) = (role.parse_keyword(&ROLES)?, storage.parse_integer()?);
        storage.require(storage_bytes > 0, "is not positive")?;
        download.require(download.is_empty() || role == Role::Robot, "is set for a node that is not a robot")?;
        let download_bytes_per_day = if download.is_empty() { None } else { Some(download.parse_integer()?) };
        Ok(NodeRow { name: name.text().to_owned(), role, storage_bytes, download_bytes_per_day })
    })?;
    ensure!(!nodes.is_empty(), "{} has no data rows", path.display());
    Ok(nodes)
}

pub fn write_nodes(path: &Path, nodes: &[NodeRow]) -> table::Result<()> {
    write_table(path, &NODE_COLUMNS, nodes, |row, _, node| {
        row.add_text(&node.name).add_keyword(&ROLES, node.role).add_number(node.storage_bytes);
        row.add_optional(node.download_bytes_per_day);
    })
}
