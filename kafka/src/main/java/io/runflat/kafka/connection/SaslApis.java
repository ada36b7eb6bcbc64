package io.runflat.kafka.connection;

import io.runflat.common.EventLoop;
import io.runflat.common.audit.AuditLog;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.schedule.Workers;
import io.runflat.kafka.security.ClientSession;
import io.runflat.kafka.security.SaslStep;
import io.runflat.replication.RejectionHistory;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * SaslHandshake and SaslAuthenticate. A connection may authenticate again as the same user, and every failure closes
 * it.
 */
public final class SaslApis implements ApiFamily {
    /** The time that the last response and the client's waiting batch may take. */
    private static final long RESUMPTION_TIMEOUT_MS = 2 * RejectionHistory.TRANSIT_TIME_MS;

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.SASL_HANDSHAKE,
                0,
                1,
                SaslHandshakeRequestData.class,
                AccessRule.allowBeforeAuthentication(),
                (request, context) -> selectMechanism(request, (InFlightRequest) context));
        registry.registerApi(
                ApiKeys.SASL_AUTHENTICATE,
                0,
                2,
                SaslAuthenticateRequestData.class,
                AccessRule.allowBeforeAuthentication(),
                (request, context) -> evaluateToken(request, (InFlightRequest) context));
    }

    private static void selectMechanism(SaslHandshakeRequestData data, InFlightRequest request) {
        ClientSession session = request.getConnection().getSession();
        SaslHandshakeResponseData response = new SaslHandshakeResponseData().setMechanisms(session.getSaslMechanisms());
        // Raw tokens could not be told from the requests of an authenticated connection.
        boolean isRawRepetition = session.isAuthenticated() && request.getVersion() == 0;
        if (session.getSaslMechanisms().isEmpty() || session.hasExchange() || isRawRepetition) {
            request.sendLastResponse(
                    response.setErrorCode(Errors.ILLEGAL_SASL_STATE.code()),
                    "SaslHandshake is repeated, or the listener does not use SASL");
        } else if (!session.getSaslMechanisms().contains(data.mechanism())) {
            request.sendLastResponse(
                    response.setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code()),
                    "the mechanism is not in sasl.enabled.mechanisms=" + session.getSaslMechanisms());
        } else {
            if (session.isAuthenticated()) {
                recordReauthentication(request, session.getLimits().authenticationTimeoutMs());
            }
            session.startExchange(data.mechanism(), request.getVersion() == 0);
            request.sendResponse(response);
        }
    }

    private static void evaluateToken(SaslAuthenticateRequestData data, InFlightRequest request) {
        ClientSession session = request.getConnection().getSession();
        if (!session.hasExchange()) {
            String reason = "SaslAuthenticate is valid only after SaslHandshake";
            request.sendLastResponse(createFailure(Errors.ILLEGAL_SASL_STATE, reason), reason);
            return;
        }
        // Counting from the arrival hides how long the evaluation took.
        long failureTimeMs = request.getLoop().getClock().getMonotonicMs()
                + session.getLimits().failureDelayMs();
        runEvaluation(session.prepareStep(data.authBytes()), request, failureTimeMs);
    }

    private static void runEvaluation(Supplier<SaslStep> evaluation, InFlightRequest request, long failureTimeMs) {
        ClientSession session = request.getConnection().getSession();
        boolean isRaw = session.expectsRawToken();
        EventLoop loop = request.getLoop();
        boolean isRepetition = session.isAuthenticated();
        Consumer<SaslStep> respond = step -> {
            switch (session.completeStep(step)) {
                case SaslStep.Challenge challenge -> sendToken(request, challenge.token(), isRaw);
                case SaslStep.Success success -> {
                    if (isRepetition) {
                        recordReauthentication(request, RESUMPTION_TIMEOUT_MS);
                    }
                    sendToken(request, success.token(), isRaw);
                }
                case SaslStep.Deferral deferral -> {
                    var _ = deferral.event()
                            .thenRunAsync(() -> runEvaluation(evaluation, request, failureTimeMs), loop);
                }
                case SaslStep.Unavailability unavailability -> request.closeConnection(unavailability.reason());
                case SaslStep.Failure failure ->
                    loop.scheduleMs(
                            Math.max(failureTimeMs - loop.getClock().getMonotonicMs(), 0),
                            () -> sendFailure(request, failure, isRaw));
            }
        };
        ClientConnection connection = request.getConnection();
        connection
                .getWorkers()
                .createFlow(Workers.Kind.SASL)
                .execute(() -> request.runStep(() -> {
                    SaslStep step = connection.getChannel().isOpen()
                            ? evaluation.get()
                            : new SaslStep.Failure("the connection has closed");
                    loop.execute(() -> request.runStep(() -> respond.accept(step)));
                }));
    }

    /** Makes a flush wait for the batch that the client holds meanwhile, so that a later one cannot pass it. */
    private static void recordReauthentication(InFlightRequest request, long remainingMs) {
        long nowMs = request.getLoop().getClock().getMonotonicMs();
        request.getConnection().getInputProgress().setReauthenticationEndMs(nowMs + remainingMs);
    }

    private static void sendToken(InFlightRequest request, byte[] token, boolean isRaw) {
        if (isRaw) {
            request.sendRawToken(token);
        } else {
            request.sendResponse(new SaslAuthenticateResponseData()
                    .setErrorMessage(null)
                    .setAuthBytes(token)
                    .setSessionLifetimeMs(request.getConnection().getSession().getLifetimeMs()));
        }
    }

    private static void sendFailure(InFlightRequest request, SaslStep.Failure failure, boolean isRaw) {
        String reason = "authentication failed: " + failure.reason();
        AuditLog.recordRejectedPeer(
                "SaslAuthenticate",
                request.getConnection().getSession().findPrincipal(),
                request.getRemoteAddress(),
                failure.reason());
        if (isRaw) {
            request.closeConnection(reason);
        } else {
            request.sendLastResponse(
                    createFailure(
                            Errors.SASL_AUTHENTICATION_FAILED,
                            request.getConnection().getSession().getFailureMessage()),
                    reason);
        }
    }

    private static SaslAuthenticateResponseData createFailure(Errors error, String message) {
        return new SaslAuthenticateResponseData().setErrorCode(error.code()).setErrorMessage(message);
    }
}
