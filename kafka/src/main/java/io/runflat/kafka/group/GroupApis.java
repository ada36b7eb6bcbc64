package io.runflat.kafka.group;

import io.runflat.groups.GroupCoordinators;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.replication.Shards;
import java.util.List;

/** The APIs of consumer groups, in the classic protocol and in that of KIP-848. */
public final class GroupApis implements ApiFamily {
    private final List<ApiFamily> families;

    public GroupApis(GroupCoordinators coordinators, Shards shards) {
        this.families = List.of(
                new FindCoordinatorApi(coordinators),
                new MembershipApis(coordinators),
                new ConsumerHeartbeatApi(coordinators),
                new ConsumerGroupDescribeApi(coordinators, shards),
                new OffsetWriteApis(coordinators, shards),
                new TxnOffsetCommitApi(coordinators, shards),
                new OffsetFetchApi(coordinators, shards),
                new GroupAdminApis(coordinators));
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        families.forEach(family -> family.registerHandlers(registry));
    }
}
