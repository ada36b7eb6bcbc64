package io.runflat.groups.model;

import io.runflat.controller.client.RequestOrigin;

/**
 * Where and when an offset commit or a deletion was read.
 *
 * @param period shared by all commits and deletions of the connection, so it also identifies the connection
 */
public record CommitOrigin(RequestOrigin request, CommitPeriod period) {}
