//! The header that defines an observation, and its id. docs/formats.md gives the layout.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use bytes::{Buf, BufMut, TryGetError};

use crate::Timestamp;
use crate::footprint::{Footprint, Outline};
use crate::grid::{CoordinateError, Position, Resolution, get_max_radius_m};

pub const MAX_SOURCE_BYTES: usize = 128;
pub const MAX_KIND_BYTES: usize = 64;
pub const MAX_MEDIA_TYPE_BYTES: usize = 128;
pub const MAX_PROPERTIES_BYTES: usize = 1024;
pub const MAX_SUPERSEDED_COUNT: usize = 16;
/// The limit of the format. A node's configured limit for puts is usually lower.
pub const MAX_PAYLOAD_BYTES: u32 = 1 << 30;
/// For every format, so that an outline and `supersedes` change no bound of frames, records or quotas.
pub const MAX_HEADER_BYTES: usize =
    FIXED_HEADER_BYTES + MAX_SOURCE_BYTES + MAX_KIND_BYTES + MAX_MEDIA_TYPE_BYTES + MAX_PROPERTIES_BYTES;
/// Encoded as the empty string.
pub const DEFAULT_MEDIA_TYPE: &str = "application/octet-stream";

/// The format of a header with a disc and without `supersedes`.
pub const BASIC_HEADER_FORMAT: u8 = 1;
/// The format of every other header: the basic fields, then the outline and `supersedes`.
pub const EXTENDED_HEADER_FORMAT: u8 = 2;
const FIXED_HEADER_BYTES: usize = 66;
const IMPORTANCE_SCALE: f64 = 1e9;
/// The years 1 to 9998, which RFC 3339 can express in every time zone.
pub const CAPTURE_TIMES: RangeInclusive<Timestamp> = -62_135_596_800_000..=253_370_764_799_999;

/// A field of a header, envelope or frame that is outside its limits.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{field} {value} {reason}")]
pub struct FieldError {
    pub field: &'static str,
    pub value: String,
    pub reason: String,
}

impl FieldError {
    pub fn new(field: &'static str, value: impl fmt::Display, reason: impl Into<String>) -> Self {
        Self { field, value: value.to_string(), reason: reason.into() }
    }

    /// Quotes and escapes `text`, and truncates it to 80 characters.
    fn for_text(field: &'static str, text: &str, reason: impl Into<String>) -> Self {
        let excerpt: String = text.chars().take(80).collect();
        Self::new(field, format_args!("{excerpt:?}{}", if excerpt.len() < text.len() { "..." } else { "" }), reason)
    }
}

impl From<CoordinateError> for FieldError {
    fn from(CoordinateError { field, value, limit }: CoordinateError) -> Self {
        Self::new(field, value, format!("is not a finite number from -{limit} to {limit}"))
    }
}

impl From<TryGetError> for FieldError {
    fn from(error: TryGetError) -> Self {
        Self::new("remaining_bytes", error.available, format!("is below the next field's {}", error.requested))
    }
}

pub(crate) fn check_format(field: &'static str, format: u8, supported: u8) -> Result<(), FieldError> {
    if format != supported {
        return Err(FieldError::new(field, format, format!("is not the supported {supported}")));
    }
    Ok(())
}

/// The BLAKE3 hash of an encoded [`Header`]. Its text form is 64 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ObservationId(pub [u8; 32]);

impl ObservationId {
    /// Returns the value of [`crate::item::Item::id_prefix`].
    pub fn to_prefix(self) -> u64 {
        self.0.as_slice().get_u64()
    }
}

impl fmt::Display for ObservationId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&blake3::Hash::from(self.0).to_hex())
    }
}

impl fmt::Debug for ObservationId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for ObservationId {
    type Err = FieldError;

    fn from_str(text: &str) -> Result<Self, FieldError> {
        let hash = blake3::Hash::from_hex(text);
        hash.map(|hash| Self(hash.into())).map_err(|_| FieldError::for_text("id", text, "is not 64 hexadecimal digits"))
    }
}

