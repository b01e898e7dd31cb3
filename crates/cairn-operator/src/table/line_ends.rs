//! Converts the line ends CR and CRLF to LF, by which the readers split blocks and count lines.

use std::io::{self, Read};

pub struct LineEndReader<R> {
    input: R,
    /// The last byte of `input` was a CR.
    is_after_cr: bool,
}

impl<R> LineEndReader<R> {
    pub fn new(input: R) -> Self {
        Self { input, is_after_cr: false }
    }
}

impl<R: Read> Read for LineEndReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let read_count = self.input.read(buffer)?;
            if !self.is_after_cr && memchr::memchr(b'\r', &buffer[..read_count]).is_none() {
                return Ok(read_count);
            }
            let mut kept_count = 0;
            for index in 0..read_count {
                let byte = buffer[index];
                if !(std::mem::replace(&mut self.is_after_cr, byte == b'\r') && byte == b'\n') {
                    buffer[kept_count] = if byte == b'\r' { b'\n' } else { byte };
                    kept_count += 1;
                }
            }
            // A result of 0 would mean the end of the input.
            if kept_count > 0 || read_count == 0 {
                return Ok(kept_count);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn line_ends_are_converted_wherever_a_read_ends() {
        let text = b"a\r\nb\r\rc\n\r\n\nd\r";
        for index in 0..text.len() {
            let reader = LineEndReader::new(text[..index].chain(&text[index..=index]).chain(&text[index + 1..]));
            assert_eq!(io::read_to_string(reader).unwrap(), "a\nb\n\nc\n\n\nd\n", "index {index}");
        }
    }
}
