package io.runflat.kafka.admin;

import io.runflat.control.protocol.Outcome;
import io.runflat.kafka.protocol.ControllerErrors;
import io.runflat.metadata.ClusterImage;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The error fields of one element of an admin response. */
@FunctionalInterface
interface ErrorSink {
    /** Messages quote the client's input, and the protocol limits a string to 32,767 bytes. */
    int MAX_MESSAGE_LENGTH = 2000;

    void setFields(short errorCode, @Nullable String message);

    default void setError(Errors error, @Nullable String message) {
        setFields(
                error.code(),
                message == null || message.length() <= MAX_MESSAGE_LENGTH
                        ? message
                        : message.substring(0, MAX_MESSAGE_LENGTH));
    }

    default void setOutcome(Outcome outcome) {
        setError(ControllerErrors.convertError(outcome.error()), outcome.message());
    }

    /** Runs {@code validation}, and reports the exception with which it rejects the element. */
    default void reportExceptions(Runnable validation) {
        try {
            validation.run();
        } catch (ApiException e) {
            setError(Errors.forException(e), e.getMessage());
        }
    }

    default void setHeapExhausted() {
        setError(
                Errors.THROTTLING_QUOTA_EXCEEDED,
                "The broker's heap for requests is exhausted; retry, or ask for less at once");
    }

    default void setTopicRejection() {
        setError(Errors.TOPIC_AUTHORIZATION_FAILED, null);
    }

    /** A topic is unknown only once no broker can serve it. */
    default void setUnknownTopic(String topicName, ClusterImage image) {
        if (image.tombstones().containsKey(topicName)) {
            setError(Errors.LEADER_NOT_AVAILABLE, "Topic " + topicName + " is being deleted");
        } else {
            setError(Errors.UNKNOWN_TOPIC_OR_PARTITION, "Topic " + topicName + " does not exist");
        }
    }

    default void setInternalTopic() {
        setError(
                Errors.INVALID_REQUEST,
                "The broker manages the offsets topic; clients cannot create, change or delete it");
    }
}
