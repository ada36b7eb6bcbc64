package io.runflat.controller.partition;

/** Both directions between two brokers. */
public record BrokerLink(int lowerId, int higherId) {
    public static BrokerLink create(int brokerId, int peerId) {
        return new BrokerLink(Math.min(brokerId, peerId), Math.max(brokerId, peerId));
    }
}
