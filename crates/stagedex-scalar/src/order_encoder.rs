//! Maps values to 64-bit codes that never decrease with them.

use crate::value::Value;

/// A code is the distance from the least value: that of a number, or of the 8 bytes after `prefix`.
#[derive(Default)]
pub(crate) struct OrderEncoder {
    min: i128,
    prefix: Box<[u8]>,
}

impl OrderEncoder {
    /// Returns an encoder that tells apart most values from `min` to `max`.
    pub fn new(min: &Value<'_>, max: &Value<'_>) -> Self {
        let mut encoder = Self::default();
        match (min, max) {
            (&Value::Number(min), _) => encoder.min = min,
            (Value::Text(first), Value::Text(last)) => {
                let pairs = first.iter().zip(last.iter());
                encoder.prefix = pairs.map_while(|(a, b)| (a == b).then_some(*a)).collect();
                encoder.min = encoder.encode_value(min).into();
            }
            _ => {}
        }
        encoder
    }

    pub fn get_prefix_length(&self) -> usize {
        self.prefix.len()
    }

    #[inline]
    pub fn encode_value(&self, value: &Value<'_>) -> u64 {
        let number = match value {
            &Value::Number(number) => number,
            Value::Text(_) if *value == Value::MAX => i128::MAX,
            Value::Text(text) => match text.strip_prefix(&self.prefix[..]) {
                Some(rest) => {
                    let bytes = std::array::from_fn(|index| rest.get(index).copied().unwrap_or(0));
                    u64::from_be_bytes(bytes).into()
                }
                None if **text < *self.prefix => i128::MIN,
                None => i128::MAX,
            },
        };
        self.encode_number(number)
    }

    #[inline(always)]
    pub fn encode_number(&self, number: i128) -> u64 {
        number.saturating_sub(self.min).clamp(0, u64::MAX.into()) as u64
    }
}
