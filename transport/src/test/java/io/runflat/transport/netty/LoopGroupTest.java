package io.runflat.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.runflat.common.Endpoint;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LoopGroupTest {
    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private final List<NettyEventLoop> loops = NettyEventLoop.startShards(
            List.of("first", "second"), 2, SocketFamily.TCP, (_, error) -> fatalErrors.add(error));
    private final NettyEventLoop firstLoop = loops.getFirst();
    private final NettyEventLoop secondLoop = loops.getLast();
    private volatile boolean saturated;

    @AfterEach
    void checkNoLeakOrFatalError() {
        firstLoop.close();
        assertThat(secondLoop.getNettyLoop().isTerminated()).isTrue();
        assertThat(fatalErrors).isEmpty();
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }

    /** A slow machine can end a cycle after any task, so the order must hold in one of several attempts. */
    @Test
    void cycleEndsAfterTheTasksOfAllLoopsOfAThread() throws InterruptedException {
        waitUntil(() -> {
            List<String> events = new CopyOnWriteArrayList<>();
            CompletableFuture<Void> finished = new CompletableFuture<>();
            firstLoop.execute(() -> {
                firstLoop.executeAtCycleEnd(() -> {
                    events.add("end");
                    firstLoop.execute(() -> finished.complete(null));
                });
                secondLoop.execute(() -> firstLoop.execute(() -> events.add("task")));
            });
            finished.join();
            return events.equals(List.of("task", "end"));
        });
    }

    @Test
    void endlessChainOfTasksStarvesNeitherTheCycleEndNorTimers() {
        CompletableFuture<Void> finished = new CompletableFuture<>();
        startSaturation();
        firstLoop.execute(
                () -> firstLoop.executeAtCycleEnd(() -> secondLoop.scheduleMs(1, () -> finished.complete(null))));
        finished.join();
        saturated = false;
        assertThat(finished).isCompleted();
    }

    @Test
    void loopKeepsItsSocketsTimersAndTaskOrderWhenItChangesThreads() throws Exception {
        NettyTransport transport = new NettyTransport("cluster", allocator);
        AtomicLong messageCount = new AtomicLong();
        transport.registerService("count", secondLoop, connection -> new Counter(List.of(connection), messageCount));
        SocketListener listener = SocketListener.bind(
                new Endpoint("127.0.0.1", 0), secondLoop, List.of(secondLoop), allocator, transport::acceptChannel);
        secondLoop.execute(() -> {
            List<Connection> connections = new ArrayList<>();
            Endpoint endpoint = new Endpoint("127.0.0.1", listener.getPort());
            connections.add(transport.connect(endpoint, "count", secondLoop, new Counter(connections, messageCount)));
            secondLoop.scheduleMs(
                    1,
                    () -> connections
                            .getFirst()
                            .send(connections.getFirst().allocateMessage(0).writeLong(0)));
        });
        AtomicLong tickCount = new AtomicLong();
        secondLoop.schedulePeriodic(1, tickCount::incrementAndGet);
        List<Integer> taskNumbers = new ArrayList<>();
        int[] submittedCount = {0};

        for (String expectedThreadName : List.of("second", "first", "second")) {
            saturated = false;
            if (expectedThreadName.equals("second")) {
                startSaturation();
            }
            waitUntil(() -> {
                int taskNumber = submittedCount[0]++;
                secondLoop.execute(() -> taskNumbers.add(taskNumber));
                return getThreadName(secondLoop).equals(expectedThreadName);
            });
            long previousMessageCount = messageCount.get();
            long previousTickCount = tickCount.get();
            waitUntil(() -> messageCount.get() > previousMessageCount + 2 && tickCount.get() > previousTickCount + 2);
        }
        saturated = false;

        assertThat(getThreadName(firstLoop)).isEqualTo("first");
        assertThat(taskNumbers).hasSize(submittedCount[0]).isSorted();
    }

    /** Returns each number plus one after a delay, which keeps the load low. */
    private final class Counter implements ConnectionListener {
        private final List<Connection> connections;
        private final AtomicLong messageCount;

        Counter(List<Connection> connections, AtomicLong messageCount) {
            this.connections = connections;
            this.messageCount = messageCount;
        }

        @Override
        public void onMessage(ByteBuf message) {
            assertThat(message.readLong()).isEqualTo(messageCount.getAndIncrement());
            Connection connection = connections.getFirst();
            secondLoop.scheduleMs(
                    2,
                    () -> connection.sendAtCycleEnd(
                            connection.allocateMessage(0).writeLong(messageCount.get())));
        }

        @Override
        public void onClosed(CloseCause cause) {}
    }

    private void startSaturation() {
        saturated = true;
        firstLoop.execute(this::continueSaturation);
    }

    private void continueSaturation() {
        if (saturated) {
            firstLoop.execute(this::continueSaturation);
        }
    }

    private static String getThreadName(NettyEventLoop loop) {
        return CompletableFuture.supplyAsync(() -> Thread.currentThread().getName(), loop)
                .join();
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(1);
        }
    }
}
