"""The benchmarks, and the harness of the tests."""
