package io.runflat.kafka.restore;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.common.TopicId;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.LostRange;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.RemoteLog;
import io.runflat.storage.RemoteUpload;
import io.runflat.storage.remote.BucketReader;
import io.runflat.storage.remote.RemoteConfig;
import io.runflat.storage.remote.RemoteStorage;
import io.runflat.storage.remote.StoreClient;
import io.runflat.storage.remote.VersionedObjects;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.testkit.store.SimulatedObjectStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A simulated store that the brokers' own code fills. */
final class TestBucket implements BucketReader {
    static final String CLUSTER_NAME = "test/0000000000000001";
    static final PartitionId PARTITION_ID = new PartitionId(new TopicId(1, 2), 0);

    final SimulationScheduler scheduler;
    final SimulatedObjectStore store;
    final NavigableMap<String, byte[]> objects;
    String rejectedKey;
    int remainingRejectionCount = Integer.MAX_VALUE;
    private final RemoteStorage storage;
    private final RemoteLog log;

    TestBucket(long seed) {
        scheduler = new SimulationScheduler(seed);
        store = new SimulatedObjectStore(scheduler);
        objects = store.getObjects();
        SimulatedProcess process = scheduler.createProcess("broker");
        EventLoop loop = process.createLoop("shard");
        storage = new RemoteStorage(
                store.createClient(process),
                RemoteConfig.SMALL,
                loop,
                process.getAllocator(),
                process,
                scheduler.createRandom());
        storage.getClient().setCluster("test", 1, 7L);
        scheduler.runUntilComplete(storage.getClient().putMarker(StoreClient.formatIdentityKey(7)));
        log = storage.createShard(loop).openLog(PARTITION_ID, () -> {});
    }

    /** Stores consecutive batches as one object, and returns its key. */
    String uploadBatches(List<ByteBuf> batches, int uploaderEpoch, long logStartOffset) {
        OffsetRange range = new OffsetRange(
                RecordBatches.getBaseOffset(batches.getFirst(), 0), RecordBatches.getEndOffset(batches.getLast(), 0));
        ByteBuf data = Unpooled.buffer();
        batches.forEach(batch -> data.writeBytes(batch.duplicate()));
        int lastEpoch = RecordBatches.getLeaderEpoch(batches.getLast(), 0);
        return uploadObject(range, lastEpoch, uploaderEpoch, logStartOffset, upload -> upload.appendData(data, range));
    }

    void uploadLostRange(OffsetRange range) {
        uploadObject(range, 0, 0, 0, upload -> upload.appendLostRange(new LostRange(range, 0, new byte[] {1})));
    }

    private String uploadObject(
            OffsetRange range, int lastEpoch, int uploaderEpoch, long logStartOffset, Consumer<RemoteUpload> filler) {
        CompletableFuture<RemoteHead> head = new CompletableFuture<>();
        log.startUpload(null, range.startOffset(), uploaderEpoch, 0, upload -> {
            filler.accept(upload);
            List<EpochMarker> markers = List.of(new EpochMarker(lastEpoch, range.startOffset(), 1));
            upload.commitUpload(new RemoteUpload.Summary(markers, 0, logStartOffset), head::complete);
        });
        return CLUSTER_NAME + "/" + StoreClient.formatDataPrefix(PARTITION_ID)
                + scheduler.runUntilComplete(head).entry().key().formatName();
    }

    /** Returns whether the store has confirmed the version. */
    boolean storeVersion(String prefix, long version, byte[] value) {
        return scheduler.runUntilComplete(VersionedObjects.storeVersion(
                        storage.getClient(), prefix, new VersionedObjects.Version(version, 0), value)
                .handle((_, failure) -> failure == null));
    }

    @Override
    public void readRange(String key, long position, ByteBuffer target) throws ObjectStoreException {
        if (key.equals(rejectedKey) && remainingRejectionCount-- > 0) {
            throw new ObjectStoreException(ObjectStoreException.Reason.MISCONFIGURED, key);
        }
        byte[] object = objects.get(key);
        if (object == null || position + target.remaining() > object.length) {
            throw new ObjectStoreException(ObjectStoreException.Reason.NOT_FOUND, key);
        }
        target.put(object, (int) position, target.remaining());
    }

    @Override
    public List<String> listChildren(String prefix) {
        return objects.keySet().stream()
                .filter(key -> key.startsWith(prefix) && key.indexOf('/', prefix.length()) >= 0)
                .map(key -> key.substring(prefix.length(), key.indexOf('/', prefix.length())))
                .distinct()
                .toList();
    }

    @Override
    public List<String> listKeys(String prefix, String startAfterKey) {
        return objects.tailMap(startAfterKey, false).keySet().stream()
                .filter(key -> key.startsWith(prefix))
                .limit(3)
                .toList();
    }
}
