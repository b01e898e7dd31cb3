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

/// Yields each character of the valid `json`, and whether a string is open after it.
fn scan_characters(json: &str) -> impl Iterator<Item = (char, bool)> {
    let (mut is_in_string, mut is_escaped) = (false, false);
    json.chars().map(move |character| {
        is_in_string ^= character == '"' && !is_escaped;
        is_escaped = character == '\\' && !is_escaped;
        (character, is_in_string)
    })
}

/// `json` is valid.
fn remove_whitespace(json: &str) -> String {
    let significant =
        scan_characters(json).filter(|(character, is_in_string)| *is_in_string || !character.is_ascii_whitespace());
    significant.map(|(character, _)| character).collect()
}

impl Properties {
    /// Serializes the object or, if it is too deep for GDAL, a string with its text. GDAL's parser stops at 32 levels, which
    /// include those of the enclosing document, and then drops the feature or the whole page.
    pub fn serialize_for_gdal<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        const MAX_DEPTH: usize = 24;
        let mut depth = 0;
        let is_too_deep = scan_characters(self.text.get()).any(|scanned| {
            match scanned {
                ('{' | '[', false) => depth += 1,
                ('}' | ']', false) => depth -= 1,
                _ => {}
            }
            depth > MAX_DEPTH
        });
        if is_too_deep { serializer.serialize_str(self.text.get()) } else { self.serialize(serializer) }
    }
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
