package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.store.ObjectStore;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.objectstore.BlockingObjectStore;
import io.runflat.objectstore.DirectoryObjectStore;
import io.runflat.objectstore.PooledObjectStore;
import io.runflat.objectstore.S3ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Both stores keep the contract of {@link ObjectStore}. */
@Timeout(120)
class ObjectStoreIT {
    @TempDir
    Path directory;

    @Test
    void directoryKeepsTheContract() throws IOException {
        checkContract(new DirectoryObjectStore(directory.resolve("objects")));
        assertThat(directory.resolve("objects/topic")).doesNotExist();
    }

    @Test
    void s3KeepsTheContractAndNamesWrongSettings() throws IOException {
        try (SeaweedServer server = new SeaweedServer(directory);
                S3ObjectStore missingBucket = server.createStore("missing", "")) {
            checkContract(server.createStore(SeaweedServer.BUCKET, "some/prefix/"));
            assertThatThrownBy(() -> missingBucket.readRange("key", 0, ByteBuffer.allocate(1)))
                    .hasMessageContaining("no bucket missing; check remote.storage.url");
            SeaweedServer.writeCredentials(server.getCredentialsFile(), "wrong");
            assertThatThrownBy(() -> missingBucket.listKeys("a/", ""))
                    .hasMessageContaining("remote.storage.credentials.file");
        }
    }

    private static void checkContract(BlockingObjectStore blockingStore) throws IOException {
        try (PooledObjectStore store = new PooledObjectStore(blockingStore)) {
            byte[] bytes = new byte[5 << 20];
            new SplittableRandom(1).nextBytes(bytes);
            store.putObject(
                            "topic-other/large",
                            ByteBuffer.allocateDirect(bytes.length).put(bytes).flip(),
                            ObjectStore.Priority.BACKGROUND)
                    .join();
            ByteBuffer target = ByteBuffer.allocateDirect(3 << 20);
            store.readRange("topic-other/large", 7, target, ObjectStore.Priority.FOREGROUND)
                    .join();
            assertThat(target.mismatch(ByteBuffer.wrap(bytes, 7, 3 << 20))).isEqualTo(-1);
            assertIsNotFound(store.readRange("topic-other/large", 3 << 20, target, ObjectStore.Priority.FOREGROUND));
            assertIsNotFound(store.readRange("topic-other/large", 6 << 20, target, ObjectStore.Priority.FOREGROUND));
            assertIsNotFound(store.readRange("missing/key", 0, target, ObjectStore.Priority.BACKGROUND));

            // Partitions 1 and 10 share a prefix.
            List<String> keys = IntStream.range(0, ObjectStore.MAX_KEY_COUNT + 20)
                    .mapToObj(index -> "topic/%d/data/%05d".formatted(index % 12, index))
                    .sorted()
                    .toList();
            for (int start = 0; start < keys.size(); start += 20) {
                keys.subList(start, start + 20).stream()
                        .map(key -> store.putObject(key, ByteBuffer.allocate(1), ObjectStore.Priority.BACKGROUND))
                        .toList()
                        .forEach(CompletableFuture::join);
            }
            assertThat(store.listKeys("topic/1/data/", "topic/1/data/00001").join())
                    .isEqualTo(keys.stream()
                            .filter(key -> key.startsWith("topic/1/"))
                            .skip(1)
                            .toList());
            assertThat(blockingStore.listChildren("")).containsExactly("topic", "topic-other");
            assertThat(blockingStore.listChildren("topic/"))
                    .containsExactlyInAnyOrderElementsOf(
                            IntStream.range(0, 12).mapToObj(Integer::toString).toList());
            assertThat(blockingStore.listChildren("topic-other/")).isEmpty();
            assertThat(blockingStore.listChildren("missing/")).isEmpty();
            List<String> deletedKeys = new ArrayList<>();
            for (List<String> page = store.listKeys("topic/", "topic/").join();
                    !page.isEmpty();
                    page = store.listKeys("topic/", page.getLast()).join()) {
                store.deleteObjects(page).join();
                deletedKeys.addAll(page);
            }
            assertThat(deletedKeys).isEqualTo(keys);
            store.deleteObjects(keys.subList(0, 2)).join();
            assertThat(store.listKeys("topic/", "topic/").join()).isEmpty();
            assertThat(store.listKeys("topic-other/", "").join()).containsExactly("topic-other/large");
        }
    }

    private static void assertIsNotFound(CompletableFuture<Void> read) {
        assertThatThrownBy(read::join)
                .extracting(
                        failure -> ObjectStoreException.unwrapFailure(failure).getReason())
                .isEqualTo(ObjectStoreException.Reason.NOT_FOUND);
    }
}