/// The fields of a header that are known before its payload is.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Metadata {
    /// The name of the origin.
    pub source: String,
    pub captured_at: Timestamp,
    pub kind: String,
    pub position: Position,
    /// See [`convert_radius`]. With an `outline`, it is the radius of a disc around `position` that contains it.
    pub radius_mm: u32,
    /// See [`convert_importance`].
    pub importance_e9: u32,
    pub media_type: String,
    /// The text of a JSON object, or empty.
    pub properties: String,
    /// `None` if the footprint is the disc of `radius_mm`.
    pub outline: Option<Outline>,
    /// The observations that this one corrects, in ascending order without repeats.
    pub supersedes: Vec<ObservationId>,
}

/// Validates `radius_m` and returns [`Metadata::radius_mm`].
pub fn convert_radius(radius_m: f64, resolution: Resolution) -> Result<u32, FieldError> {
    let limit = get_max_radius_m(resolution).min(f64::from(u32::MAX / 1000));
    if !(0.0..=limit).contains(&radius_m) {
        return Err(FieldError::new("radius_m", radius_m, format!("is not a number from 0 to {limit}")));
    }
    Ok((radius_m * 1000.0).round() as u32)
}

/// Validates `importance` and returns [`Metadata::importance_e9`].
pub fn convert_importance(importance: f64) -> Result<u32, FieldError> {
    if !(importance > 0.0 && importance <= 1.0) {
        return Err(FieldError::new("importance", importance, "is not a number above 0 and at most 1"));
    }
    Ok(((importance * IMPORTANCE_SCALE).round() as u32).max(1))
}

/// Checks a payload's length against the limits of the format.
pub fn validate_size(size_bytes: u32) -> Result<(), FieldError> {
    if !(1..=MAX_PAYLOAD_BYTES).contains(&size_bytes) {
        return Err(FieldError::new("size_bytes", size_bytes, format!("is not from 1 to {MAX_PAYLOAD_BYTES}")));
    }
    Ok(())
}

pub fn validate_name(field: &'static str, text: &str, max_bytes: usize) -> Result<(), FieldError> {
    if !(1..=max_bytes).contains(&text.len()) || text.contains(char::is_control) {
        let reason = format!("is not 1 to {max_bytes} bytes without control characters");
        return Err(FieldError::for_text(field, text, reason));
    }
    Ok(())
}

fn validate_properties(text: &str) -> Result<(), FieldError> {
    let refuse = |reason| Err(FieldError::for_text("properties", text, reason));
    match text.len() {
        0 => Ok(()),
        1..=MAX_PROPERTIES_BYTES => serde_json::from_str::<serde_json::Map<_, _>>(text)
            .map_or_else(|error| refuse(format!("is not a JSON object: {error}")), |_| Ok(())),
        length => refuse(format!("has {length} bytes, above the limit of {MAX_PROPERTIES_BYTES}")),
    }
}

impl Metadata {
    pub fn radius_m(&self) -> f64 {
        f64::from(self.radius_mm) / 1000.0
    }

    pub fn importance(&self) -> f64 {
        f64::from(self.importance_e9) / IMPORTANCE_SCALE
    }

