package io.runflat.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.storage.file.LinuxCalls;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class AddressSpaceTest {
    private static final int MIB = 1 << 20;

    private final List<Runnable> steps = new ArrayList<>();
    private final AddressSpace addresses = new AddressSpace(32 * MIB, steps::add);

    @Test
    void populatesEightTimesTheUsedSizeUpToTheLimit() {
        assertThat(steps).isEmpty();
        addresses.takeBlock(MIB);
        assertThat(steps).hasSize(4);
        addresses.takeBlock(16 * MIB);
        assertThat(steps).hasSize(16);
        assertThat(addresses.takeBlock(16 * MIB).capacity()).isEqualTo(16 * MIB);
        addresses.takeBlock(MIB);
        assertThat(steps).hasSize(16);
    }

    @Test
    void blocksDoNotOverlapAcrossTheLimit() {
        List<ByteBuffer> blocks = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            blocks.add(addresses.takeBlock(3 * MIB).putInt(0, index).putInt(3 * MIB - Integer.BYTES, index));
        }
        steps.forEach(Runnable::run);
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
}
