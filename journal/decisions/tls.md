# TLS: provider, handshakes and node identity

## Provider

Every record crosses TLS several times on shard loops: produce, two replicas, fetch. `TlsBenchmark` (transport tests)
measures one thread's CPU time for both ends together, without sockets: TLS 1.3, AES-128-GCM, an RSA 2048 certificate,
JDK 25, netty-tcnative 2.0.85. Two processes alternated the providers for four rounds of 1.5 s per figure, on a shared AMD
EPYC machine with a load average near 20 on 32 cores, so the figures are noisy.

| Provider | Rounds | 256 KiB message | 300 B message | Handshake |
|---|---|---|---|---|
| JDK | first of each process | 399, 528 µs | 4.4, 4.5 µs | 8.7, 9.0 ms |
| JDK | the other six | 108–180 µs | 2.2–3.8 µs | 2.2–4.7 ms |
| BoringSSL | first of each process | 82, 121 µs | 2.0, 2.2 µs | 2.0, 2.4 ms |
| BoringSSL | the other six | 61–119 µs | 1.9–2.7 µs | 1.1–2.1 ms |

BoringSSL won seven of the eight pairs for large messages and all of them for handshakes, and it needs no warm-up, which
matters for a broker that takes leaderships seconds after its start. It is used where its library loads, and the JDK
elsewhere. The cost is 6 MB of jars. The effect of TLS on a cluster's tail latency has not been measured.

## Where handshakes run

A handshake costs as much CPU as hundreds of small messages, and clients reconnect together after a failover.

| Option | Result |
|---|---|
| On the shard loops | A thousand reconnects occupy them for about a second in total, by the figures above |
| Netty's delegated task executor | Not tried. With BoringSSL it moves the signature only if the key is wrapped in a custom private key method |
| A loop of its own, then move the channel | Chosen. It is the same for both providers, and internal connections already move between loops |

Data can arrive in the same read as the last handshake message, so `TlsAcceptor` holds it during the move. A node's
outbound handshakes stay on the connection's loop: there are a few per peer. `FrameDecoder` normally lets the socket
read into an incomplete frame, which would put ciphertext there, so it does not do that behind TLS.

## Node identity

Internal RPC can overwrite records and metadata, so a certificate from the cluster's authority must not suffice: clients
have those too. Kafka clusters already list their nodes in `super.users`, and a super user can do equal damage through the
Kafka APIs, so that list decides instead of a new setting. SASL between nodes was left out: controllers would need
credentials before the metadata that stores them is available.

A controller probes a broker's inter-broker port and takes a reset as evidence of a crash. It does not know that
listener's protocol, and a plaintext probe of a TLS port would be reset. Hence both internal listeners use TLS or neither
does, and a failed handshake counts as `FAILED`, which is no evidence. With three controllers and three brokers on TLS,
killing the active controller and a broker together fenced the broker by probe 0.5 s after the election (one run).

## Reload

A thread that may block rereads the files and compares their bytes. Modification times and watch services miss the
symbolic link swaps with which Kubernetes updates secrets. A new key must sign for its certificate before it is used, so a
half-written or mismatched file changes nothing.
