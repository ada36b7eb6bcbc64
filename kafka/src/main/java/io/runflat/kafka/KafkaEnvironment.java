package io.runflat.kafka;

import io.runflat.common.EventLoop;
import io.runflat.kafka.config.LogLevels;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * What the Kafka front end needs from its process.
 *
 * @param heapBytes the maximum heap, from which the memory pools are sized
 * @param workerLoopFactory creates a loop with the given thread name, for work that is too long for a shard
 * @param nonceRandom the source of SCRAM nonces; it must be thread-safe and, outside of tests, cryptographically strong
 */
public record KafkaEnvironment(
        long heapBytes,
        Function<String, EventLoop> workerLoopFactory,
        RandomGenerator nonceRandom,
        LogLevels logLevels) {}
