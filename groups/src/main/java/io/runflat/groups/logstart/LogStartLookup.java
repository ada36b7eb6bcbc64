package io.runflat.groups.logstart;

import io.netty.buffer.ByteBuf;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.replication.Shard;
import io.runflat.replication.Shards;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.RpcClient;
import io.runflat.transport.Transport;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Finds the log start of any partition of the cluster. Thread-safe. Callbacks run on the first shard's loop. */
public final class LogStartLookup {
    private static final long TIMEOUT_MS = 2_000;

    private final int brokerId;
    private final Shards shards;
    private final Transport transport;
    private final EventLoop loop;

    public LogStartLookup(int brokerId, Shards shards, Transport transport) {
        this.brokerId = brokerId;
        this.shards = shards;
        this.transport = transport;
        this.loop = shards.getShards().getFirst().getLoop();
    }

    public void registerService() {
        transport.registerService(LogStartQuery.SERVICE_NAME, loop, connection -> new ConnectionListener() {
            @Override
            public void onMessage(ByteBuf request) {
                readLocalOffsets(LogStartQuery.CODEC.decode(request).partitionIds(), startOffsets -> {
                    ByteBuf response = connection.allocateMessage(0);
                    LogStartQuery.Response.CODEC.encode(new LogStartQuery.Response(startOffsets), response);
                    connection.send(response);
                });
            }

            @Override
            public void onClosed(CloseCause cause) {}
        });
    }

    /**
     * The result omits each partition that has no leader, whose leader does not answer, or whose log start is
     * uncommitted.
     */
    public void findStartOffsets(List<PartitionId> partitionIds, Consumer<Map<PartitionId, Long>> callback) {
        loop.execute(() -> queryLeaders(partitionIds, callback));
    }

    private void queryLeaders(List<PartitionId> partitionIds, Consumer<Map<PartitionId, Long>> callback) {
        ClusterImage image = shards.getImage();
        Map<Integer, List<PartitionId>> idsByLeader = new TreeMap<>();
        for (PartitionId partitionId : partitionIds) {
            PartitionInfo info = image.findPartition(partitionId);
            if (info != null && image.brokers().containsKey(info.leader())) {
                idsByLeader
                        .computeIfAbsent(info.leader(), _ -> new ArrayList<>())
                        .add(partitionId);
            }
        }
        OffsetCollector collector = new OffsetCollector(idsByLeader.size(), callback);
        idsByLeader.forEach((leaderId, ids) -> {
            if (leaderId == brokerId) {
                readLocalOffsets(ids, collector::addResult);
            } else {
                Endpoint endpoint =
                        Objects.requireNonNull(image.brokers().get(leaderId)).internalEndpoint();
                new RpcClient<>(transport, endpoint, LogStartQuery.SERVICE_NAME, loop, LogStartQuery.PROTOCOL)
                        .sendLastRequest(
                                new LogStartQuery(ids),
                                TIMEOUT_MS,
                                response -> collector.addResult(response.startOffsets()));
            }
        });
    }

    private void readLocalOffsets(List<PartitionId> partitionIds, Consumer<Map<PartitionId, Long>> callback) {
        Map<Shard, List<PartitionId>> idsByShard = new LinkedHashMap<>();
        for (PartitionId partitionId : partitionIds) {
            idsByShard
                    .computeIfAbsent(shards.getShard(partitionId), _ -> new ArrayList<>())
                    .add(partitionId);
        }
        OffsetCollector collector = new OffsetCollector(idsByShard.size(), callback);
        idsByShard.forEach((shard, ids) -> shard.getLoop().execute(() -> {
            Map<PartitionId, Long> startOffsets = new TreeMap<>();
            for (PartitionId partitionId : ids) {
                Partition partition = shard.findPartition(partitionId);
                if (partition != null && partition.checkLeader(Partition.ANY_EPOCH) == PartitionError.NONE) {
                    long startOffset = partition.getCommittedLogStartOffset();
                    if (startOffset == partition.getLogStartOffset()) {
                        startOffsets.put(partitionId, startOffset);
                    } else {
                        // An election can undo the pending deletion, and its commit puts startOffset out of range.
                        partition.recordLogStartWait();
                    }
                }
            }
            loop.execute(() -> collector.addResult(startOffsets));
        }));
    }
}
