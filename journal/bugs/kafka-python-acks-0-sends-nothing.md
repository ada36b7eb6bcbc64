# kafka-python with acks=0 stored nothing

A tester (a model) saw 0 of 34,800 records stored, once and with no fault. It repeated in 8 of 8 runs with kafka-python 2.3.0, and Apache Kafka 4.4.0 also stored 0 of 34,800.

**Cause.** A defect of the client, in the source of 2.0.4 to 2.3.3. `KafkaClient.send` registers a connection for writing only if the request's future is not done, and
with `acks=0` it is done at once. The bytes stay in the client until a later request on that connection expects a response.

**Fix.** None is possible on a broker, which receives no byte of these requests. The client's commit e21986f9 corrects the condition. With the same correction,
Runflat stored all records in 27 of 27 runs: new and old topics, 1 and 12 partitions, with and without a quota, and a close directly after the last send.
