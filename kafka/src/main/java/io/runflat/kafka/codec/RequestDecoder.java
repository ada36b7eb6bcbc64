package io.runflat.kafka.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.runflat.common.MalformedDataException;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.security.ClientSession;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Decodes a frame and selects its handler. */
public final class RequestDecoder {

    public record DecodedRequest(
            ApiRegistry.Api api,
            RequestHeaderData header,
            ApiMessage body,
            IntArrayList recordRanges,
            long heapBytes,
            long contentBytes) {}

    private RequestDecoder() {}

    public static short getApiKey(ByteBuf frame) {
        return frame.getShort(frame.readerIndex());
    }

    /**
     * Throws an unchecked exception if the request is malformed or unsupported, or needs more than
     * {@code maxHeapBytes}.
     */
    public static DecodedRequest decodeRequest(
            ByteBuf frame, ApiRegistry registry, ClientSession session, long maxHeapBytes, CollisionGuard guard) {
        if (session.expectsRawToken()) {
            return wrapRawToken(frame, registry);
        }
        short apiKey = getApiKey(frame);
        short sentVersion = frame.getShort(frame.readerIndex() + Short.BYTES);
        boolean isOldCommit = OffsetCommitVersion1.matchesRequest(apiKey, sentVersion);
        short version = isOldCommit ? OffsetCommitVersion1.EQUIVALENT_VERSION : sentVersion;
        ApiRegistry.Api api = registry.findApi(apiKey);
        if (api == null || !api.supportsVersion(version)) {
            if (api != null && api.key() == ApiKeys.API_VERSIONS) {
                return createVersionRejection(api, frame.getInt(frame.readerIndex() + 2 * Short.BYTES));
            }
            throw new MalformedDataException("API key " + apiKey + " version " + version + " is not supported");
        }
        String sessionProblem = api.requiresAuthentication() ? findSessionProblem(session) : null;
        if (sessionProblem != null) {
            String reason = api.key().name + " " + sessionProblem;
            session.recordRejectedRequest(api.key().name, reason);
            throw new MalformedDataException(reason);
        }
        if (api.key() != ApiKeys.PRODUCE && frame.readableBytes() > RequestReader.MAX_CONTROL_REQUEST_BYTES) {
            throw new MalformedDataException(api.key().name + " request size " + frame.readableBytes() + " exceeds "
                    + RequestReader.MAX_CONTROL_REQUEST_BYTES);
        }
        RequestReader reader = new RequestReader(frame.nioBuffer().slice(), maxHeapBytes, guard);
        RequestHeaderData header = new RequestHeaderData(reader, api.key().requestHeaderVersion(version));
        KeyScanner.checkKeys(api.key(), version, reader.buffer(), maxHeapBytes, guard.isInline());
        ApiMessage body;
        if (isOldCommit) {
            header.setRequestApiVersion(version);
            body = OffsetCommitVersion1.readBody(reader);
        } else {
            body = api.key().messageType.newRequest();
            body.read(reader, version);
        }
        return new DecodedRequest(
                api, header, body, reader.getRecordRanges(), reader.estimateHeapBytes(), reader.getContentBytes());
    }

    private static @Nullable String findSessionProblem(ClientSession session) {
        if (!session.isAuthenticated()) {
            return "precedes SASL authentication";
        }
        if (session.hasExchange()) {
            return "interrupts a SASL exchange";
        }
        if (session.hasExpired()) {
            return "follows the end of the SASL session, by connections.max.reauth.ms or its token's expiration";
        }
        return session.isRevoked() ? "follows the deletion of the session's credential" : null;
    }

    private static DecodedRequest wrapRawToken(ByteBuf frame, ApiRegistry registry) {
        short apiKey = ApiKeys.SASL_AUTHENTICATE.id;
        return new DecodedRequest(
                Objects.requireNonNull(registry.findApi(apiKey)),
                new RequestHeaderData().setRequestApiKey(apiKey),
                new SaslAuthenticateRequestData().setAuthBytes(ByteBufUtil.getBytes(frame)),
                new IntArrayList(),
                frame.readableBytes(),
                frame.readableBytes());
    }

    /** A client that is newer than the broker expects a version 0 response and retries on the same connection. */
    private static DecodedRequest createVersionRejection(ApiRegistry.Api api, int correlationId) {
        ApiVersionsResponseData response =
                new ApiVersionsResponseData().setErrorCode(Errors.UNSUPPORTED_VERSION.code());
        response.apiKeys()
                .add(new ApiVersionsResponseData.ApiVersion()
                        .setApiKey(api.key().id)
                        .setMinVersion(api.minVersion())
                        .setMaxVersion(api.maxVersion()));
        return new DecodedRequest(
                new ApiRegistry.Api(
                        api.key(), (short) 0, (short) 0, false, (_, context) -> context.sendResponse(response)),
                new RequestHeaderData().setRequestApiKey(api.key().id).setCorrelationId(correlationId),
                new ApiVersionsRequestData(),
                new IntArrayList(),
                0,
                0);
    }
}
