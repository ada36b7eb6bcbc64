# The documented `add-controller` command could not work with TLS

A tester (a model) followed the manual with the files of `deploy`. Kafka's tool used plaintext and timed out.

**Cause.** It reads one file as both the controller's and its own client settings, and a controller rejects `security.protocol`.

**Fix.** The manual joins the two files, and names the listener that takes a certificate. The tester's control, which does that, passes. No test in the project runs it.
