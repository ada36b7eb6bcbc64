package io.runflat.kafka.fetch;

import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import io.runflat.kafka.connection.ClientConnection;
import io.runflat.kafka.connection.InFlightRequest;
import io.runflat.kafka.memory.ClientMemory;
import io.runflat.kafka.memory.ClientMemoryBudget;
import io.runflat.metadata.ClusterImage;
import io.runflat.replication.Shards;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The fetch session protocol and the timer of one connection, which has at most one Fetch in flight. A session belongs
 * to its connection, since clients start a new one after reconnecting. A client without sessions gets one too, under ID
 * 0, so that its idle partitions are not read again for each request. Owned by the connection's event loop.
 */
final class ConnectionFetcher {
    /** The longest that a fetch with nothing to return waits for a disk read, if {@code maxWaitMs} is shorter. */
    static final int DISK_READ_TIMEOUT_MS = 1000;

    static final int MAX_WAIT_MS = 60_000;
    /** The clients' default. */
    private static final int LOW_MEMORY_WAIT_MS = 500;

    /**
     * While packets wait in queues, a tail consumer's responses are this many of the shard's pacing intervals apart.
     */
    private static final int PACING_INTERVALS_PER_RESPONSE = 4;

    private final ClientConnection connection;
    private final EventLoop loop;
    private final int brokerId;
    private final Shards shards;
    private final ClientMemoryBudget sessionMemory;
    private final ClientMemoryBudget responseMemory;
    private final Runnable finishTask = this::finishOperation;
    private final Runnable successorTask = this::endLongPoll;
    private final Runnable pacingTask = this::finishPacing;
    private @Nullable FetchSession session;
    private int lastSessionId;
    private int sessionId = FetchMetadata.INVALID_SESSION_ID;
    private int expectedEpoch;
    private boolean usesTopicIds;
    private @Nullable FetchOperation operation;
    private long waitDeadlineMs;
    private long finalDeadlineMs;
    private @Nullable ScheduledTask timer;
    private long timerDeadlineMs;
    private long lastResponseNanos;

    /** Null unless {@link #operation} has yet to start reading. */
    private @Nullable ScheduledTask pacingTimer;

    ConnectionFetcher(ClientConnection connection, int brokerId, Shards shards) {
        this.connection = connection;
        this.loop = connection.getShard().getLoop();
        this.brokerId = brokerId;
        this.shards = shards;
        this.sessionMemory = connection.getMemory().getBudget(ClientMemory.Pool.FETCH_SESSIONS);
        this.responseMemory = connection.getMemory().getBudget(ClientMemory.Pool.RESPONSES);
    }

    void handleRequest(FetchRequestData data, InFlightRequest request) {
        boolean incremental = data.sessionEpoch() > FetchMetadata.INITIAL_EPOCH;
        Errors error = incremental ? checkSession(data, request.getVersion()) : Errors.NONE;
        if (error != Errors.NONE) {
            request.sendResponse(new FetchResponseData().setErrorCode(error.code()));
            return;
        }
        FetchSession current = session == null
                ? new FetchSession(shards, connection.getWorkers(), sessionMemory, request.getListenerName())
                : session;
        session = current;
        ClusterImage image = connection.getShard().getImage();
        if (current.countAffectedPartitions(data, incremental) <= FetchOperation.MAX_INLINE_PARTITION_COUNT) {
            current.applyRequest(data, incremental, image, request.getPermissions());
            startFetch(data, request, current, incremental);
            return;
        }
        CodeProbes.recordHit("kafka.fetch_applied_on_worker");
        request.runOnWorker(() -> {
            current.applyRequest(data, incremental, image, request.getPermissions());
            connection
                    .getLoopFlow()
                    .execute(() -> request.runStep(() -> startFetch(data, request, current, incremental)));
        });
    }