    pub fn get_footprint(&self) -> Footprint<'_> {
        Footprint { position: self.position, radius_m: self.radius_m(), outline: self.outline.as_ref() }
    }

    /// Returns the one format that encodes these fields.
    pub fn get_header_format(&self) -> u8 {
        if self.outline.is_none() && self.supersedes.is_empty() { BASIC_HEADER_FORMAT } else { EXTENDED_HEADER_FORMAT }
    }

    /// Checks every field, for a fleet whose cells have `resolution`.
    pub fn validate(&self, resolution: Resolution) -> Result<(), FieldError> {
        convert_radius(self.radius_m(), resolution)?;
        self.validate_format()
    }

    fn validate_format(&self) -> Result<(), FieldError> {
        validate_name("source", &self.source, MAX_SOURCE_BYTES)?;
        validate_name("kind", &self.kind, MAX_KIND_BYTES)?;
        validate_name("media_type", &self.media_type, MAX_MEDIA_TYPE_BYTES)?;
        if !self.media_type.is_ascii() {
            return Err(FieldError::for_text("media_type", &self.media_type, "is not ASCII"));
        }
        if !CAPTURE_TIMES.contains(&self.captured_at) {
            return Err(FieldError::new("captured_at", self.captured_at, "ms is outside the years 1 to 9998"));
        }
        Position::from_degrees(self.position.lat(), self.position.lon())?;
        convert_importance(self.importance())?;
        validate_properties(&self.properties)?;
        self.validate_extension()
    }

    fn validate_extension(&self) -> Result<(), FieldError> {
        self.get_footprint().validate_outline()?;
        let id_count = self.supersedes.len();
        let refuse_ids = |reason| Err(FieldError::new("supersedes", format_args!("of {id_count} ids"), reason));
        if id_count > MAX_SUPERSEDED_COUNT {
            return refuse_ids(format!("exceeds the limit of {MAX_SUPERSEDED_COUNT}"));
        }
        if !self.supersedes.is_sorted_by(|left, right| left < right) {
            return refuse_ids("is not in ascending order without repeats".into());
        }
        let header_bytes = self.get_header_bytes();
        if header_bytes > MAX_HEADER_BYTES {
            let field = if self.outline.is_some() { "footprint" } else { "supersedes" };
            let reason = format!(
                "above the limit of {MAX_HEADER_BYTES}; shorten properties, the footprint (8 bytes per vertex) or \
                 supersedes (32 per id)"
            );
            return Err(FieldError::new(field, format_args!("makes a header of {header_bytes} bytes,"), reason));
        }
        Ok(())
    }

    /// Returns what follows the basic fields, which is empty in [`BASIC_HEADER_FORMAT`].
    fn encode_extension(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        if self.get_header_format() == EXTENDED_HEADER_FORMAT {
            Outline::encode(self.outline.as_ref(), &mut bytes);
            bytes.put_u8(self.supersedes.len() as u8);
            bytes.extend(self.supersedes.iter().flat_map(|id| id.0));
        }
        bytes
    }

    pub fn get_header_bytes(&self) -> usize {
        get_header_bytes(&self.source, &self.kind, &self.media_type, &self.properties) + self.encode_extension().len()
    }
}

/// Returns the encoded length of a header of [`BASIC_HEADER_FORMAT`] with these fields.
pub fn get_header_bytes(source: &str, kind: &str, media_type: &str, properties: &str) -> usize {
    FIXED_HEADER_BYTES + source.len() + kind.len() + encode_media_type(media_type).len() + properties.len()
}

fn encode_media_type(media_type: &str) -> &str {
    if media_type == DEFAULT_MEDIA_TYPE { "" } else { media_type }
}

fn decode_media_type(encoded: &[u8]) -> Result<&[u8], FieldError> {
    if encoded == DEFAULT_MEDIA_TYPE.as_bytes() {
        return Err(FieldError::for_text("media_type", DEFAULT_MEDIA_TYPE, "is not encoded as the empty string"));
    }
    Ok(if encoded.is_empty() { DEFAULT_MEDIA_TYPE.as_bytes() } else { encoded })
}

/// Everything that an id covers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Header {
    pub metadata: Metadata,
    pub size_bytes: u32,
    /// The BLAKE3 hash of the payload.
    pub payload_hash: [u8; 32],
}

impl Header {
    pub fn for_payload(metadata: Metadata, payload: &[u8]) -> Self {
        let size_bytes = u32::try_from(payload.len()).unwrap_or(u32::MAX);
        Self { metadata, size_bytes, payload_hash: blake3::hash(payload).into() }
    }

    pub fn compute_id(&self) -> Result<ObservationId, FieldError> {
        Ok(ObservationId(blake3::hash(&self.encode()?).into()))
    }

    fn validate_format(&self) -> Result<(), FieldError> {
        self.metadata.validate_format()?;
        validate_size(self.size_bytes)
    }

    pub fn encode(&self) -> Result<Vec<u8>, FieldError> {
        self.validate_format()?;
        let metadata = &self.metadata;
        let mut bytes = Vec::with_capacity(metadata.get_header_bytes());
        bytes.put_u8(metadata.get_header_format());
        bytes.put_i64(metadata.captured_at);
        bytes.put_i32(metadata.position.lat_e7);
        bytes.put_i32(metadata.position.lon_e7);
        bytes.put_u32(metadata.radius_mm);
        bytes.put_u32(metadata.importance_e9);
        bytes.put_u32(self.size_bytes);
        bytes.put_slice(&self.payload_hash);
        for name in [&metadata.source, &metadata.kind, encode_media_type(&metadata.media_type)] {
            bytes.put_u8(name.len() as u8);
            bytes.put_slice(name.as_bytes());
        }
        bytes.put_u16(metadata.properties.len() as u16);
        bytes.put_slice(metadata.properties.as_bytes());
        bytes.extend(metadata.encode_extension());
        Ok(bytes)
    }

