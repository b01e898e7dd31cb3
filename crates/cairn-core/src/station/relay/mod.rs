//! Replication through satellites, to stations that no terrestrial link reaches.
//!
//! `schedule` chooses carriers and the order of loading from the plan. Plans, clocks and carriers can fail, so each
//! satellite also gets redundant copies of items that lack a receipt, and on `request` robots relay them too.
//!
//! A station is *remote* if no route of terrestrial links keeps up, or if each leads through a station that is full or
//! whose reads or writes fail. It is *silent* if its planned link to a connected station is closed, and no satellite or
//! robot has brought its health since. A silent station gets only spare air time, and only while at most 1,024
//! observations wait for it. While very few stations run, satellites also get [`backup`] copies.
//!
//! A station's *relay request* names the remote stations as *targets*, and itself while it lacks lost data that only
//! those hold. A copy is *needed* while some target has not receipted it. Without a target, nothing is relayed.
//!
//! | Link | Sends |
//! | --- | --- |
//! | Station to satellite | Ahead of prefetch, what the satellite makes more likely to arrive in time, given the plan and the other stations' bookings, and then 1,024 further needed copies |
//! | The same, with a slow link or a backlog of over 16 passes | A random sample of the needed copies that have reached the best age |
//! | The same backlog, for a station whose planned links are down | Ahead of prefetch only if the satellite meets it within a cycle, and only what no other satellite brings in time |
//! | Satellite to station | What the station says that it lacks: custody, and then the oldest |
//! | Robot to satellite or station | After its uploads, the needed copies that the peer lacks, from the best age on. It lists them in `Relaying`, and `RelayNeed` answers. |
//! | To a robot | First the copies that a loss has exposed, and then needed ones up to 1,024. Of those, only as many precede prefetch as its planned uplinks can pass on in two cycles. |
//!
//! Receipts arrive cycles late, so the oldest copies that seem needed have mostly arrived. The *best age* is therefore
//! about 1.5 cycles, and rises with the targets' lag.
//!
//! Hubs pass on and apply new receipts within seconds. Robots bring each station the health records of the others, and
//! also carry receipts, archive summaries and bookings while those are small, or while a station that is catching up
//! awaits them. A robot with `download_bytes_per_day` carries no bookings, and spends at most 1% of what is left on the
//! others, or a quarter while they are awaited.
//!
//! While a target is running, robots transmit for all of each pass, and prefetch gets 15% of a half-duplex link.

mod backup;
mod link;
mod outage;
pub mod planner;
pub mod request;
mod routes;
mod schedule;
