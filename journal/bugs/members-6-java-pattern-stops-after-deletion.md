# A Java 4.4 pattern member stops refreshing its metadata after a topic's deletion

**Open.** A tester (a model) found it, and it shows on Kafka too. It is listed among the defects inside clients. No response that avoids it has been tried yet, and it has no test.