    private void startFetch(FetchRequestData data, InFlightRequest request, FetchSession current, boolean incremental) {
        if (session == null) {
            request.closeConnection("the connection closed while its Fetch request was being applied");
            return;
        }
        boolean grown = current.updateMemoryCharge();
        // A session that keeps or lowers its size stays cached, so that a full cache does not evict its members.
        boolean cached = !grown || !sessionMemory.isExhausted();
        if (!cached) {
            CodeProbes.recordHit("kafka.fetch_session_cache_full");
            if (incremental) {
                closeSession();
                request.sendResponse(new FetchResponseData().setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code()));
                return;
            }
        }
        if (!incremental) {
            boolean createsSession = cached && data.sessionEpoch() == FetchMetadata.INITIAL_EPOCH;
            sessionId = createsSession ? generateSessionId() : FetchMetadata.INVALID_SESSION_ID;
            usesTopicIds = request.getVersion() >= FetchResponse.MIN_TOPIC_ID_VERSION;
        }
        expectedEpoch = FetchMetadata.nextEpoch(data.sessionEpoch());
        request.setWriteListener(cached ? finishTask : this::closeUncachedSession);
        request.setSuccessorListener(successorTask);
        long quotaBytes = connection.getSession().admitFetch(request.getClientId());
        data.setMaxBytes((int) Math.min(data.maxBytes(), quotaBytes));
        boolean isThrottled = quotaBytes == 0;
        FetchResponseBuilder response = new FetchResponseBuilder(request, brokerId, shards, sessionId, incremental);
        startOperation(new FetchOperation(data, current, response, connection, responseMemory, isThrottled), data);
    }

    /** Also completes the fetch that is in flight, if any. */
    void closeSession() {
        finishPacing();
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
        if (operation != null) {
            operation.advanceTimeout(FetchOperation.Timeout.FINAL);
            operation = null;
        }
        if (session != null) {
            session.close();
            session = null;
        }
        sessionId = FetchMetadata.INVALID_SESSION_ID;
    }

    private Errors checkSession(FetchRequestData data, short version) {
        if (sessionId == FetchMetadata.INVALID_SESSION_ID || data.sessionId() != sessionId) {
            return Errors.FETCH_SESSION_ID_NOT_FOUND;
        }
        if (data.sessionEpoch() != expectedEpoch) {
            return Errors.INVALID_FETCH_SESSION_EPOCH;
        }
        return usesTopicIds == (version >= FetchResponse.MIN_TOPIC_ID_VERSION)
                ? Errors.NONE
                : Errors.FETCH_SESSION_TOPIC_ID_ERROR;
    }

    /** Starts from the channel's ID, so that a session of an earlier connection is not mistaken for this one. */
    private int generateSessionId() {
        int base = lastSessionId == 0 ? connection.getChannel().id().hashCode() : lastSessionId;
        lastSessionId = Math.floorMod(base, Integer.MAX_VALUE) + 1;
        return lastSessionId;
    }

    private void startOperation(FetchOperation started, FetchRequestData data) {
        // A consumer can send this request before it has the position of a new or moved partition. It cannot add that
        // partition until the response arrives.
        boolean mayLackPartition = connection.takePositionQuery();
        int maxWaitMs =
                data.minBytes() <= 0 || mayLackPartition ? 0 : Math.clamp(data.maxWaitMs(), 0, getWaitLimitMs());
        long nowMs = loop.getClock().getMonotonicMs();
        operation = started;
        waitDeadlineMs = nowMs + maxWaitMs;
        finalDeadlineMs = nowMs + Math.max(maxWaitMs, DISK_READ_TIMEOUT_MS);
        checkDeadlines(nowMs);
        long delayNanos = Math.min(computePacingDelayNanos(), TimeUnit.MILLISECONDS.toNanos(maxWaitMs));
        if (delayNanos > 0) {
            pacingTimer = loop.scheduleNanos(delayNanos, pacingTask);
        } else {
            started.startReading();
        }
    }

    /** A consumer fetches again at once, so without this its requests would fill whatever the network can carry. */
    private long computePacingDelayNanos() {
        long intervalNanos =
                PACING_INTERVALS_PER_RESPONSE * connection.getShard().getPacingIntervalNanos();
        return intervalNanos > 0 && session != null && session.wasSmallTailResponse()
                ? lastResponseNanos + intervalNanos - loop.getClock().getMonotonicNanos()
                : 0;
    }

    private void finishPacing() {
        ScheduledTask pending = pacingTimer;
        pacingTimer = null;
        if (pending != null) {
            pending.cancel();
            Objects.requireNonNull(operation).startReading();
        }
    }

    /**
     * Other connections' fetches wait while the pool is exhausted, so a request that leaves it so must not hold it
     * long.
     */
    private int getWaitLimitMs() {
        return connection.getMemory().getBudget(ClientMemory.Pool.FETCH_HEAP).isExhausted()
                ? LOW_MEMORY_WAIT_MS
                : MAX_WAIT_MS;
    }

    /** After a leader change, the client's Metadata or OffsetForLeaderEpoch request would wait behind an idle fetch. */
    private void endLongPoll() {
        loop.execute(() -> {
            finishPacing();
            if (operation != null) {
                operation.advanceTimeout(FetchOperation.Timeout.MAX_WAIT);
            }
        });
    }

    private void finishOperation() {
        lastResponseNanos = loop.getClock().getMonotonicNanos();
        operation = null;
    }

    private void closeUncachedSession() {
        finishOperation();
        closeSession();
    }

    /** A timer outlives its request and is then reused, so a busy consumer does not schedule one per request. */
    private void checkDeadlines(long nowMs) {
        if (operation == null) {
            return;
        }
        if (nowMs >= finalDeadlineMs) {
            operation.advanceTimeout(FetchOperation.Timeout.FINAL);
            return;
        }
        long deadlineMs = nowMs < waitDeadlineMs ? waitDeadlineMs : finalDeadlineMs;
        if (timer == null || timerDeadlineMs > deadlineMs) {
            if (timer != null) {
                timer.cancel();
            }
            timerDeadlineMs = deadlineMs;
            timer = loop.scheduleMs(deadlineMs - nowMs, () -> {
                timer = null;
                checkDeadlines(loop.getClock().getMonotonicMs());
            });
        }
        if (nowMs >= waitDeadlineMs) {
            operation.advanceTimeout(FetchOperation.Timeout.MAX_WAIT);
        }
    }
}
