package io.runflat.kafka.produce;

import io.netty.buffer.ByteBuf;

/** The records field of one partition, inside the request's frame. */
record BatchRange(ByteBuf frame, int index, int length) {}
