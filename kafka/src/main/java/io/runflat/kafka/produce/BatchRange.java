package io.runflat.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.runflat.replication.BatchIdentity;

/** The records field of one partition, inside the request's frame. */
record BatchRange(ByteBuf frame, int index, int length) {
    BatchIdentity readIdentity() {
        return BatchIdentity.readIdentity(frame, index, length);
    }
}
