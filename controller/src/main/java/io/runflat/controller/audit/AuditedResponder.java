package io.runflat.controller.audit;

import io.runflat.common.audit.AuditEvent;
import io.runflat.common.audit.AuditLog;
import io.runflat.common.audit.Caller;
import io.runflat.common.audit.RecordComponents;
import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest;
import io.runflat.control.protocol.AlterVotersRequest;
import io.runflat.control.protocol.ClientMessage;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.DeleteRecordsRequest;
import io.runflat.control.protocol.DescribeQuorumRequest;
import io.runflat.control.protocol.RegisterBrokerRequest;
import io.runflat.control.protocol.ReportLoadRequest;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.control.protocol.ReportRemoteStoreRequest;
import io.runflat.controller.service.ControllerResponder;
import io.runflat.metadata.TopicInfo;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Records the request of an operator's command with its outcome. A new request type is audited by default. */
public final class AuditedResponder implements ControllerResponder {
    private static final Set<Class<?>> EXEMPT_TYPES = Set.of(
            AllocateProducerIdsRequest.class,
            AlterPartitionsRequest.class,
            // A leader stores the log start that its retention has raised.
            DeleteRecordsRequest.class,
            DescribeQuorumRequest.class,
            RegisterBrokerRequest.class,
            ReportLoadRequest.class,
            ReportPositionsRequest.class,
            ReportRemoteStoreRequest.class);

    private final ClientMessage.Request request;
    private final ControllerResponder responder;

    private AuditedResponder(ClientMessage.Request request, ControllerResponder responder) {
        this.request = request;
        this.responder = responder;
    }

    /** The broker that forwards a client's request records it itself. */
    public static ControllerResponder wrapResponder(ClientMessage.Request request, ControllerResponder responder) {
        boolean isForwarded = request.caller() != null
                || (request.body() instanceof AlterVotersRequest change && change.caller() != null);
        return isForwarded || isInternal(request.body()) ? responder : new AuditedResponder(request, responder);
    }

    /** Returns whether {@code body}, unless it is forwarded for a client, is a query or a broker's own request. */
    static boolean isInternal(ControllerRequest<?> body) {
        return body instanceof CreateTopicsRequest creation
                ? creation.topics().stream().allMatch(topic -> topic.name().equals(TopicInfo.OFFSETS_TOPIC_NAME))
                : EXEMPT_TYPES.contains(body.getClass());
    }

    static String getApiName(ControllerRequest<?> body) {
        return body.getClass().getSimpleName().replace("Request", "");
    }

    @Override
    public Caller getPeer() {
        return responder.getPeer();
    }

    @Override
    public void sendResponse(byte[] body) {
        Object response = ControllerServices.getResponseCodec(request.body()).decode(body);
        Set<ControllerError> errors = EnumSet.noneOf(ControllerError.class);
        collectErrors(response, errors);
        recordRequest(errors, response);
        responder.sendResponse(body);
    }

    /** After {@code NOT_CONTROLLER}, nothing has changed and the sender repeats the request. */
    @Override
    public void sendFailure(ControllerError error) {
        if (error != ControllerError.NOT_CONTROLLER) {
            recordRequest(Set.of(error), Map.of("error", error));
        }
        responder.sendFailure(error);
    }

    private void recordRequest(Set<ControllerError> errors, Object response) {
        String outcome = getOutcome(errors);
        AuditEvent event = new AuditEvent("request", getPeer())
                .addField("api", getApiName(request.body()))
                .addField("outcome", outcome);
        // A broker of release 0.3.0 forwards requests without a caller, and their rejected settings may be passwords.
        if (request.age() == null) {
            event.addField("request", request.body()).addField("response", response);
        }
        if (outcome.equals("failure") || outcome.equals("validated")) {
            AuditLog.recordAttempt(event);
        } else {
            AuditLog.recordChange(event);
        }
    }

    private String getOutcome(Set<ControllerError> errors) {
        Map<String, @Nullable Object> components = RecordComponents.readComponents((Record) request.body());
        boolean isValidation =
                Boolean.TRUE.equals(components.get("validateOnly")) || Boolean.TRUE.equals(components.get("dryRun"));
        if (errors.contains(ControllerError.TIMED_OUT)) {
            return "unknown";
        }
        if (errors.stream().anyMatch(error -> error != ControllerError.NONE)) {
            return errors.contains(ControllerError.NONE) && !isValidation ? "partial" : "failure";
        }
        return isValidation ? "validated" : "success";
    }

    private static void collectErrors(@Nullable Object value, Set<ControllerError> errors) {
        switch (value) {
            case ControllerError error -> errors.add(error);
            case List<?> elements -> elements.forEach(element -> collectErrors(element, errors));
            case Record components ->
                RecordComponents.readComponents(components).values().forEach(part -> collectErrors(part, errors));
            case null, default -> {}
        }
    }
}
