package io.runflat.server.node;

import io.runflat.common.Checks;
import io.runflat.controller.client.BrokerLifecycle;
import io.runflat.controller.client.ControllerChannel;
import io.runflat.groups.GroupCoordinators;
import io.runflat.replication.Shards;
import io.runflat.replication.shard.ReplicaManager;
import io.runflat.storage.DataDirectories;
import io.runflat.storage.DataDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A broker without its Kafka front end: storage, replication, groups and the controller session. Thread-safe. */
public final class BrokerNode {
    public static final long HANDOVER_TIMEOUT_MS = 10_000;

    private static final Logger LOG = LoggerFactory.getLogger(BrokerNode.class);

    private final List<DataDirectory> directories;
    private final BrokerLifecycle lifecycle;
    private final ControllerChannel controllerChannel;
    private final ReplicaManager replicaManager;
    private final GroupCoordinators groupCoordinators;

    private BrokerNode(
            BrokerNodeConfig config,
            BrokerEnvironment environment,
            List<DataDirectory> directories,
            SplittableRandom random) {
        this.directories = directories;
        lifecycle = new BrokerLifecycle(
                config.identity(),
                config.controllers(),
                environment.controlLoop(),
                environment.transport(),
                directories,
                random.split(),
                environment.fatalErrorHandler());
        controllerChannel = environment.channelDecorator().apply(lifecycle.getChannel());
        replicaManager = new ReplicaManager(
                config.identity().brokerId(),
                environment.shardLoops(),
                directories,
                directories.size() < environment.disks().size(),
                environment.transport(),
                controllerChannel);
        groupCoordinators = GroupCoordinators.start(
                config.groups(), config.topicDefaults(), replicaManager, controllerChannel, random);
    }

    /** Recovers the data directories in parallel. Fails with an {@link IOException} only if none of them opens. */
    public static CompletableFuture<BrokerNode> open(BrokerNodeConfig config, BrokerEnvironment environment) {
        int shardCount = config.identity().shardCount();
        int loopCount = environment.shardLoops().size();
        Checks.checkState(shardCount == loopCount, "shardCount differs from the loop count", shardCount, loopCount);
        SplittableRandom random = new SplittableRandom(environment.random().nextLong());
        List<CompletableFuture<Optional<DataDirectory>>> results = new ArrayList<>();
        for (BrokerEnvironment.Disk disk : environment.disks()) {
            results.add(openDirectory(disk, environment, random.split()));
        }
        return CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
                .thenApplyAsync(
                        _ -> {
                            List<DataDirectory> directories = results.stream()
                                    .flatMap(result -> result.resultNow().stream())
                                    .toList();
                            if (directories.isEmpty()) {
                                throw new CompletionException(new IOException("No entry of log.dirs can be opened"));
                            }
                            return new BrokerNode(config, environment, directories, random);
                        },
                        environment.controlLoop());
    }

    /** Registers with the controller, retrying without limit. Completes when the broker is serving. */
    public CompletableFuture<Void> start() {
        return lifecycle.start(List.of(replicaManager));
    }

    /** Moves the leaderships to other brokers. Completes after clients have had time to receive leader hints. */
    public CompletableFuture<Void> handOverLeadership() {
        return lifecycle.shutDown(HANDOVER_TIMEOUT_MS);
    }

    /** Ends the controller session and writes what is pending. Does not complete while a disk is stalled. */
    public CompletableFuture<Void> close() {
        lifecycle.close();
        return CompletableFuture.allOf(
                directories.stream().map(DataDirectory::close).toArray(CompletableFuture[]::new));
    }

    public List<DataDirectory> getDirectories() {
        return directories;
    }

    public BrokerLifecycle getLifecycle() {
        return lifecycle;
    }

    public ControllerChannel getControllerChannel() {
        return controllerChannel;
    }

    public Shards getShards() {
        return replicaManager;
    }

    public GroupCoordinators getGroupCoordinators() {
        return groupCoordinators;
    }

    private static CompletableFuture<Optional<DataDirectory>> openDirectory(
            BrokerEnvironment.Disk disk, BrokerEnvironment environment, SplittableRandom random) {
        return DataDirectories.open(
                        disk.path(),
                        disk.config(),
                        disk.fileSystem(),
                        environment.shardLoops(),
                        disk.loops(),
                        random,
                        environment.allocator())
                .thenApply(Optional::of)
                .exceptionally(error -> {
                    if (!(error.getCause() instanceof IOException cause)) {
                        throw new CompletionException(error.getCause());
                    }
                    LOG.error(
                            "Cannot open data directory {}, so its replicas are offline: {}",
                            disk.path(),
                            cause.toString());
                    return Optional.empty();
                });
    }
}
