package io.runflat.control.protocol;

import io.runflat.common.DirectoryId;
import io.runflat.common.Endpoint;
import io.runflat.common.WireTag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Registers an incarnation, fenced and outside every ISR. Repeating the request returns the same broker epoch.
 *
 * @param incarnationId random; identifies one process with one set of directory IDs
 * @param previousBrokerEpoch the registration to replace, or {@link #NO_EPOCH}. A delayed request names an older one.
 */
@WireTag(1)
public record RegisterBrokerRequest(
        int brokerId,
        long incarnationId,
        long previousBrokerEpoch,
        @Nullable String rack,
        Map<String, Endpoint> listeners,
        Endpoint internalEndpoint,
        int shardCount,
        List<DirectoryStatus> directories,
        @Nullable Long heapBytes,
        @Nullable Map<String, String> topicDefaults)
        implements ControllerRequest<RegisterBrokerRequest.Response> {
    public static final long NO_EPOCH = -1;

    /** The request of a release that reports neither its heap nor its topic defaults. */
    public RegisterBrokerRequest(
            int brokerId,
            long incarnationId,
            long previousBrokerEpoch,
            @Nullable String rack,
            Map<String, Endpoint> listeners,
            Endpoint internalEndpoint,
            int shardCount,
            List<DirectoryStatus> directories) {
        this(
                brokerId,
                incarnationId,
                previousBrokerEpoch,
                rack,
                listeners,
                internalEndpoint,
                shardCount,
                directories,
                null,
                null);
    }

    /** {@code rolledBackDirectories} accompanies {@link ControllerError#DIRECTORY_ROLLED_BACK}. */
    public record Response(ControllerError error, long brokerEpoch, List<DirectoryId> rolledBackDirectories) {}

    @Override
    public Response createErrorResponse(ControllerError error) {
        return new Response(error, NO_EPOCH, List.of());
    }
}
