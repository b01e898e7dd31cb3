//! Which stations take an import.

use jiff::Timestamp;

use crate::restarts::start_fleet;
use crate::workspace::Workspace;

#[test]
fn revoked_station_refuses_an_import() {
    let workspace = Workspace::new();
    let [_north, _south, rover] = start_fleet(&workspace);
    workspace.wait_until_saved("north", &workspace.put_observation("rover", Timestamp::now()));
    drop(rover);
    workspace.run_command("import rover --config north");
    workspace.run_command(&format!("fleet revoke north --force --cutoff {}", Timestamp::now()));
    workspace.run_command("fleet publish --config north");
    workspace.wait_until("north", "status", |status| status["warnings"].to_string().contains("this node is revoked"));
    workspace.assert_refused("import rover --config north", "is revoked");
}
