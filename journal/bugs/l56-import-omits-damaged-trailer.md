# L56: an import omitted a source object whose trailer was damaged

Found by an independent test by a model. It was a regression of the [fix of H12](h12-damaged-trailer.md), and in no release.

**Symptom.** After one bit of a trailer in the file store changed, an import of `incoming/tables/orders/files/` committed 20 of 30 rows.

**Cause.** The store skipped such a file if its key looked like that of a table's object, on the assumption that a manifest names it. An import knows its objects only from a listing.

**Fix.** The store skips no file. It tries each single bit of the last 2 KiB, and accepts the correction that the 64-bit hash confirms. With any other damage it refuses to start, as 0.3.0 did. A stricter pattern of keys was rejected, since the data files of another cluster are a legal source. So was listing the object as unreadable, since the damage may be in its key.

**Test.** file_store: `damaged_trailer_never_removes_an_object_from_a_listing`.

**Cost.** More than one flipped bit in the trailer of a data file stops the store again, unless the file has [a second copy](h12-damaged-trailer.md). The correction is not written back, so each start repeats it and its warning.
