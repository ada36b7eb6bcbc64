package io.runflat.groups.model;

import io.runflat.metadata.BrokerInfo;

public sealed interface CoordinatorLookup {
    record Found(BrokerInfo broker) implements CoordinatorLookup {}

    /** The client may retry. */
    record Unavailable(String reason) implements CoordinatorLookup {}

    /** This broker's metadata names itself, but it may have been replaced. The client must ask another broker. */
    record Unconfirmed() implements CoordinatorLookup {}
}
