package io.runflat.controller.protocol;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;

/** A broker's report about one data directory. {@code durableSequence} is its last durable WAL sequence number. */
public record DirectoryStatus(DirectoryId id, DirectoryHealth health, long durableSequence) {}
