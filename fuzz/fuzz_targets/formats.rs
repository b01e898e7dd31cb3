//! Decodes arbitrary bytes, and valid encodings with bytes replaced, as frames, envelopes and records.
#![no_main]

#[path = "../../crates/cairn-core/tests/formats/fixtures.rs"]
mod fixtures;

use std::sync::LazyLock;

use cairn_model::envelope::Envelope;
use cairn_model::frame::{FRAME_PREFIX_BYTES, Frame};
use cairn_model::record::Record;
use cairn_model::transfer::TransferClass;
use fixtures::*;

static VALID_FRAME: LazyLock<Frame> = LazyLock::new(|| {
    let sample = Sample::new(1, 140_000);
    sample.to_frame(sample.get_range(), TransferClass::Archive)
});

/// Any fleet member can sign any header, so the fuzzer's header is signed again before it is used.
fn check_envelope(envelope: &Envelope) {
    let (fleet, signer) = (create_fleet(), HashSigner(ROBOT));
    let is_original = (envelope.id(), envelope.alias()) == (VALID_FRAME.envelope.id(), VALID_FRAME.envelope.alias());
    assert!(is_original || envelope.verify(&fleet, &signer).is_err());
    let signed = Envelope::sign(envelope.header(), envelope.alias(), &signer).unwrap();
    assert_eq!(signed.id(), envelope.id(), "the header's encoding is not canonical");
    if signed.verify(&fleet, &signer).is_ok() {
        add_stamp(&signed, START).to_item(&fleet);
    }
}

fn decode_bytes(bytes: &[u8]) {
    if let Some((prefix, body)) = bytes.split_first_chunk()
        && Frame::get_body_bytes(*prefix).is_ok()
        && let Ok(frame) = Frame::decode(body)
    {
        assert_eq!(Frame::decode(&frame.encode()[FRAME_PREFIX_BYTES..]).unwrap(), frame);
        check_envelope(&frame.envelope);
    }
    if let Ok(envelope) = Envelope::parse(bytes.to_vec().into()) {
        check_envelope(&envelope);
    }
    if let Ok(record) = Record::parse(bytes.to_vec().into()) {
        record.verify(&HashSigner(ROBOT));
        record.decode_receipted_aliases();
    }
}

libfuzzer_sys::fuzz_target!(|input: (Vec<(u16, u8)>, &[u8])| {
    let ((replacements, raw_bytes), mut bytes) = (input, VALID_FRAME.encode().to_vec());
    for (offset, byte) in replacements {
        let index = usize::from(offset) % bytes.len();
        bytes[index] = byte;
    }
    decode_bytes(&bytes);
    decode_bytes(raw_bytes);
});
