package io.runflat.replication.shard;

import io.runflat.common.DirectoryId;

/** A peer's log of one partition. Its directory gets another ID when it loses data. */
record PeerCopy(int brokerId, DirectoryId directoryId) {}
