package io.runflat.control.protocol;

import io.runflat.common.WireTag;
import io.runflat.metadata.LoadReport;

/** Requires {@link io.runflat.metadata.ClusterVersion#BALANCING}. */
@WireTag(75)
public record ReportLoadRequest(int brokerId, long brokerEpoch, LoadReport report)
        implements ControllerRequest<ReportLoadRequest.Response> {
    private static final long RETRY_DELAY_MS = 1_000;

    /** @param nextReportDelayMs aligns the intervals of all brokers, so that their rates are comparable */
    public record Response(ControllerError error, long nextReportDelayMs) {}

    @Override
    public Response createErrorResponse(ControllerError error) {
        return new Response(error, RETRY_DELAY_MS);
    }
}
