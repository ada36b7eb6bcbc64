package io.runflat.server.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.EventLoop;
import io.runflat.common.file.DiskFullException;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.DescribeQuorumRequest;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.storage.file.LocalFileSystem;
import io.runflat.testkit.SimulationScheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class FaultInjectorTest {
    private final SimulationScheduler scheduler = new SimulationScheduler(1);
    private final EventLoop loop = scheduler.createProcess("node").createLoop("poll");
    private FaultInjector injector;
    private FileSystem fileSystem;
    private FileHandle file;

    @TempDir
    Path directory;

    @BeforeEach
    void openFile() throws IOException {
        injector = FaultInjector.start(directory.resolve("faults"), loop);
        fileSystem = injector.decorateFileSystem(new LocalFileSystem(), directory);
        file = fileSystem.openFile(directory.resolve("data"), OpenMode.BUFFERED);
        file.write(ByteBuffer.allocate(100), 0);
    }

    @AfterEach
    void closeFile() throws IOException {
        file.close();
    }

    @Test
    void writeStallAllowsReadsAndEndsWhenTheFileIsDeleted() throws Exception {
        writeFaults("disk=stall-writes");
        FutureTask<Void> sync = new FutureTask<>(() -> {
            file.sync();
            return null;
        });
        Thread.ofPlatform().daemon().start(sync);
        assertThat(file.read(ByteBuffer.allocate(100), 0)).isEqualTo(100);
        assertThatThrownBy(() -> sync.get(100, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
        Files.delete(directory.resolve("faults"));
        scheduler.runForMs(20);
        sync.get();
    }

    @Test
    void fullDiskRejectsOnlyGrowth() throws IOException {
        writeFaults("disk=full");
        file.write(ByteBuffer.allocate(100), 0);
        assertThatThrownBy(() -> file.write(ByteBuffer.allocate(100), 1)).isInstanceOf(DiskFullException.class);
        assertThat(fileSystem.getUsableBytes(directory)).isZero();
        fileSystem.deleteIfExists(directory.resolve("data"));
    }

    @Test
    void faultAffectsOnlyTheNamedDirectoryAndSurvivesAnInvalidFile() throws IOException {
        writeFaults("disk=io-error\ndisk.directory=/another");
        file.sync();
        writeFaults("disk=io-error\ndisk.directory=" + directory);
        writeFaults("disk=helthy");
        assertThatThrownBy(file::sync).hasMessageContaining("injected");
    }

    @Test
    void throttleLimitsTheWriteRate() throws IOException {
        writeFaults("disk.bytes.per.second=100000");
        long startNanos = System.nanoTime();
        file.write(ByteBuffer.allocate(10_000), 0);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(100));
    }

    @Test
    void requestDelayedBeyondItsTimeoutStillArrives() throws IOException {
        List<Object> events = new ArrayList<>();
        ControllerChannel channel = injector.decorateChannel(new ControllerChannel() {
            @Override
            public <R> void send(
                    ControllerRequest<R> request, long timeoutMs, EventLoop callbackLoop, Consumer<R> callback) {
                events.add(request);
                callback.accept(request.createErrorResponse(ControllerError.NONE));
            }
        });
        writeFaults("control.delay.ms=300");
        DescribeQuorumRequest request = new DescribeQuorumRequest();
        channel.send(request, 100, loop, events::add);
        scheduler.runForMs(1_000);
        assertThat(events).containsExactly(request.createErrorResponse(ControllerError.TIMED_OUT), request);
    }

    private void writeFaults(String text) throws IOException {
        Files.writeString(directory.resolve("faults"), text);
        scheduler.runForMs(20);
    }
}
