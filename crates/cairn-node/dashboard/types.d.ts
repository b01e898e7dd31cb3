// The members of the API's responses that the dashboard reads.

export type Point = [x: number, y: number];

export interface Projection {
  /** Converts a longitude and latitude to map units. */
  projectPosition: (position: Point) => Point;
  /** Returns the map units per kilometre eastwards at a latitude. */
  computeStretch: (lat: number) => number;
}

export interface Status {
  node: string;
  role: FleetNode["role"];
  backlog: { count: number; bytes: number };
  time: string;
  catching_up: boolean;
  missing_count: number;
  catch_up_remaining_s: number | null;
  observation_count: number;
  open_links: string[];
  last_contact_at: string | null;
  manifest_number: number;
  plan_expires_at: string | null;
  coming_passes: { start_at: string }[];
  warnings: string[];
}

export interface FleetNode {
  name: string;
  role: "robot" | "satellite" | "station";
  revoked: boolean;
  health: {
    reported_at: string;
    backlog_count: number;
    backlog_bytes: number;
    used_bytes: number;
    capacity_bytes: number;
    position: { lat: number; lon: number } | null;
    lost_count: number;
    plan_expires_at: string | null;
    details?: { free_bytes: number; nominal_capacity_bytes: number | null } | null;
  } | null;
}

export interface Area {
  properties: { name: string };
  geometry: { coordinates: Point[][][] };
}

export interface Contact {
  nodes: [string, string];
  start_at: string;
  end_at: string;
}

export interface Schedule {
  start_at: string;
  end_at: string;
  contacts: Contact[];
  later_passes: Contact[];
}

export interface RankedHeader {
  id: string;
  source: string;
  captured_at: string;
  kind: string;
  lat: number;
  lon: number;
  radius_m: number;
  media_type: string;
  size_bytes: number;
  properties: Record<string, unknown>;
  footprint?: { type: "LineString"; coordinates: Point[] } | { type: "Polygon"; coordinates: Point[][] };
  width_m?: number;
  captured_in_future?: boolean;
  supersedes?: string[];
  superseded_by?: string[];
  has_unknown_corrections?: boolean;
  is_unconfirmed?: boolean;
  value: number;
}

/** An entry of either list of an answer. */
export type Observation = RankedHeader & { isPending: boolean; isDistinct: boolean };

export type Query = { area: string } | { geometry: { type: string; coordinates: Point[][] } };

export interface KindCoverage {
  distinct: boolean;
  observation_count: number;
  pending_count: number;
  covered_cell_count: number;
  covered_share: number;
  newest_age_s: number | null;
  complete_since: string | null;
  complete_through: string | null;
  complete_station: string | null;
  lacks_history: boolean;
  max_history_s: number | null;
  known: {
    covered_cell_count: number;
    size_bytes: number;
    on_board_bytes: number;
    value: number;
    on_board_value: number;
    as_of: string | null;
  };
}

export interface Answer {
  answered_at: string;
  coverage: Record<string, KindCoverage>;
  estimated_recall: number | null;
  truncated: boolean;
  catching_up: boolean;
  features: { properties: RankedHeader }[];
  pending: { properties: RankedHeader }[];
}

export interface Coverage {
  newest_captured_at: Record<string, string>;
  only_future_captures: string[];
  area_digest: string;
}

export interface AreaCoverage {
  name: string;
  cell_count: number;
  coverage: Record<string, KindCoverage>;
  catching_up: boolean;
}

export interface AreaCoveragePage {
  answered_at: string;
  areas: AreaCoverage[];
  next_offset: number | null;
}

/** A row of the table of areas. */
export interface AreaSurvey {
  name: string;
  scanKind: string;
  /** The share of the ground that is scanned, whether or not this node holds the scans. */
  knownShare: number;
  heldShare: number;
  newestScanMs?: number;
  hazardCount: number;
  missingBytes: number;
  /** Stations may have observations that this node does not know of. */
  isPartial: boolean;
}

export interface IntentProgress {
  is_known_to_station: boolean;
  estimated_recall: number | null;
  passes: { start_at: string; expected_gain: number | null }[];
}

export type SupplyCause = "missed_passes" | "captured_after_pass" | "no_notice" | "not_delivered" | "not_known";

export interface AreaEntry {
  robot: string;
  area: string | null;
  position: { lat: number; lon: number } | null;
  entered_at: string;
  state: "pending" | "provisional" | "final" | "incomparable";
  awaited_robot_count: number;
  awaited_robots: string[];
  recall: number | null;
  estimated_recall: number | null;
  hazard_count: number | null;
  listed_hazard_count: number;
  blind: boolean;
  claim_age_s: number | null;
  old_claim: boolean;
  notice_s: number | null;
  contact_age_s: number | null;
  missed_pass_count: number;
  cause: SupplyCause | null;
}

export interface EntrySummary {
  entry_count: number;
  entry_recall: number | null;
  final_count: number;
  blind_count: number;
  old_claim_count: number;
  causes: Partial<Record<SupplyCause, number>>;
}

export interface EntryList {
  answered_at: string;
  summary: EntrySummary;
  entries: AreaEntry[];
}

export interface RobotPasses {
  robot: string;
  reported_at: string | null;
  pass_count: number;
  missed_count: number;
  unreported_count: number;
  planned_up_bytes: number;
  planned_down_bytes: number;
  uploaded_bytes: number;
  downloaded_bytes: number;
}

/** By path below `/v1`. */
export interface Responses {
  status: Status;
  fleet: { nodes: FleetNode[] };
  areas: { features: Area[] };
  schedule: Schedule;
  coverage: Coverage;
  [path: `coverage/areas?offset=${number}`]: AreaCoveragePage;
  [path: `entries?limit=${number}`]: EntryList;
  passes: { robots: RobotPasses[] };
  intents: { intents: { name: string; expected_at: string }[] };
}
