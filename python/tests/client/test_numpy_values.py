"""numpy arrays as the values of dicts."""

import numpy as np
import pytest
import stagedex


@pytest.mark.parametrize("value", ["abc", b"abc", {"price": 5}])
def test_zero_dimensional_array_is_refused(table, value):
    with pytest.raises(stagedex.InvalidInputError, match=r"item\(\)"):
        table.add([{"id": 1, "value": np.array(value)}])
