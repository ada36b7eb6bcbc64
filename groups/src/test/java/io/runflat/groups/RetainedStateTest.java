package io.runflat.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.coordinator.Entry;
import io.runflat.groups.assignment.AssignmentWorker;
import io.runflat.groups.assignment.Assignor;
import io.runflat.groups.assignment.TargetComputation;
import io.runflat.groups.log.GroupEntryFormat;
import io.runflat.groups.log.GroupStore;
import io.runflat.groups.log.LogEntry;
import io.runflat.groups.model.ConsumerMember;
import io.runflat.groups.model.GroupMemory;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.Subscription;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Measures the heap of state that release 0.4.0 has stored without admission. Each would take over 30 MB as trees. */
class RetainedStateTest {
    private static final int MAX_HEAP_BYTES = 15 << 20;
    private static final ConsumerMember.Profile PROFILE = new ConsumerMember.Profile("", "", null, 1, null, null);

    @Test
    void storedAssignmentsAreCompact() {
        SortedMap<PartitionId, Integer> assigned = new TreeMap<>();
        IntStream.range(0, 6_000).forEach(index -> assigned.put(new PartitionId(GroupCluster.ORDERS, index), 1));
        ConsumerMember member = new ConsumerMember(
                new MemberIdentity("member", null),
                PROFILE,
                1,
                0,
                false,
                assigned,
                new TreeMap<>(),
                List.copyOf(assigned.keySet()));
        GroupEntryFormat format = new GroupEntryFormat();
        GroupStore store = new GroupStore();
        long initialBytes = measureHeapBytes();

        for (int index = 0; index < 60; index++) {
            var update = new LogEntry.ConsumerUpdate(
                    "group-" + index,
                    1,
                    0,
                    List.of(),
                    List.of(new LogEntry.Subscribers(Subscription.NONE, List.of(member))));
            var decoded = format.decodeEntry(format.encodeEntry(new Entry.Change<>(0, update)));
            store.applyChange(((Entry.Change<LogEntry.GroupChange>) decoded).change());
        }

        assertThat(measureHeapBytes() - initialBytes).isLessThan(MAX_HEAP_BYTES);
        assertThat(store.findGroup("group-59").getConsumers().getEntries())
                .singleElement()
                .matches(entry -> entry.member().equals(member));
    }

    @Test
    void distinctPatternsTakeOneBitPerTopic() {
        GroupCluster cluster = new GroupCluster(1);
        IntStream.range(0, 1_000).forEach(index -> cluster.createTopic("t" + index, 1));
        List<TargetComputation.Member> members = IntStream.range(0, 1_000)
                .mapToObj(index -> new TargetComputation.Member(
                        ConsumerMember.createUnassigned(new MemberIdentity("member-" + index, null), PROFILE),
                        new Subscription(List.of("t" + index), "t.*|own-" + index, null)))
                .toList();
        TargetComputation computation = new TargetComputation(
                new TargetComputation.Input(members, Assignor.UNIFORM, null, false, true),
                GroupMemory.createForGroups(GroupCluster.MEMORY_BYTES));
        Queue<Runnable> slices = new ArrayDeque<>();
        long initialBytes = measureHeapBytes();

        new AssignmentWorker(() -> slices::add, cluster.processes.getFirst())
                .startComputation(computation, cluster.getShards(0).getImage(), () -> {});
        while (!slices.isEmpty()) {
            slices.remove().run();
        }

        assertThat(measureHeapBytes() - initialBytes).isLessThan(MAX_HEAP_BYTES);
        assertThat(members)
                .allMatch(member -> computation
                                .getResult()
                                .findEntry(member.member().identity())
                                .partitions()
                                .size()
                        == 1);
    }

    private static long measureHeapBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
