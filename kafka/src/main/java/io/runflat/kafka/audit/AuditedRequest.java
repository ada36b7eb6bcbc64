package io.runflat.kafka.audit;

import io.runflat.common.audit.AuditEvent;
import io.runflat.common.audit.AuditLog;
import io.runflat.common.audit.Caller;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Records one admin request with its outcome. One of the two {@code record} methods is called, once. */
public final class AuditedRequest {
    /** After these errors, the change may have been applied. */
    private static final Set<Errors> INDEFINITE_ERRORS = EnumSet.of(
            Errors.REQUEST_TIMED_OUT,
            Errors.CONCURRENT_TRANSACTIONS,
            Errors.NOT_COORDINATOR,
            Errors.COORDINATOR_NOT_AVAILABLE,
            Errors.UNKNOWN_SERVER_ERROR);

    /** Further results get further lines, so that a large request cannot hide a change by its truncation. */
    private static final int MAX_RESULTS_LENGTH = 1_000;

    private static final int MAX_LISTED_REJECTION_COUNT = 20;

    private final AuditSelector selector;
    private final Caller caller;
    private final ApiMessage request;
    private final List<Map<String, @Nullable Object>> results = new ArrayList<>();
    private final List<Map<String, @Nullable Object>> rejections = new ArrayList<>();
    private int resultsLength;
    private int successCount;
    private int indefiniteCount;
    private int rejectionCount;

    public AuditedRequest(AuditSelector selector, Caller caller, ApiMessage request) {
        this.selector = selector;
        this.caller = caller;
        this.request = request;
    }

    public void recordResponse(ApiMessage response) {
        boolean isValidation = MessageFields.isValidateOnly(request);
        MessageFields.visitResults(response, Map.of(), result -> addResult(result, isValidation));
        AuditEvent event = createRequestEvent(getOutcome(isValidation));
        if (!results.isEmpty()) {
            event.addField("results", results);
        }
        if (rejectionCount > 0) {
            event.addField("rejectionCount", rejectionCount).addField("rejections", rejections);
        }
        if (results.isEmpty()) {
            AuditLog.recordAttempt(event);
        } else {
            AuditLog.recordChange(event);
        }
        if (successCount > 0 && indefiniteCount + rejectionCount == 0) {
            selector.recordSuccess(request);
        }
    }

    /** For a request that the broker refuses by closing the connection. */
    public void recordRefusal(String reason) {
        AuditLog.recordAttempt(createRequestEvent("failure").addField("reason", reason));
    }

    private void addResult(MessageFields.Result result, boolean isValidation) {
        Map<String, @Nullable Object> resource = result.resource();
        if (result.error() == Errors.NONE) {
            successCount++;
        } else {
            resource.put("error", result.error());
            if (!INDEFINITE_ERRORS.contains(result.error())) {
                if (++rejectionCount <= MAX_LISTED_REJECTION_COUNT) {
                    rejections.add(resource);
                }
                return;
            }
            indefiniteCount++;
        }
        if (!isValidation) {
            addPossibleChange(resource);
        }
    }

    private void addPossibleChange(Map<String, @Nullable Object> resource) {
        int length = resource.toString().length();
        if (!results.isEmpty() && resultsLength + length > MAX_RESULTS_LENGTH) {
            AuditLog.recordChange(createEvent("results").addField("results", results));
            results.clear();
            resultsLength = 0;
        }
        results.add(resource);
        resultsLength += length;
    }

    private String getOutcome(boolean isValidation) {
        if (indefiniteCount > 0) {
            return "unknown";
        }
        if (rejectionCount > 0) {
            return successCount == 0 || isValidation ? "failure" : "partial";
        }
        return isValidation ? "validated" : "success";
    }

    private AuditEvent createRequestEvent(String outcome) {
        return createEvent("request")
                .addField("outcome", outcome)
                .addField("request", MessageFields.convertValue(request));
    }

    private AuditEvent createEvent(String type) {
        return new AuditEvent(type, caller).addField("api", ApiKeys.forId(request.apiKey()).name);
    }
}
