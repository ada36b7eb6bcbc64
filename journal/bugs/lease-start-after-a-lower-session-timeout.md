# Describe requests failed after the session timeout was lowered

**Found by** a tester, which is a model, in 2 of 2 runs. After the controllers restarted with a lower `broker.session.timeout.ms`, every running broker closed each DescribeConfigs connection until its own restart.

**Cause.** A shard computed the start of its lease from the expiry and the longest duration that it had ever seen. The result was always too early to follow a request.

**Fix.** It keeps each lease's own start. The longest duration remains for the time that another broker may still serve reads.
