package io.runflat.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.storage.StorageConfig;
import java.util.List;
import org.junit.jupiter.api.Test;

class WalFilePoolTest {
    private final WalFilePool pool =
            new WalFilePool(new StorageConfig.Wal(16 << 20, 64, 256, 2 << 20, 0), List.of(), List.of(), 0, 0);

    @Test
    void growsBeyondTheNormalSizeOnlyWhileACheckpointIsLate() {
        takeFiles(25);
        assertThat(pool.needsCheckpoint(false)).isFalse();
        takeFiles(1);
        assertThat(pool.needsCheckpoint(false)).isTrue();

        takeFiles(30);
        assertThat(pool.getFileCount()).isEqualTo(64);

        takeFiles(200);
        assertThat(pool.getFileCount()).isEqualTo(256);
        assertThat(pool.takeFile(false, () -> {})).isNull();
    }

    private void takeFiles(int fileCount) {
        for (int count = 0; count < fileCount; count++) {
            prepareFiles();
            assertThat(pool.takeFile(false, () -> {})).isNotNull();
        }
        prepareFiles();
    }

    private void prepareFiles() {
        while (pool.needsNewFile()) {
            pool.addFreeFile(new WalFile(pool.allocateIndex(), 4096, false));
        }
    }
}
