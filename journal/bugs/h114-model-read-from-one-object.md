# H114: after a cleanup pass, all workers read the model from one object

Found by an independent test by a model. It explains N14, a rebuild that got no lease for 19 s.

**Symptom.** For a large append during a rebuild, one object sent the committed model once for each worker. At full size that is 400 times 201 MB from one endpoint.

**Cause.** No version lists the [stripes](../shared-files.md) of a model, so cleanup deleted them when their build had closed. The tasks of later appends need that model for as long as it is committed.

**Fix.** A stripe's name begins with that of its file, and cleanup retains it exactly as long as that file. Listing the stripes in the segment was rejected: query nodes would load them, and `verify` would report a lost cache as damage.

**Test.** `stripes_are_retained_as_long_as_their_file`.

**Cost.** The store holds each retained model twice. A model whose stripes an earlier release has deleted, or that was copied by its list of files, is read from one object until the next rebuild. Query nodes still read the single object, once each.
