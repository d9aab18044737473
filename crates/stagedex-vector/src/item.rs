//! A sort key of a distance and an identifier.

/// An `f32` and an identifier in an integer, which has the order of the `f32` and sorts faster.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Item(u64);

impl Item {
    #[inline]
    pub fn new(priority: f32, id: u32) -> Self {
        let bits = priority.to_bits() as i32;
        Self(((bits ^ (bits >> 31 | i32::MIN)) as u64) << 32 | u64::from(id))
    }

    #[inline]
    pub fn priority(self) -> f32 {
        let bits = (self.0 >> 32) as i32;
        f32::from_bits((bits ^ (!bits >> 31 | i32::MIN)) as u32)
    }

    /// Returns the priority that halves the `f32` values from `low` to `high`, rounded down.
    pub fn find_middle_priority(low: f32, high: f32) -> f32 {
        Self(Self::new(low, 0).0.midpoint(Self::new(high, 0).0)).priority()
    }

    /// Unlike [`Ord::clamp`], this has no branch, and returns `high` if that is below `low`.
    #[inline(always)]
    pub fn clamp_between(self, low: Self, high: Self) -> Self {
        Self(self.0.max(low.0).min(high.0))
    }

    #[inline]
    pub fn id(self) -> u32 {
        self.0 as u32
    }
}
