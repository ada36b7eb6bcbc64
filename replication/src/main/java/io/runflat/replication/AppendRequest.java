package io.runflat.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/**
 * One validated batch for {@link Partition#append}. A partition retains neither the request nor its buffer, so the
 * caller can reuse both for its next batch.
 */
public final class AppendRequest {
    private final @Nullable AppendOrigin origin;
    private final int timeoutMs;
    private ByteBuf source = Unpooled.EMPTY_BUFFER;
    private int index;
    private int length;
    private boolean violatesTopicRules;
    private boolean endsTransaction;
    private @Nullable TransactionalClient transactionalClient;

    /** {@code origin} is null for an append of the broker itself. */
    public AppendRequest(@Nullable AppendOrigin origin, int timeoutMs) {
        this.origin = origin;
        this.timeoutMs = timeoutMs;
    }

    public AppendRequest setBatch(ByteBuf newSource, int newIndex, int newLength) {
        source = newSource;
        index = newIndex;
        length = newLength;
        violatesTopicRules = false;
        return this;
    }

    /**
     * Records whether the topic's settings forbid appending the batch now. It can still succeed as the retry of a batch
     * that they allowed. Only its header is then known to be valid.
     */
    public AppendRequest setViolatesTopicRules(boolean isViolation) {
        violatesTopicRules = isViolation;
        return this;
    }

    /** Applies to all later batches. A transactional batch is rejected without it. */
    public AppendRequest setTransactionalClient(@Nullable TransactionalClient client) {
        transactionalClient = client;
        return this;
    }

    public @Nullable TransactionalClient getTransactionalClient() {
        return transactionalClient;
    }

    /** Marks a coordinator's decision of an ongoing transaction, which is appended even without disk space. */
    public AppendRequest setEndsTransaction(boolean isEnd) {
        endsTransaction = isEnd;
        return this;
    }

    public boolean endsTransaction() {
        return endsTransaction;
    }

    public boolean violatesTopicRules() {
        return violatesTopicRules;
    }

    public @Nullable AppendOrigin getOrigin() {
        return origin;
    }

    public int getTimeoutMs() {
        return timeoutMs;
    }

    public ByteBuf getSource() {
        return source;
    }

    public int getIndex() {
        return index;
    }

    public int getLength() {
        return length;
    }
}
