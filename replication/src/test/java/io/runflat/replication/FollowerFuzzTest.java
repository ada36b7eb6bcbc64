package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.LogPosition;
import io.runflat.common.RecordBatches;
import io.runflat.replication.protocol.ConnectionKind;
import io.runflat.replication.protocol.FollowerMessages;
import io.runflat.replication.protocol.LeaderMessages;
import io.runflat.replication.protocol.RangeRequest;
import io.runflat.replication.protocol.RangeResponse;
import io.runflat.storage.LogConfig;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RangeData;
import io.runflat.storage.SnapshotPiece;
import io.runflat.storage.WriteTimes;
import io.runflat.storage.file.FormatVersion;
import io.runflat.testkit.fuzz.FuzzMessage;
import io.runflat.testkit.fuzz.FuzzTest;
import io.runflat.testkit.fuzz.RawPeer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * The leader sends arbitrary messages and repair responses, with correct batch checksums, to a live follower. The
 * follower must not lower its committed offset, and must recover its log after a restart.
 */
class FollowerFuzzTest extends FuzzTest {
    private static final String LIVE_SERVICE = ConnectionKind.LIVE.getServiceName(0);
    private static final List<String> SERVICES = List.of(LIVE_SERVICE, RangeRequest.getServiceName(0));
    private static final int LEADER_EPOCH = 2;
    private static final int PRODUCER_ID = 7;

    /**
     * Broker 2 follows the peer. It has two committed batches in a corrupt segment and an uncommitted one, all of epoch
     * 0.
     */
    private static final class Fixture {
        final TestCluster cluster = new TestCluster();
        final TestBroker follower = cluster.getBroker(2);
        final RawPeer peer;

        Fixture() {
            TestBroker leader = cluster.getBroker(1);
            cluster.waitForResult(leader.append(0, PRODUCER_ID, 0, 0));
            cluster.commitValues(1);
            flushCommittedBatches();
            cluster.getBroker(3).crash();
            leader.append(2, PRODUCER_ID, 0, 1);
            cluster.waitUntil(() -> follower.getLog().getDurableOffset() == 3);
            leader.crash();
            peer = new RawPeer(cluster.scheduler, cluster.network, leader.endpoint);
            SERVICES.forEach(peer::registerService);
            cluster.leaderEpoch = LEADER_EPOCH - 1;
            cluster.electLeader(1, List.of(1, 2));
            corruptSegment();
            cluster.waitUntil(() -> SERVICES.stream().allMatch(service -> peer.findFirstMessage(service) != null));
        }

        private void flushCommittedBatches() {
            cluster.waitUntil(() -> follower.getLog().getCommittedOffset() == 2);
            follower.getLog().setConfig(new LogConfig(LogConfig.UNLIMITED, LogConfig.UNLIMITED, 1 << 20, 1));
            cluster.waitUntil(() -> !listSegments().isEmpty());
        }

        private void corruptSegment() {
            try {
                follower.fileSystem.corruptByte(listSegments().getFirst(), 100);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private List<Path> listSegments() {
            return follower.fileSystem.listFiles().stream()
                    .filter(file -> file.toString().endsWith(".log"))
                    .toList();
        }
    }

    @Override
    protected List<byte[]> createSeeds() {
        Fixture fixture = new Fixture();
        long streamId = Unpooled.wrappedBuffer(fixture.peer.findFirstMessage(LIVE_SERVICE))
                .getLong(FollowerMessages.HEADER_SIZE + Byte.BYTES);
        SnapshotPiece piece = new SnapshotPiece(
                new LogPosition(1, 10),
                true,
                true,
                FormatVersion.CURRENT,
                fixture.follower
                        .getLog()
                        .createSnapshot()
                        .encodePiece(0, FormatVersion.CURRENT)
                        .history());
        ByteBuf batches = Unpooled.buffer();
        RecordBatches.writeEmptyBatch(batches, 0, 0, 2);
        ByteBuf repair = Unpooled.buffer();
        new RangeResponse(0, 0, 0, new RangeData.Records(batches, new OffsetRange(0, 2), 2, WriteTimes.UNKNOWN))
                .writeTo(repair);
        return List.of(
                createSeed(message -> {
                    writeData(message, streamId, 3);
                    LeaderMessages.writeLogStart(message, streamId, 4);
                    LeaderMessages.writeStreamClosed(message, streamId, ConnectionKind.LIVE);
                }),
                createSeed(message -> {
                    LeaderMessages.writeSnapshotPiece(message, streamId, piece);
                    writeData(message, streamId, 10);
                }),
                createSeed(message -> LeaderMessages.writeDiverged(message, streamId, new LogPosition(0, 2))),
                createSeed(message -> {
                    writeData(message, streamId, 3);
                    LeaderMessages.writeDiverged(message, streamId, new LogPosition(LEADER_EPOCH, 5));
                }),
                FuzzMessage.encodeInput(new FuzzMessage(1, ByteBufUtil.getBytes(repair))));
    }

    private static byte[] createSeed(Consumer<ByteBuf> entryWriter) {
        ByteBuf message = Unpooled.buffer();
        LeaderMessages.writeHeader(message, 0);
        entryWriter.accept(message);
        return FuzzMessage.encodeInput(new FuzzMessage(0, ByteBufUtil.getBytes(message)));
    }

    private static void writeData(ByteBuf message, long streamId, long baseOffset) {
        int batchesIndex = LeaderMessages.startData(message, streamId, LEADER_EPOCH, baseOffset + 2);
        RecordBatches.writeEmptyBatch(message, LEADER_EPOCH, baseOffset, 2);
        RecordBatches.writeEmptyBatch(message, LEADER_EPOCH, baseOffset + 2, 3);
        LeaderMessages.finishData(message, batchesIndex);
    }

    @Override
    protected void runInput(byte[] input) {
        Fixture fixture = new Fixture();
        TestBroker follower = fixture.follower;
        for (FuzzMessage message : FuzzMessage.decodeInput(input)) {
            long committedOffset = follower.getLog().getCommittedOffset();
            correctBatchChecksums(Unpooled.wrappedBuffer(message.payload()));
            fixture.peer.sendMessage(message.selectFrom(SERVICES), message.payload());
            fixture.cluster.scheduler.runForMs(20);
            assertThat(follower.getLog().getCommittedOffset()).isGreaterThanOrEqualTo(committedOffset);
        }

        PartitionLog log = follower.getLog();
        log.getProducerHistory().classifyBatch(PRODUCER_ID, (short) 0, 1, 1);
        log.createSnapshot();
        log.read(log.getStartOffset(), log.getEndOffset(), 1 << 20, true, (_, _, _, _) -> {});
        fixture.cluster.scheduler.runForMs(20);
        follower.crash();
        follower.start();
        assertThat(follower.getLog().getEndPosition()).isEqualTo(log.getEndPosition());
    }

    private static void correctBatchChecksums(ByteBuf message) {
        for (int index = message.capacity() - RecordBatches.HEADER_SIZE; index >= 0; index--) {
            int size = RecordBatches.getSize(message, index);
            if (RecordBatches.getMagic(message, index) == RecordBatches.MAGIC
                    && size >= RecordBatches.HEADER_SIZE
                    && size <= message.capacity() - index) {
                RecordBatches.setAttributesAndMaxTimestamp(
                        message,
                        index,
                        RecordBatches.getAttributes(message, index),
                        RecordBatches.getMaxTimestamp(message, index));
            }
        }
    }
}