    /// Accepts exactly the results of [`Self::encode`], so that one header has one id.
    pub fn decode(bytes: &[u8]) -> Result<Self, FieldError> {
        let fields = HeaderFields::parse(bytes)?;
        let metadata = Metadata {
            source: decode_text("source", fields.source)?,
            captured_at: fields.captured_at,
            kind: decode_text("kind", fields.kind)?,
            position: fields.position,
            radius_mm: fields.radius_mm,
            importance_e9: fields.importance_e9,
            media_type: decode_text("media_type", fields.media_type)?,
            properties: decode_text("properties", fields.properties)?,
            outline: fields.outline,
            supersedes: fields.supersedes,
        };
        let header = Self { metadata, size_bytes: fields.size_bytes, payload_hash: fields.payload_hash };
        header.validate_format()?;
        Ok(header)
    }
}

/// The fields of an encoded [`Header`], with its text borrowed. Neither limits nor UTF-8 are checked.
pub struct HeaderFields<'a> {
    pub captured_at: Timestamp,
    pub position: Position,
    pub radius_mm: u32,
    pub importance_e9: u32,
    pub size_bytes: u32,
    pub payload_hash: [u8; 32],
    pub source: &'a [u8],
    pub kind: &'a [u8],
    pub media_type: &'a [u8],
    pub properties: &'a [u8],
    pub outline: Option<Outline>,
    pub supersedes: Vec<ObservationId>,
}

impl<'a> HeaderFields<'a> {
    pub fn parse(mut bytes: &'a [u8]) -> Result<Self, FieldError> {
        let format = bytes.try_get_u8()?;
        if !(BASIC_HEADER_FORMAT..=EXTENDED_HEADER_FORMAT).contains(&format) {
            return Err(FieldError::new("header_format", format, "is not the supported 1 or 2"));
        }
        let mut fields = Self {
            captured_at: bytes.try_get_i64()?,
            position: Position { lat_e7: bytes.try_get_i32()?, lon_e7: bytes.try_get_i32()? },
            radius_mm: bytes.try_get_u32()?,
            importance_e9: bytes.try_get_u32()?,
            size_bytes: bytes.try_get_u32()?,
            payload_hash: split_bytes(32, &mut bytes)?.try_into().expect("the length is 32"),
            source: split_text(1, &mut bytes)?,
            kind: split_text(1, &mut bytes)?,
            media_type: decode_media_type(split_text(1, &mut bytes)?)?,
            properties: split_text(2, &mut bytes)?,
            outline: None,
            supersedes: Vec::new(),
        };
        if format == EXTENDED_HEADER_FORMAT {
            fields.outline = Outline::decode(&mut bytes)?;
            let id_bytes = split_bytes(usize::from(bytes.try_get_u8()?) * size_of::<ObservationId>(), &mut bytes)?;
            fields.supersedes = id_bytes.as_chunks().0.iter().copied().map(ObservationId).collect();
            if fields.outline.is_none() && fields.supersedes.is_empty() {
                return Err(FieldError::new("header_format", format, "is used for fields that format 1 encodes"));
            }
        }
        if !bytes.is_empty() {
            return Err(FieldError::new("remaining_bytes", bytes.len(), "is not 0 at the end of the header"));
        }
        Ok(fields)
    }
}

fn split_bytes<'a>(requested: usize, bytes: &mut &'a [u8]) -> Result<&'a [u8], TryGetError> {
    bytes.split_off(..requested).ok_or(TryGetError { requested, available: bytes.len() })
}

fn split_text<'a>(length_bytes: usize, bytes: &mut &'a [u8]) -> Result<&'a [u8], TryGetError> {
    split_bytes(bytes.try_get_uint(length_bytes)? as usize, bytes)
}

fn decode_text(field: &'static str, text: &[u8]) -> Result<String, FieldError> {
    str::from_utf8(text).map(String::from).map_err(|_| FieldError::new(field, text.escape_ascii(), "is not UTF-8"))
}
