//! Durable payloads and index of a Cairn node.
