//! Hints to the processor's cache.

/// Starts to load the cache line that holds the start of `value`.
#[inline(always)]
pub fn prefetch_value<T>(value: &T) {
    prefetch_offset(std::slice::from_ref(value), 0);
}

/// Starts to load the first cache line of each of `ranges`, and so to translate its address. On a virtual
/// machine that takes longer than the load, and translations overlap only if their instructions are adjacent.
#[inline(always)]
pub fn prefetch_pages<'a, T: 'a>(ranges: impl IntoIterator<Item = &'a [T]>) {
    ranges
        .into_iter()
        .for_each(|values| prefetch_offset(values, 0));
}

/// Starts to load the value at `offset` of `values`. `offset` may be out of bounds.
#[inline(always)]
pub fn prefetch_offset<T>(values: &[T], offset: usize) {
    let pointer = values.as_ptr().wrapping_add(offset).cast::<i8>();
    #[cfg(target_arch = "x86_64")]
    // SAFETY: Every x86-64 processor has SSE, and a prefetch has no effect on the program.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(pointer);
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: A prefetch has no effect on the program.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) pointer, options(nostack, readonly));
    }
    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    let _ = pointer;
}
