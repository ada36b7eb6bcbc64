package io.runflat.storage.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.storage.DeferralLevel;
import io.runflat.storage.StorageConfig;
import io.runflat.testkit.SimulationScheduler;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A model of a capped disk, on which the WAL has priority and flushes get the remaining bandwidth. */
final class WriteDeferralTest {
    private static final StorageConfig CONFIG = StorageConfig.createDefault(4L << 30, 1L << 40);
    private static final int TICK_MS = 100;
    private static final int SMALL_CAP_MB = 131;

    private final SimulationScheduler scheduler = new SimulationScheduler(1);
    private final DirectoryIoStatus status = new DirectoryIoStatus(Path.of("/data"));
    private final Set<DeferralLevel> usedLevels = EnumSet.noneOf(DeferralLevel.class);
    private final WriteDeferral deferral;
    private long walBacklogBytes;
    private long flushBacklogBytes;
    private double walFraction;
    private int zeroFillMb;
    private int probeCount;

    WriteDeferralTest() {
        var clock = scheduler.createProcess("broker").createLoop("shard").getClock();
        deferral = new WriteDeferral(clock, CONFIG, status, new BackgroundBudget(clock));
        status.setSpareBytes(1);
    }

    @Test
    void diskWithSpareBandwidthDefersNothing() {
        runLoad(120, 60, SMALL_CAP_MB);

        assertThat(usedLevels).containsExactly(DeferralLevel.NONE);
    }

    @ParameterizedTest
    @ValueSource(ints = {170, 250, 1_000})
    void stallDefersNothing(int capMb) {
        runLoad(10, 80, capMb);
        for (int elapsedMs = 0; elapsedMs < 2_000; elapsedMs += TICK_MS) {
            scheduler.runForMs(TICK_MS);
            walBacklogBytes += convertToTickBytes(80);
            flushBacklogBytes += convertToTickBytes(80);
            updateState();
        }
        deferral.recordCommit(300_000, TimeUnit.SECONDS.toNanos(2));
        runLoad(60, 80, capMb);

        assertThat(usedLevels).containsExactly(DeferralLevel.NONE);
    }

    @Test
    void newDirectoryStopsItsZeroFillInsteadOfDeferring() {
        zeroFillMb = 100;

        runLoad(60, 50, SMALL_CAP_MB);

        assertThat(deferral.skipsZeroFill()).isTrue();
        assertThat(usedLevels).containsExactly(DeferralLevel.NONE);
    }

    @Test
    void leadersAreNotDeferredIfFollowersSuffice() {
        runLoad(600, 80, SMALL_CAP_MB);

        assertThat(usedLevels).containsExactly(DeferralLevel.NONE, DeferralLevel.FOLLOWERS);
    }

    @Test
    void leadersAreDeferredIfFollowersDoNotSuffice() {
        runLoad(25, 105, SMALL_CAP_MB);

        assertThat(usedLevels).containsExactly(DeferralLevel.values());
        assertThat(deferral.getFlushLevel()).isEqualTo(DeferralLevel.ALL);
    }

    @Test
    void failedProbesBecomeRarer() {
        runLoad(500, 80, SMALL_CAP_MB);

        assertThat(probeCount).isEqualTo(4);
    }

    @Test
    void lowerLoadEndsTheDeferralBeforeTheProbeInterval() {
        runLoad(25, 105, SMALL_CAP_MB);

        runLoad(25, 30, SMALL_CAP_MB);

        assertThat(deferral.isActive()).isFalse();
    }

    @Test
    void slowCommitsWithALateCheckpointAreAnOverloadWithoutABacklog() {
        walFraction = 1;

        for (int elapsedMs = 0; elapsedMs < 5_000; elapsedMs += TICK_MS) {
            scheduler.runForMs(TICK_MS);
            deferral.recordCommit(2 << 20, TimeUnit.MILLISECONDS.toNanos(TICK_MS));
            updateState();
        }

        assertThat(deferral.getFlushLevel()).isEqualTo(DeferralLevel.ALL);
    }

    @Test
    void slowerDiskStartsNoProbe() {
        runLoad(25, 105, SMALL_CAP_MB);

        runLoad(60, 105, 30);

        assertThat(probeCount).isZero();
    }

    @Test
    void fasterDiskEndsTheDeferralAtAConstantLoad() {
        runLoad(20, 80, SMALL_CAP_MB);
        assertThat(deferral.isActive()).isTrue();

        runLoad(40, 80, 500);

        assertThat(deferral.isActive()).isFalse();
    }

    @Test
    void directoryWithoutSpareSpaceDoesNotDefer() {
        runLoad(20, 80, SMALL_CAP_MB);
        status.setSpareBytes(-1);

        runLoad(20, 80, SMALL_CAP_MB);

        assertThat(deferral.isActive()).isFalse();
    }

    /** The rates are in MB/s. */
    private void runLoad(int durationSeconds, int loadMb, int capMb) {
        for (int elapsedMs = 0; elapsedMs < 1_000 * durationSeconds; elapsedMs += TICK_MS) {
            scheduler.runForMs(TICK_MS);
            long spareBytes = convertToTickBytes(capMb);
            walBacklogBytes += convertToTickBytes(loadMb);
            flushBacklogBytes += convertToTickBytes(loadMb);
            long walBytes = Math.min(walBacklogBytes, spareBytes);
            walBacklogBytes -= walBytes;
            spareBytes -= walBytes;
            if (zeroFillMb > 0 && !deferral.skipsZeroFill()) {
                deferral.recordZeroFill();
                spareBytes = Math.max(0, spareBytes - convertToTickBytes(zeroFillMb));
            }
            long dueBytes = Math.max(0, flushBacklogBytes - CONFIG.memory().getFlushTargetBytes());
            long flushedBytes = (long) (spareBytes / deferral.getFlushLevel().getFlushShare());
            flushBacklogBytes -= Math.min(dueBytes, flushedBytes);
            deferral.recordCommit((int) walBytes, TimeUnit.MILLISECONDS.toNanos(dueBytes > flushedBytes ? 50 : 2));
            updateState();
        }
    }

    private void updateState() {
        boolean wasProbing = deferral.getFlushLevel() != deferral.getWalLevel();
        deferral.updateState(new WriteBacklog(walBacklogBytes, flushBacklogBytes, walFraction, 0));
        probeCount += !wasProbing && deferral.getFlushLevel() != deferral.getWalLevel() ? 1 : 0;
        usedLevels.add(deferral.getWalLevel());
    }

    private static long convertToTickBytes(int megabytesPerSecond) {
        return 1_000L * TICK_MS * megabytesPerSecond;
    }
}
