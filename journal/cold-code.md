# Cold code

A cluster's first handover and a restarted broker's first seconds missed the latency limit. Nodes now start from the JVM's
[ahead-of-time cache](../docs/configuration.md#ahead-of-time-cache).
