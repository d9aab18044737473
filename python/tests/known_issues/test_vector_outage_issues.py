"""Open bugs in the subject of `query_tier/test_vector_outage.py`."""

from query_tier import test_vector_outage

from . import mark_known_issue


@mark_known_issue("H31: only the index fits the cache")
def test_indexed_copies_are_found_during_a_store_outage(testbed):
    test_vector_outage.test_indexed_copies_are_found_during_a_store_outage(testbed, 20_000, "24MiB")


@mark_known_issue("H46: only the index fits the cache")
def test_filtered_dot_query_is_answered_from_a_small_cache_during_a_store_outage(testbed):
    test_vector_outage.test_filtered_dot_query_is_answered_from_a_small_cache_during_a_store_outage(
        testbed, 20
    )
