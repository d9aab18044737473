//! Selects the smallest of many scores with vector instructions.

use crate::item::Item;
use crate::simd::Kernels;

/// Returns the `count` smallest of `values` that are below infinity and perhaps more, each with its index,
/// in order of index. The length of `values` must be a multiple of the lane count.
pub fn list_smallest_items(values: &mut [f32], count: usize) -> impl Iterator<Item = Item> + use<> {
    let kernels = Kernels::detect();
    // Fewer than `count` values are below `low`.
    let (mut low, mut high) = (kernels.find_minimum(values).1, f32::INFINITY);
    loop {
        let middle = Item::find_middle_priority(low, high);
        if middle.total_cmp(&low).is_le() {
            break;
        }
        match kernels.count_values_below(values, middle) {
            below_count if below_count < count => low = middle,
            below_count => {
                high = middle;
                if below_count <= count + count / 4 {
                    break;
                }
            }
        }
    }
    let mut taken = Vec::with_capacity(count + count / 4);
    kernels.take_values_below(values, high, &mut taken);
    for &(index, value) in &taken {
        values[index as usize] = value;
    }
    taken
        .into_iter()
        .map(|(index, value)| Item::new(value, index))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn result_has_the_smallest_finite_values() {
        let distinct = (0..160).map(|index| ((index * 37) % 160) as f32 - 50.0);
        let special = [
            0.0,
            -0.0,
            f32::MAX,
            f32::MIN,
            f32::INFINITY,
            f32::NEG_INFINITY,
            1e-40,
            0.0,
        ];
        for mut values in [
            distinct.collect(),
            special.repeat(4),
            vec![1.0; 32],
            vec![f32::INFINITY; 16],
        ] {
            let original = values.clone();
            let mut expected =
                Vec::from_iter(values.iter().copied().filter(|&it| it < f32::INFINITY));
            expected.sort_by(f32::total_cmp);
            for count in 1..=values.len() {
                let mut items = Vec::from_iter(list_smallest_items(&mut values, count));
                assert!(items.len() >= count.min(expected.len()));
                assert!(
                    items
                        .iter()
                        .all(|it| it.priority() == original[it.id() as usize])
                );
                items.sort_unstable();
                assert_eq!(
                    Vec::from_iter(items.iter().map(|it| it.priority())),
                    expected[..items.len()]
                );
                assert_eq!(values, original);
            }
        }
    }
}
