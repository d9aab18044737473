# M104: the store's session token reached logs and read-only clients

Found by an independent test by a model.

**Symptom.** After a token expired, a query's 503 and 15 log lines had the store's whole response, in which S3 repeats the token.

**Cause.** `object_store` puts a response's body into its error, and each `Failure` kept that text. So did the warning of a failed refresh.

**Fix.** `describe_error` is the only way from such an error to text. It keeps the status and the error code, if that looks like one. It keeps the message only of a 5xx, which describes the store ("the disk is full"); that of a 4xx may describe the request. Replacing the known credentials in the body was rejected: a proxy may encode them, and a refresh sends ones that the node never sees.

**Tests.** storage: `error_has_the_code_of_a_refusal_without_the_request_that_it_repeats`.

**Cost.** A refusal no longer has the provider's explanation, such as the denied action.
