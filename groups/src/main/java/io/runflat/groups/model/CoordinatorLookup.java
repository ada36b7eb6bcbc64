package io.runflat.groups.model;

import io.runflat.metadata.BrokerInfo;

public sealed interface CoordinatorLookup {
    record Found(BrokerInfo broker) implements CoordinatorLookup {}

    /** The client may retry. */
    record Unavailable(String reason) implements CoordinatorLookup {}

    /** The coordinator in this broker's metadata may have been replaced. The client must ask another broker. */
    record Unconfirmed() implements CoordinatorLookup {}
}
