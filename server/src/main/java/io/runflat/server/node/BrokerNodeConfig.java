package io.runflat.server.node;

import io.runflat.common.Endpoint;
import io.runflat.groups.model.GroupConfig;
import io.runflat.lifecycle.BrokerIdentity;
import io.runflat.metadata.TopicDefaults;
import java.util.SortedMap;

/**
 * @param controllers the endpoint of every controller by node ID
 * @param maxCatchUpBytes a follower with a larger backlog joins at the high watermark
 */
public record BrokerNodeConfig(
        BrokerIdentity identity,
        SortedMap<Integer, Endpoint> controllers,
        GroupConfig groups,
        TopicDefaults topicDefaults,
        long maxCatchUpBytes) {}
