package io.runflat.server.node;

import io.netty.buffer.ByteBufAllocator;
import io.runflat.common.EventLoop;
import io.runflat.common.file.FileSystem;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.replication.compaction.CompactionWorker;
import io.runflat.storage.IoLoops;
import io.runflat.storage.StorageConfig;
import io.runflat.storage.remote.RemoteStorage;
import io.runflat.transport.Transport;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Everything outside a broker's logic. The creator stops the loops.
 *
 * @param remoteStorage null without an object store
 * @param random seeds a generator for each component; used only during {@link BrokerNode#open}
 * @param channelDecorator wraps the channel for all controller requests except registration and heartbeats
 * @param fatalErrorHandler receives, on any thread, the reason why the broker must stop
 */
public record BrokerEnvironment(
        EventLoop controlLoop,
        List<EventLoop> shardLoops,
        CompactionWorker compactionWorker,
        EventLoop assignorLoop,
        List<Disk> disks,
        @Nullable RemoteStorage remoteStorage,
        Transport transport,
        RandomGenerator random,
        ByteBufAllocator allocator,
        UnaryOperator<ControllerChannel> channelDecorator,
        Consumer<String> fatalErrorHandler) {

    /** One entry of {@code log.dirs}. */
    public record Disk(Path path, StorageConfig config, FileSystem fileSystem, IoLoops loops) {}
}
