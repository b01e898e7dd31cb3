//! The `properties` of an observation, which keep the text of their put.

use std::fmt;
use std::ops::Deref;
use std::str::FromStr;

use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use crate::Header;

/// A JSON object. It dereferences to its parsed members, in which numbers have at most 64 bits. It is displayed and
/// serialized as its exact text, without whitespace between tokens.
#[derive(Clone, Debug)]
pub struct Properties {
    text: Box<RawValue>,
    members: Map<String, Value>,
}

/// `json` is valid.
fn remove_whitespace(json: &str) -> String {
    let (mut is_in_string, mut is_escaped) = (false, false);
    let is_significant = |character: &char| {
        is_in_string ^= *character == '"' && !is_escaped;
        is_escaped = *character == '\\' && !is_escaped;
        is_in_string || !character.is_ascii_whitespace()
    };
    json.chars().filter(is_significant).collect()
}

/// serde_json refuses an object whose first key is its private one. A put has no such object, unless release 0.3.0 or an
/// earlier one has accepted it. That key then loses its `$`.
fn build_raw_value(json: &str) -> serde_json::Result<Box<RawValue>> {
    RawValue::from_string(json.replace(r#"{"$serde_json::private::RawValue""#, r#"{"serde_json::private::RawValue""#))
}

impl FromStr for Properties {
    type Err = serde_json::Error;

    fn from_str(text: &str) -> serde_json::Result<Self> {
        Ok(Self { members: serde_json::from_str(text)?, text: build_raw_value(&remove_whitespace(text))? })
    }
}

impl From<Map<String, Value>> for Properties {
    fn from(members: Map<String, Value>) -> Self {
        let text = serde_json::to_string(&members).expect("a map is valid JSON");
        Self { text: build_raw_value(&text).expect("a map is valid JSON"), members }
    }
}

impl From<Properties> for Value {
    fn from(properties: Properties) -> Self {
        properties.members.into()
    }
}

impl Default for Properties {
    fn default() -> Self {
        Map::new().into()
    }
}

impl Deref for Properties {
    type Target = Map<String, Value>;

    fn deref(&self) -> &Self::Target {
        &self.members
    }
}

impl PartialEq for Properties {
    fn eq(&self, other: &Self) -> bool {
        self.members == other.members
    }
}

impl fmt::Display for Properties {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.text.fmt(formatter)
    }
}

impl Serialize for Properties {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.text.serialize(serializer)
    }
}

/// The levels of the enclosing response do not count towards the parser's limit on depth.
impl<'de> Deserialize<'de> for Properties {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Box::<RawValue>::deserialize(deserializer)?.get().parse().map_err(D::Error::custom)
    }
}

/// Reads an object that has the members of a header and those of `T`. `#[serde(flatten)]` would parse `properties`.
pub(crate) fn deserialize_with_header<'de, D: Deserializer<'de>, T: DeserializeOwned>(
    deserializer: D,
) -> Result<(Header, T), D::Error> {
    let object = Box::<RawValue>::deserialize(deserializer)?;
    let parse_parts =
        || serde_json::Result::Ok((serde_json::from_str(object.get())?, serde_json::from_str(object.get())?));
    parse_parts().map_err(D::Error::custom)
}
