package io.runflat.kafka.connection;

import io.runflat.common.EventLoop;
import io.runflat.common.audit.AuditLog;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.schedule.Workers;
import io.runflat.kafka.security.ClientSession;
import io.runflat.kafka.security.SaslStep;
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
    /** The same for an unknown user and a wrong password. */
    private static final String FAILURE_MESSAGE = "Authentication failed: invalid user name or password";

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
        boolean isRaw = session.expectsRawToken();
        EventLoop loop = request.getLoop();
        // Counting from the arrival hides how long the evaluation took.
        long failureTimeMs =
                loop.getClock().getMonotonicMs() + session.getLimits().failureDelayMs();
        Consumer<SaslStep> respond = step -> {
            switch (session.completeStep(step)) {
                case SaslStep.Challenge challenge -> sendToken(request, challenge.token(), isRaw);
                case SaslStep.Success success -> sendToken(request, success.token(), isRaw);
                case SaslStep.Failure failure ->
                    loop.scheduleMs(
                            Math.max(failureTimeMs - loop.getClock().getMonotonicMs(), 0),
                            () -> sendFailure(request, failure, isRaw));
            }
        };
        Supplier<SaslStep> evaluation = session.prepareStep(data.authBytes());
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

    private static void sendToken(InFlightRequest request, byte[] token, boolean isRaw) {
        if (isRaw) {
            request.sendRawToken(token);
        } else {
            request.sendResponse(new SaslAuthenticateResponseData()
                    .setErrorMessage(null)
                    .setAuthBytes(token)
                    .setSessionLifetimeMs(
                            request.getConnection().getSession().getLimits().sessionLifetimeMs()));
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
            request.sendLastResponse(createFailure(Errors.SASL_AUTHENTICATION_FAILED, FAILURE_MESSAGE), reason);
        }
    }

    private static SaslAuthenticateResponseData createFailure(Errors error, String message) {
        return new SaslAuthenticateResponseData().setErrorCode(error.code()).setErrorMessage(message);
    }
}
