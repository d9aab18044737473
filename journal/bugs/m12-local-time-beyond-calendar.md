# M12: A zoned timestamp panicked JSON output

Found by an independent test by a model.

**Symptom.** Every JSON response with the last second of the calendar in the zone `+01:00` failed with 503.

**Cause.** chrono panics if only the local time is out of range.

**Fix.** A zoned timestamp within a day of the calendar's ends is written as the number of its units, like one
beyond them. Input errors now format times in the same way.

**Test.** `a_local_time_beyond_the_calendar_is_the_number_of_its_units`.

**Cost.** Two range checks for each zoned timestamp; not measured.
