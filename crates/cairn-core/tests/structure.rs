//! The layering of the core, checked from its `use` declarations.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

type Graph = BTreeMap<String, BTreeSet<String>>;

/// Returns each module's source without its tests, by module path, such as `robot::leases`.
fn read_modules(directory: &Path, parent: &str) -> BTreeMap<String, String> {
    let mut modules = BTreeMap::new();
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        let module = match path.file_stem().unwrap().to_str().unwrap() {
            "tests" | "lib" => continue,
            "mod" => parent.to_owned(),
            name => format!("{parent}::{name}").trim_start_matches("::").to_owned(),
        };
        if path.is_dir() {
            modules.extend(read_modules(&path, &module));
        } else {
            modules.insert(module, fs::read_to_string(&path).unwrap());
        }
    }
    modules
}

fn read_core() -> BTreeMap<String, String> {
    read_modules(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"), "")
}

/// Returns the modules that each module imports. Indented declarations, which belong to tests, do not count.
fn build_graph(modules: &BTreeMap<String, String>) -> Graph {
    let resolve_import = |module: &str, line: &str| {
        let (root, rest) = line.trim_start_matches("pub ").strip_prefix("use ")?.split_once("::")?;
        let path = match root {
            "crate" => rest.to_owned(),
            "self" => format!("{module}::{rest}"),
            "super" => module.rsplit_once("::").map_or(rest.to_owned(), |(parent, _)| format!("{parent}::{rest}")),
            _ => return None,
        };
        let is_prefix = |name: &&String| path.strip_prefix(*name).is_some_and(|rest| rest.starts_with([':', ';']));
        modules.keys().filter(is_prefix).max_by_key(|name| name.len()).cloned()
    };
    let list_imports =
        |module: &str, source: &str| source.lines().filter_map(|line| resolve_import(module, line)).collect();
    modules.iter().map(|(module, source)| (module.clone(), list_imports(module, source))).collect()
}

/// Returns the modules that are in a cycle, or between two.
fn find_cycles(mut graph: Graph) -> Graph {
    loop {
        let remaining: BTreeSet<_> = graph.keys().cloned().collect();
        graph.values_mut().for_each(|imports| imports.retain(|import| remaining.contains(import)));
        let imported: BTreeSet<_> = graph.values().flatten().cloned().collect();
        graph.retain(|module, imports| !imports.is_empty() && imported.contains(module));
        if graph.len() == remaining.len() {
            return graph;
        }
    }
}

#[test]
fn no_module_is_in_an_import_cycle() {
    let graph = build_graph(&read_core());
    assert!(graph["node"].contains("robot") && graph["robot"].contains("robot::leases"));
    assert_eq!(find_cycles(graph), Graph::new());
}

#[test]
fn planted_cycle_is_found() {
    let mut modules = read_core();
    modules.get_mut("inventory").unwrap().push_str("use crate::services::Services;\n");
    let cycles = find_cycles(build_graph(&modules));
    assert!(cycles.contains_key("inventory") && cycles.contains_key("services"), "{cycles:?}");
}

#[test]
fn only_the_node_imports_a_role() {
    let get_root = |module: &str| module.split("::").next().unwrap().to_owned();
    for (module, imports) in build_graph(&read_core()) {
        for role in imports
            .iter()
            .map(|import| get_root(import))
            .filter(|root| ["robot", "satellite", "station"].contains(&&**root))
        {
            assert!(module == "node" || get_root(&module) == role, "{module} imports {role}");
        }
    }
}

#[test]
fn node_is_implemented_in_one_file() {
    let modules = read_core().into_iter().filter(|(_, source)| {
        source.contains("impl Node ") || source.contains("mut Node)") || source.contains("mut Node,")
    });
    assert_eq!(modules.map(|(module, _)| module).collect::<Vec<_>>(), ["node"]);
}
