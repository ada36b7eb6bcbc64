package io.runflat.server.status;

import io.runflat.common.Endpoint;
import io.runflat.control.protocol.ControllerStatus;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** {@code state} is active, standby, catching-up, outdated or unreachable. The components are JSON fields. */
public record ControllerSummary(
        int id, String address, String state, @Nullable Long metadataVersion) {
    /** {@code findStatus} returns null for a controller that is not connected. */
    public static List<ControllerSummary> describeControllers(
            Map<Integer, Endpoint> voters, IntFunction<@Nullable ControllerStatus> findStatus, long committedVersion) {
        return voters.entrySet().stream()
                .map(voter -> {
                    ControllerStatus status = findStatus.apply(voter.getKey());
                    return new ControllerSummary(
                            voter.getKey(),
                            voter.getValue().toString(),
                            describeState(status, committedVersion),
                            status == null ? null : status.metadataVersion());
                })
                .toList();
    }

    public boolean isHealthy() {
        return state.equals("active") || state.equals("standby");
    }

    /** A controller with an empty or old disk is connected before it may vote. */
    private static String describeState(@Nullable ControllerStatus status, long committedVersion) {
        if (status == null) {
            return "unreachable";
        }
        return status.metadataVersion() < committedVersion
                ? "catching-up"
                : status.role().name().toLowerCase(Locale.ROOT);
    }
}
