# The retry of a stored batch failed its validation

A tester (a model) retried a committed batch after its timestamp had become too old, and after `max.message.bytes` was lowered. Both got permanent errors.

**Cause.** The topic's rules were checked before the batch could be recognized as a retry.

**Fix.** For a batch that may be a retry, the leader applies them after it has looked for the original. Such a batch is never forwarded.

**Tests.** `LateRetryTest.storedRetrySucceedsAlthoughTheTopicRulesNowForbidIt`.

**Cost.** An oversized batch gets its checksum verified.
