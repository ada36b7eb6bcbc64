package io.runflat.server.status;

import io.runflat.common.codec.MessageCodec;
import io.runflat.kafka.traffic.TrafficSnapshot;

/**
 * The response of the service {@link #SERVICE_NAME}. Its counters are cumulative, so any number of readers can each
 * compute rates from two responses.
 *
 * @param processId random; the counters of different processes are unrelated
 * @param timeMs on the broker's monotonic clock
 */
public record BrokerActivity(long processId, long timeMs, TrafficSnapshot traffic) {
    public static final String SERVICE_NAME = "broker-activity";
    public static final MessageCodec<BrokerActivity> CODEC = MessageCodec.create(BrokerActivity.class);

    public record Request() {
        public static final MessageCodec<Request> CODEC = MessageCodec.create(Request.class);
    }
}
