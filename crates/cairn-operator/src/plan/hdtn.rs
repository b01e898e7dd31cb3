//! HDTN's JSON contact plans.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::{Map, Value};

use super::import::{Notes, OneWayContact, SourcePlan};
use crate::contacts::{MAX_DELAY_S, MAX_RATE_BPS, MAX_TIME_S};

/// The rate with which HDTN routes an unlimited contact.
const UNLIMITED_RATE_BPS: u64 = 1_000_000_000;
/// September 2001 as a Unix time, and 31 years as an offset. The file does not say which of the two its times are.
const MIN_UNIX_TIME_S: i64 = 1_000_000_000;

#[derive(Deserialize)]
struct PlanFile {
    contacts: Vec<Map<String, Value>>,
}

pub fn parse_plan(text: &str, is_absolute: bool) -> Result<SourcePlan> {
    let file: PlanFile = serde_json::from_str(text).context("invalid HDTN contact plan")?;
    let mut plan = SourcePlan { is_absolute, ..SourcePlan::default() };
    for (index, entry) in file.contacts.iter().enumerate() {
        let contact = parse_contact(entry, &mut plan.notes).with_context(|| format!("contacts[{index}]"))?;
        let start_s = contact.start_s;
        ensure!(
            is_absolute || start_s < MIN_UNIX_TIME_S,
            "contacts[{index}]: startTime {start_s} looks like a Unix time; if so, pass --unix-times"
        );
        plan.contacts.push(contact);
    }
    Ok(plan)
}

fn parse_contact(entry: &Map<String, Value>, notes: &mut Notes) -> Result<OneWayContact> {
    // Numbers may be quoted.
    let get_text = |key: &str| {
        entry.get(key).map(|value| value.as_str().map_or_else(|| value.to_string(), |text| text.trim().into()))
    };
    // As in HDTN, a missing number is 0.
    let parse_number = |key, limit: u64| {
        let text = get_text(key).unwrap_or_else(|| "0".into());
        let number = text.parse().ok().filter(|number: &f64| (0.0..=limit as f64).contains(number));
        number.with_context(|| format!("{key} {text:?} is not a number from 0 to {limit}"))
    };
    let parse_time = |key| {
        let time_s = parse_number(key, MAX_TIME_S)?;
        ensure!(time_s.fract() == 0.0, "{key} {time_s} is not a whole number of seconds");
        Ok(time_s as i64)
    };
    let parse_node = |key| {
        let text = get_text(key).with_context(|| format!("{key} is missing"))?;
        text.parse().with_context(|| format!("{key} {text:?} is not a node number"))
    };
    // HDTN reads `rate` only if `rateBitsPerSec` is absent, not if it is 0.
    let rate_bps = if entry.contains_key("rateBitsPerSec") {
        parse_number("rateBitsPerSec", MAX_RATE_BPS)?
    } else {
        parse_number("rate", MAX_RATE_BPS / 1_000_000)? * 1e6
    };
    let is_unlimited = notes.count_if(rate_bps == 0.0, "assumed: 1 Gbit/s for contacts with an unlimited rate");
    Ok(OneWayContact {
        start_s: parse_time("startTime")?,
        end_s: parse_time("endTime")?,
        sender: parse_node("source")?,
        receiver: parse_node("dest")?,
        rate_bps: if is_unlimited { UNLIMITED_RATE_BPS } else { rate_bps.round() as u64 },
        delay_s: parse_number("owlt", MAX_DELAY_S)?,
    })
}
