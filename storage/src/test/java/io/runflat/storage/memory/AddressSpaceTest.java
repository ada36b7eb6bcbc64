package io.runflat.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import io.runflat.storage.file.LinuxCalls;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class AddressSpaceTest implements EventLoop {
    private static final int MIB = 1 << 20;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final AddressSpace addresses = new AddressSpace(32 * MIB, this);

    @Test
    void populatesEightTimesTheUsedSizeUpToTheLimit() {
        assertThat(runSteps()).isZero();
        addresses.takeBlock(MIB);
        assertThat(runSteps()).as("steps of 2 MiB from 2 to 8 MiB").isEqualTo(3);
        addresses.takeBlock(16 * MIB);
        assertThat(runSteps()).as("steps of 2 MiB from 18 to 32 MiB").isEqualTo(7);
        addresses.takeBlock(16 * MIB);
        assertThat(runSteps()).isZero();
    }

    @Test
    void blocksDoNotOverlapAcrossTheLimit() {
        List<ByteBuffer> blocks = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            blocks.add(addresses.takeBlock(3 * MIB).putInt(0, index).putInt(3 * MIB - Integer.BYTES, index));
            runSteps();
        }
        for (int index = 0; index < blocks.size(); index++) {
            assertThat(blocks.get(index).getInt(0)).isEqualTo(index);
            assertThat(blocks.get(index).getInt(3 * MIB - Integer.BYTES)).isEqualTo(index);
        }
    }

    /** A shard can take a block while its step is being populated. */
    @Test
    void populatingKeepsWrittenBytes() {
        MemorySegment pages = LinuxCalls.mapRegion(4 * MIB).fill((byte) 7);
        LinuxCalls.populatePages(pages);
        assertThat(pages.toArray(ValueLayout.JAVA_BYTE)).containsOnly(7);
    }

    /** The last task of a series only finds that no step is due. */
    private int runSteps() {
        int taskCount = 0;
        for (; !tasks.isEmpty(); taskCount++) {
            tasks.remove().run();
        }
        return Math.max(0, taskCount - 1);
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public ScheduledTask scheduleNanos(long delayNanos, Runnable task) {
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    @Override
    public Clock getClock() {
        return Clock.SYSTEM;
    }
}
