# KafkaJS reuses a stored sequence

A proxy dropped the responses to one `send` of an idempotent KafkaJS 2.2.4 producer until its five retries had failed. The batch was stored.
The producer then sent ten new records on a healthy network.

| Broker | Runs | Result |
|---|---|---|
| 0.4.0 | 2 | All ten get `OUT_OF_ORDER_SEQUENCE_NUMBER` |
| 0.3.0 | 1 | The same |
| Kafka 4.4 | 1 | All ten succeed, and the first is not stored |
| 0.4.0, without dropped responses | 1 | All ten are stored |

After any error, `sendMessages.js` subtracts the batch's record count from the sequence. It does not raise the epoch after a sequence error.
So each later batch has the stored batch's sequence and other content, which `RetryRules` rejects.

The behavior is unchanged, and listed in the README. A success without an append loses a record. An append under the used sequence might
let this client continue, but stores records twice for a client that regroups its retries. It was not tried.
