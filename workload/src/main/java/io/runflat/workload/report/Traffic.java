package io.runflat.workload.report;

import java.util.Map;
import java.util.TreeMap;

/**
 * Message counts of a whole run, backlog and warm-up included.
 *
 * @param unsentCount scheduled messages that the producers had not reached when the run ended
 * @param retryCount record sends that the client repeated by itself
 * @param recreationCount churn topics that were checked after a topic of the same name had been deleted
 * @param clientErrors errors that reached the application, by operation and exception class
 */
public record Traffic(
        long acknowledgedCount,
        long failedCount,
        long unsentCount,
        long retryCount,
        long recreationCount,
        Map<String, ClientError> clientErrors) {
    public record ClientError(long count, String firstMessage) {
        public ClientError mergeWith(ClientError other) {
            return new ClientError(count + other.count, firstMessage);
        }
    }

    public long countClientErrors() {
        return clientErrors.values().stream().mapToLong(ClientError::count).sum();
    }

    public Traffic withRecreationCount(long count) {
        return new Traffic(acknowledgedCount, failedCount, unsentCount, retryCount, count, clientErrors);
    }

    Traffic mergeWith(Traffic other) {
        Map<String, ClientError> errors = new TreeMap<>(clientErrors);
        other.clientErrors.forEach((name, error) -> errors.merge(name, error, ClientError::mergeWith));
        return new Traffic(
                acknowledgedCount + other.acknowledgedCount,
                failedCount + other.failedCount,
                unsentCount + other.unsentCount,
                retryCount + other.retryCount,
                recreationCount + other.recreationCount,
                errors);
    }
}
