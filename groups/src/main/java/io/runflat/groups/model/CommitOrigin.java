package io.runflat.groups.model;

import io.runflat.control.protocol.RequestOrigin;

/**
 * Where and when an offset commit or a deletion was read.
 *
 * @param period shared by all commits and deletions of the connection, so it also identifies the connection
 * @param minSendTimeNanos the monotonic time of the accept, or of a later response that the client has certainly
 *     received
 */
public record CommitOrigin(RequestOrigin request, CommitPeriod period, long minSendTimeNanos) {}
