package io.runflat.kafka.record;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/**
 * The invalid records of one batch, for the record errors of KIP-467. Clients report every unlisted record as failed
 * because of another one, so a truncated list never marks a valid record as invalid.
 */
public final class InvalidRecords {
    /** librdkafka's default {@code batch.num.messages}. */
    public static final int MAX_LISTED_COUNT = 10_000;

    enum Violation {
        OFFSET_DELTA,
        MISSING_KEY,
        TIMESTAMP
    }

    private final RecordRules rules;

    /** The errors of one violation share their message. */
    private final Map<Violation, String> messages = new EnumMap<>(Violation.class);

    private final List<BatchIndexAndErrorMessage> errors = new ArrayList<>();
    private int invalidCount;

    InvalidRecords(RecordRules rules) {
        this.rules = rules;
    }

    /** librdkafka requires ascending values of {@code recordIndex}. */
    void addRecord(int recordIndex, Violation violation) {
        String message = messages.get(violation);
        if (message == null) {
            message = describeViolation(violation);
            messages.put(violation, message);
        }
        if (invalidCount++ < MAX_LISTED_COUNT) {
            errors.add(
                    new BatchIndexAndErrorMessage().setBatchIndex(recordIndex).setBatchIndexErrorMessage(message));
        }
    }

    /** Returns whether no topic accepts the batch, so that it cannot be the retry of a stored one. */
    public boolean isMalformed() {
        return messages.containsKey(Violation.OFFSET_DELTA);
    }

    /** At most {@link #MAX_LISTED_COUNT}. */
    public int getListedCount() {
        return errors.size();
    }

    /** Returns a copy of the first {@code errorCount} errors. */
    public List<BatchIndexAndErrorMessage> listErrors(int errorCount) {
        return List.copyOf(errors.subList(0, errorCount));
    }

    /** As in Kafka, an invalid timestamp in any record determines the code. */
    public ApiError createBatchError() {
        BatchIndexAndErrorMessage first = errors.getFirst();
        return new ApiError(
                messages.containsKey(Violation.TIMESTAMP) ? Errors.INVALID_TIMESTAMP : Errors.INVALID_RECORD,
                "invalid records in the batch: " + invalidCount + "; the first, at index " + first.batchIndex() + ": "
                        + first.batchIndexErrorMessage());
    }

    private String describeViolation(Violation violation) {
        return switch (violation) {
            case OFFSET_DELTA -> "the record's offset delta differs from its index";
            case MISSING_KEY -> "a topic with cleanup.policy=compact cannot accept a record without a key";
            case TIMESTAMP ->
                "message.timestamp.before.max.ms and message.timestamp.after.max.ms allow only timestamps from "
                        + rules.minTimestampMs() + " to " + rules.maxTimestampMs();
        };
    }
}
