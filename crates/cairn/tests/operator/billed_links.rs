//! A robot that is limited to its planned contacts, on a path that forwards at all times.

use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cairn_node::emulation::{ClockSetting, get_real_time_us};
use jiff::Timestamp;

use crate::restarts::enrol_node;
use crate::workspace::{CONTACT_HEADER, NodeProcess, Workspace, start_clock};

const SPEED: f64 = 10.0;
/// Below the rate that a sender otherwise allows itself whatever the plan says.
const RATE_BPS: u32 = 32_000;
const CONTACTS_S: [[u32; 2]; 2] = [[20, 50], [90, 120]];

/// The time in node seconds, and the size with IP and UDP headers, of each datagram that the robot has sent.
type Meter = Arc<Mutex<Vec<(f64, usize)>>>;

/// Forwards datagrams between the robot and `station`, until the meter is dropped.
fn start_provider(station: SocketAddr, clock: ClockSetting) -> (SocketAddr, Meter) {
    let (socket, meter) = (UdpSocket::bind((station.ip(), 0)).unwrap(), Meter::default());
    let (address, weak_meter) = (socket.local_addr().unwrap(), Arc::downgrade(&meter));
    socket.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    std::thread::spawn(move || {
        let (mut buffer, mut robot) = ([0; 2000], None);
        while let Some(meter) = weak_meter.upgrade() {
            let Ok((length, source)) = socket.recv_from(&mut buffer) else { continue };
            if source != station {
                robot = Some(source);
                meter.lock().unwrap().push((clock.get_elapsed_s(get_real_time_us(), SPEED), length + 28));
            }
            let _ =
                robot.map(|robot| socket.send_to(&buffer[..length], if source == station { robot } else { station }));
        }
    });
    (address, meter)
}

/// Starts `north`, and `rover` with a backlog that outlasts the test. Their clocks stand still until then.
fn start_fleet(workspace: &Workspace, contacts_s: &[[u32; 2]]) -> (ClockSetting, Meter, [NodeProcess; 2]) {
    workspace.run_command("fleet init");
    enrol_node(workspace, "north", "station");
    enrol_node(workspace, "rover", "robot");
    let stopped = ClockSetting { real_start_us: None, ..start_clock() };
    publish_plan(workspace, contacts_s, stopped, "--offline");
    workspace.copy_directory("fleet/bundles", ".");
    workspace.emulate_clock("north", stopped, SPEED, &["north"]);
    workspace.emulate_clock("rover", stopped, SPEED, &[]);
    workspace.edit_config("rover", |config| {
        _ = config["link"].as_table_mut().unwrap().insert("planned_contacts_only".into(), true.into())
    });
    let rover = workspace.start_node("rover");
    workspace.write_file("payload.bin", vec![7; 2_000_000]);
    workspace.run_command("put payload.bin --kind thaw_hole --lat 68 --lon 20 --config rover");
    drop(rover);

    let north = workspace.start_node("north");
    let clock = ClockSetting { real_start_us: Some(get_real_time_us()), ..stopped };
    let config: toml::Table = workspace.read_file("north/node.toml").parse().unwrap();
    let (address, meter) = start_provider(config["link"]["listen"].as_str().unwrap().parse().unwrap(), clock);
    workspace.edit_config("rover", |config| {
        config["emulation"]["peers"] = toml::Table::from_iter([("north".into(), address.to_string().into())]).into()
    });
    ["north", "rover"].iter().for_each(|node| clock.write(&workspace.0.path().join(node).join("clock.json")).unwrap());
    (clock, meter, [north, workspace.start_node("rover")])
}

fn publish_plan(workspace: &Workspace, contacts_s: &[[u32; 2]], clock: ClockSetting, options: &str) {
    let rows = contacts_s
        .iter()
        .map(|[start_s, end_s]| format!("{start_s},{end_s},rover,north,{RATE_BPS},{RATE_BPS},full,1,0\n"));
    workspace.write_file("contacts.csv", CONTACT_HEADER.to_owned() + &rows.collect::<String>());
    let start_at = Timestamp::from_millisecond(clock.scenario_start).unwrap();
    workspace.run_command(&format!("plan publish contacts.csv --force --start {start_at} {options}"));
}

fn sleep_until(clock: ClockSetting, time_s: f64) {
    std::thread::sleep(Duration::from_secs_f64(
        (time_s - clock.get_elapsed_s(get_real_time_us(), SPEED)).max(0.0) / SPEED,
    ));
}

#[test]
fn limited_robot_sends_at_most_its_booked_volume_and_nothing_between_contacts() {
    let workspace = Workspace::new();
    let (clock, meter, _nodes) = start_fleet(&workspace, &CONTACTS_S);
    sleep_until(clock, 150.0);
    let datagrams = meter.lock().unwrap().clone();
    let booked_bytes: u32 = CONTACTS_S.iter().map(|[start_s, end_s]| (end_s - start_s) * RATE_BPS / 8).sum();
    let ratio = datagrams.iter().map(|(_, size_bytes)| *size_bytes as f64).sum::<f64>() / f64::from(booked_bytes);
    println!("the robot has sent {ratio:.3} of its booked volume");
    // The margin is 2 s of real time, for the closing datagrams on a loaded host.
    let is_booked = |time_s| {
        CONTACTS_S.iter().any(|[start_s, end_s]| (f64::from(*start_s)..f64::from(end_s + 20)).contains(time_s))
    };
    assert_eq!(datagrams.iter().map(|(time_s, _)| time_s).find(|time_s| !is_booked(time_s)), None);
    assert!((0.2..1.1).contains(&ratio), "{ratio}");
}

#[test]
fn limited_robot_without_a_coming_contact_opens_one_short_link_for_its_plan() {
    let workspace = Workspace::new();
    let (clock, meter, [_north, rover]) = start_fleet(&workspace, &[[200_000, 200_100]]);
    drop(rover);
    publish_plan(&workspace, &[[300_000, 300_100]], clock, "--config north");
    let plan_number = workspace.request_json("north", "status")["plan_number"].clone();
    let _rover = workspace.start_node("rover");
    workspace.wait_until("rover", "status", |status| status["plan_number"] == plan_number);
    let received_s = clock.get_elapsed_s(get_real_time_us(), SPEED);
    sleep_until(clock, received_s + 80.0);
    let (last_s, _) = *meter.lock().unwrap().last().unwrap();
    assert!(last_s < received_s + 50.0, "{last_s} s, {received_s} s");
}
