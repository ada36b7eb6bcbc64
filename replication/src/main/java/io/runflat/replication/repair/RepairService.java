package io.runflat.replication.repair;

import io.netty.buffer.ByteBuf;
import io.runflat.common.BatchSink;
import io.runflat.common.EventLoop;
import io.runflat.common.MalformedDataException;
import io.runflat.common.PartitionId;
import io.runflat.replication.protocol.RepairRequest;
import io.runflat.replication.protocol.RepairResponse;
import io.runflat.storage.LogDamage;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ReadStatus;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.ConnectionListener.CloseCause;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers the repair requests of one connection, whatever the role of the local replica. */
public final class RepairService implements ConnectionListener {
    /** Both ends copy a response in one task of their event loops. */
    private static final int MAX_RESPONSE_BYTES = 2 * 1024 * 1024;

    private static final long READ_POLL_INTERVAL_MS = 1;
    /** After this time, a response that has batches waits for no further read. */
    private static final long FILL_TIMEOUT_MS = 50;

    private final EventLoop loop;
    private final Connection connection;
    private final Function<PartitionId, @Nullable PartitionLog> logLookup;
    private @Nullable PendingResponse pending;

    public RepairService(
            EventLoop loop, Connection connection, Function<PartitionId, @Nullable PartitionLog> logLookup) {
        this.loop = loop;
        this.connection = connection;
        this.logLookup = logLookup;
    }

    @Override
    public void onMessage(ByteBuf message) {
        RepairRequest request = RepairRequest.readFrom(message);
        if (pending != null) {
            throw new MalformedDataException("Repair request " + request + " arrived before the previous response");
        }
        pending = new PendingResponse(request);
        continueResponse();
    }

    @Override
    public void onClosed(CloseCause cause) {
        if (pending != null) {
            pending.message.release();
            pending = null;
        }
    }

    private void continueResponse() {
        PendingResponse response = pending;
        if (response == null) {
            return;
        }
        PartitionLog log = logLookup.apply(response.request.partitionId());
        RepairResponse header = log == null ? RepairResponse.UNAVAILABLE : response.readBatches(log);
        if (header == null) {
            loop.scheduleMs(READ_POLL_INTERVAL_MS, this::continueResponse);
        } else {
            pending = null;
            header.setIn(response.message);
            connection.send(response.message);
        }
    }

    private final class PendingResponse implements BatchSink {
        private final RepairRequest request;
        private final ByteBuf message = connection.allocateMessage(RepairResponse.SIZE);
        private final long startTimeMs = loop.getClock().getMonotonicMs();
        private long nextOffset;
        private int batchBytes;

        PendingResponse(RepairRequest request) {
            this.request = request;
            this.nextOffset = request.offset();
            message.writeZero(RepairResponse.SIZE);
        }

        /** Returns null while it waits for a read. */
        @Nullable
        RepairResponse readBatches(PartitionLog log) {
            if (batchBytes == 0) {
                // The request names a batch boundary, which may be below a start offset that is inside that batch.
                nextOffset = Math.max(nextOffset, log.getStartOffset());
            }
            ReadStatus status = ReadStatus.OK;
            for (int previousBytes = -1; batchBytes > previousBytes && nextOffset < log.getEndOffset(); ) {
                previousBytes = batchBytes;
                status = log.read(
                        nextOffset,
                        log.getEndOffset(),
                        Math.max(0, MAX_RESPONSE_BYTES - batchBytes),
                        batchBytes == 0,
                        this);
            }
            long timeoutMs = batchBytes == 0 ? RepairClient.TIMEOUT_MS : FILL_TIMEOUT_MS;
            if (status == ReadStatus.PENDING && loop.getClock().getMonotonicMs() - startTimeMs < timeoutMs) {
                return null;
            }
            return new RepairResponse(log.getStartOffset(), batchBytes > 0 ? 0 : findMissingEnd(log));
        }

        private long findMissingEnd(PartitionLog log) {
            if (nextOffset >= log.getEndOffset()) {
                return Long.MAX_VALUE;
            }
            LogDamage damage = log.getDamage();
            return Stream.of(damage.findCorruptRange(nextOffset), damage.findLostRange(nextOffset))
                    .filter(range -> range != null && range.containsOffset(nextOffset))
                    .mapToLong(range -> Objects.requireNonNull(range).endOffset())
                    .max()
                    .orElse(0);
        }

        @Override
        public void acceptBatches(ByteBuf source, int index, int length, long endOffset) {
            message.writeBytes(source, index, length);
            batchBytes += length;
            nextOffset = endOffset;
        }
    }
}
